#include "format/report_codec/undo_codec.h"

#include <map>

namespace kestrel::report_codec {
namespace {

/// A record's old values are never parted, and may pass this.
constexpr std::size_t kMostBytesInPart = 16 * 1024;
constexpr std::size_t kMostEditsInPart = 8192;

std::vector<KeyUndo> displaced_keys(const Changes& changes, const std::vector<Row>& removed) {
  std::map<std::string_view, std::optional<RecordId>> ids;
  for (std::size_t at = 0; at < changes.removals.size(); ++at)
    ids.emplace(std::get<std::string>(removed[at][kKeyField]), changes.removals[at]);
  for (const Listing& listing : changes.listings)
    ids.try_emplace(std::get<std::string>(listing.row[kKeyField]));
  std::vector<KeyUndo> keys;
  for (const auto& [key, id] : ids) keys.push_back({std::string(key), id});
  return keys;
}

/// Keys come and go in series, so each is coded against the one before, and so is its id.
void encode_keys(std::span<const KeyUndo> keys, std::vector<Bytes>& parts) {
  while (!keys.empty()) {
    Writer out(parts.emplace_back());
    std::string_view last_key;
    std::int64_t last_id = 0;
    for (; !keys.empty() && parts.back().size() < kMostBytesInPart; keys = keys.subspan(1)) {
      const std::string_view key = keys.front().key;
      const std::size_t shared = std::ranges::mismatch(key, last_key).in1 - key.begin();
      out.varint(shared);
      out.text(key.substr(shared));
      last_key = key;
      const std::optional<RecordId> id = keys.front().id;
      out.varint(id ? zigzag(*id - std::exchange(last_id, *id)) + 1 : 0);
    }
  }
}

std::vector<KeyUndo> decode_keys(ByteView part) {
  constexpr std::int64_t kIds = std::int64_t{kMaxPages} * kSlotsPerPage;
  std::vector<KeyUndo> keys;
  std::string key;
  std::int64_t id = 0;
  for (Reader in(part); !in.done();) {
    key.resize(in.bounded<std::size_t>(key.size()));
    key += in.text();
    const auto step = in.bounded<std::uint64_t>(2 * kIds);
    if (step != 0) id += unzigzag(step - 1);
    if (key.size() > kMaxKeyBytes || id < 0 || id >= kIds) throw FormatError("an old key is out of range");
    keys.push_back({key, step != 0 ? std::optional(static_cast<RecordId>(id)) : std::nullopt});
  }
  return keys;
}

std::size_t text_bytes(std::span<const Edit> edits) {
  std::size_t bytes = 0;
  for (const Edit& edit : edits) {
    if (const auto* text = std::get_if<std::string>(&edit.value)) bytes += text->size();
  }
  return bytes;
}

void encode_edits(const Schema& schema, std::span<const Edit> edits, std::vector<Bytes>& parts) {
  const bool one_record = edits.front().id == edits.back().id;
  if (one_record || (edits.size() <= kMostEditsInPart && text_bytes(edits) <= 4 * kMostBytesInPart)) {
    Bytes coded = encode_changes(schema, {.edits = {edits.begin(), edits.end()}});
    if (one_record || coded.size() <= kMostBytesInPart) return parts.push_back(std::move(coded));
  }
  const RecordId middle = std::max(edits[edits.size() / 2].id, edits.front().id + 1);
  const auto cut = std::ranges::lower_bound(edits, middle, {}, &Edit::id);
  encode_edits(schema, {edits.begin(), cut}, parts);
  encode_edits(schema, {cut, edits.end()}, parts);
}

}  // namespace

std::vector<Undo> undo_of(const Layout& layout, const FlatChanges& applied, GroupSet groups, bool implied) {
  const Changes& changes = applied.keys;
  std::vector<Undo> undo(layout.group_count());
  if (!implied && (groups & only(kKeyGroup)) != 0)
    undo[kKeyGroup].keys = displaced_keys(changes, applied.removed);
  const auto add = [&](RecordId id, FieldIndex field, const Value& value) {
    const GroupIndex group = layout.group_of(field);
    if ((groups & only(group)) != 0) undo[group].edits.push_back({id, field, false, value});
  };
  for (const CellList& run : applied.runs) {
    for (const EditCell& cell : run.cells) {
      if (cell.is_relative() != implied) continue;
      const GroupIndex group = layout.group_of(cell.field);
      if ((groups & only(group)) != 0)
        run.old_of(cell).copy_to(undo[group].edits.emplace_back(Edit{cell.id, cell.field}).value);
    }
  }
  for (std::size_t at = 0; at < changes.removals.size(); ++at) {
    const Row& row = applied.removed[at];
    for (std::size_t field = kKeyField + 1; field < layout.field_count(); ++field) {
      const Value old = field < row.size() ? row[field] : Value();
      if (has_value(old) != implied) add(changes.removals[at], static_cast<FieldIndex>(field), old);
    }
  }
  // The schema may have gained a field since the slot's last record was removed.
  for (const auto& [id, row] : changes.listings) {
    if (!implied || std::ranges::binary_search(changes.removals, id)) continue;
    for (std::size_t field = kKeyField + 1; field < row.size(); ++field) {
      if (has_value(row[field])) add(id, static_cast<FieldIndex>(field), Value());
    }
  }
  return undo;
}

std::vector<Bytes> encode_undo(const Schema& schema, GroupIndex group, Undo undo) {
  std::vector<Bytes> parts;
  if (group == kKeyGroup) encode_keys(undo.keys, parts);
  if (!std::ranges::is_sorted(undo.edits, {}, &Edit::id)) std::ranges::stable_sort(undo.edits, {}, &Edit::id);
  if (!undo.edits.empty()) encode_edits(schema, undo.edits, parts);
  return parts;
}

Undo decode_undo(const Schema& schema, GroupIndex group, ByteView part, const RecordFilter& wanted) {
  if (group == kKeyGroup) return {.keys = decode_keys(part)};
  Undo undo;
  CodedChanges(schema, part).read_edits(undo.edits, wanted);
  if (std::ranges::any_of(undo.edits, &Edit::relative)) throw FormatError("an old value is a difference");
  return undo;
}

}  // namespace kestrel::report_codec
