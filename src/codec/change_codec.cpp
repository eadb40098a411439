#include "codec/change_codec.h"

#include "codec/change_check.h"
#include "record/limits.h"

namespace kestrel {
namespace {

void write_plain(Writer& out, const Value& value) {
  out.varint(value.index());
  if (const auto* number = std::get_if<std::int64_t>(&value)) out.fixed(*number);
  if (const auto* text = std::get_if<std::string>(&value)) out.text(*text);
}

Value read_plain(Reader& in) {
  const std::size_t kind = in.bounded(2);
  if (kind == 0) return {};
  if (kind == 1) return in.fixed<std::int64_t>();
  return std::string(in.text());
}

void write_item(Writer& out, const Rebound& rebound) {
  out.fixed(rebound.page);
  out.varint(static_cast<std::uint64_t>(rebound.kind));
  out.text(rebound.range.lower);
  out.varint(rebound.range.upper ? 1 : 0);
  if (rebound.range.upper) out.text(*rebound.range.upper);
}

void read_item(Reader& in, Rebound& rebound) {
  rebound.page = in.fixed<PageNumber>();
  rebound.kind = static_cast<Rebound::Kind>(in.bounded(static_cast<std::uint64_t>(Rebound::Kind::kClosed)));
  rebound.range.lower = in.text();
  if (in.bounded(1) == 1) rebound.range.upper = in.text();
}

void write_item(Writer& out, RecordId id) { out.fixed(id); }

void read_item(Reader& in, RecordId& id) { id = in.fixed<RecordId>(); }

void write_item(Writer& out, const Listing& listing) {
  out.fixed(listing.id);
  out.varint(listing.row.size());
  for (const Value& value : listing.row) write_plain(out, value);
}

void read_item(Reader& in, Listing& listing) {
  listing.id = in.fixed<RecordId>();
  for (auto left = in.bounded(kMaxFields); left > 0; --left) listing.row.push_back(read_plain(in));
}

void write_item(Writer& out, const Edit& edit) {
  out.fixed(edit.id);
  out.varint(edit.field);
  write_plain(out, edit.value);
}

void read_item(Reader& in, Edit& edit) {
  edit.id = in.fixed<RecordId>();
  edit.field = in.bounded<FieldIndex>();
  edit.value = read_plain(in);
}

template <typename Item>
void write_items(Writer& out, const std::vector<Item>& items) {
  out.varint(items.size());
  for (const Item& item : items) write_item(out, item);
}

template <typename Item>
void read_items(Reader& in, std::vector<Item>& items) {
  items.clear();
  for (auto left = in.done() ? 0 : in.varint(); left > 0; --left) read_item(in, items.emplace_back());
}

}  // namespace

Bytes encode_changes(const Schema& /*schema*/, const Changes& changes, std::span<const Value> /*previous*/) {
  Bytes bytes;
  if (changes == Changes()) return bytes;
  Writer out(bytes);
  write_items(out, changes.rebounds);
  write_items(out, changes.removals);
  write_items(out, changes.listings);
  write_items(out, changes.edits);
  return bytes;
}

void decode_changes(const Schema& schema, ByteView bytes, Changes& changes) {
  Reader in(bytes);
  read_items(in, changes.rebounds);
  read_items(in, changes.removals);
  read_items(in, changes.listings);
  read_items(in, changes.edits);
  if (!in.done()) throw FormatError("bytes follow the changes");
  check_changes(schema, changes);
}

}  // namespace kestrel
