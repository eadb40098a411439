#include "terminal/reads/rewind.h"

#include <algorithm>

#include "base/record/text_mask.h"

namespace kestrel::core {

void ItemRewind::undo_later(FieldRewind& field, const Value& change) {
  if (const auto* difference = std::get_if<std::int64_t>(&change)) {
    if (field.undoing.empty()) memory_bytes_ += sizeof(Value);
    field.undoing.resize(1, 0);
    field.undoing[0] = wrapping_subtract(std::get<std::int64_t>(field.undoing[0]), *difference);
    return;
  }
  const auto& mask = std::get<std::string>(change);
  if (!field.undoing.empty() && join_masks(std::get<std::string>(field.undoing.back()), mask)) return;
  field.undoing.push_back(change);
  memory_bytes_ += sizeof(Value) + mask.size();
}

void ItemRewind::follow(Version version, const Edit& edit, std::size_t place) {
  if (version <= known_ || version > captured_) return;
  const std::span all(fields_);
  for (FieldRewind& field : edit.field == kEveryField ? all : all.subspan(place, 1)) {
    if (field.is_replaced()) continue;
    if (edit.relative) {
      undo_later(field, edit.value);
    } else {
      field = {.undoing = std::move(field.undoing),
               .replaced_at = version,
               .awaited = true,
               .unnamed = edit.field != kEveryField};
      used_history_ = true;
    }
  }
}

void ItemRewind::followed_to(Version version) { known_ = std::max(known_, version); }

void ItemRewind::capture(std::vector<Value> values, Version version) {
  for (std::size_t place = 0; place < fields_.size(); ++place) {
    if (!fields_[place].is_replaced()) fields_[place].value = std::move(values[place]);
  }
  captured_ = version;
}

Version ItemRewind::bridged_to(const Sources& sources) const {
  return std::max(known_, std::min({sources.complete.reach(known_), sources.ring_tail, captured_}));
}

void ItemRewind::each_wanted(const Sources& sources,
                             const std::function<void(Version, Version)>& visit) const {
  for (const FieldRewind& field : fields_) {
    if (field.can_be_given(sources.old_values)) visit(field.replaced_at - 1, field.replaced_at);
  }
  if (const Version through = bridged_to(sources); through > known_ && wants_more()) visit(known_, through);
}

void ItemRewind::take_old_value(const Sources& sources, Version version, std::size_t place,
                                const Value& value) {
  FieldRewind& field = fields_[place];
  const bool bridges = version > known_ && version <= bridged_to(sources) && version < field.replaced_at;
  if (bridges || (field.awaited && version == field.replaced_at))
    std::tie(field.replaced_at, field.value, field.unnamed) = std::tuple(version, value, false);
}

void ItemRewind::took_old_values(const Sources& sources) {
  for (FieldRewind& field : fields_)
    field.awaited = field.awaited && (field.unnamed || !field.can_be_given(sources.old_values));
  const Version through = bridged_to(sources);
  used_history_ = used_history_ || through > known_;
  known_ = through;
}

std::optional<Version> ItemRewind::awaited(Version ring_tail) const {
  Version first = wants_more() && known_ < ring_tail ? known_ + 1 : UINT64_MAX;
  for (const FieldRewind& field : fields_) first = field.awaited ? std::min(first, field.replaced_at) : first;
  return first == UINT64_MAX ? std::nullopt : std::optional(first);
}

std::vector<Value> ItemRewind::values() && {
  std::vector<Value> values;
  for (FieldRewind& field : fields_) {
    Value& value = values.emplace_back(std::move(field.value));
    for (; !field.undoing.empty(); field.undoing.pop_back())
      Edit{.relative = true, .value = std::move(field.undoing.back())}.apply_to(value);
  }
  return values;
}

void KeyRewind::note(Version version, const Changes& changes) {
  const auto add = [version](Happenings& known) {
    known = {known.first != 0 ? known.first : version, version};
  };
  if (!changes.removals.empty()) first_removal_ = std::min(first_removal_, version);
  for (const RecordId id : changes.removals) add(losses_[page_of(id)]);
  for (const RangeChange& change : changes.range_changes) add(losses_[change.page]);
  for (const Listing& listing : changes.listings) {
    const auto& key = std::get<std::string>(listing.row[kKeyField]);
    if (wanted_(key)) add(listings_[key]);
  }
}

void KeyRewind::follow(const ReportRing& ring) {
  if (ring.tail() > followed_) return;
  const IdFilter no_edits(0);
  for (; followed_ < ring.head(); ++followed_) {
    ring.each_piece(
        ring.entries()[followed_ - ring.tail()], only(kKeyGroup), [](RecordId, GroupSet) { return false; },
        [this](const Changes& changes) { note(followed_ + 1, changes); }, &no_edits);
  }
}

void KeyRewind::hear(const Schema& schema, const OldValues& old_values) {
  const Version after = std::exchange(heard_, old_values.coverage(kKeyGroup).reach(heard_));
  if (heard_ == after) return;
  old_values.each(kKeyGroup, after, heard_, [&](Version version, ByteView undo) {
    for (report_codec::KeyUndo& old : report_codec::decode_undo(schema, kKeyGroup, undo).keys) {
      if (!wanted_(old.key)) continue;
      auto& move = first_moves_.try_emplace(std::move(old.key), version, old.id).first->second;
      if (version < move.first) move = {version, old.id};
    }
  });
}

// A removal names only its slot. The key was in that page's range, and is still unless a range has changed.
bool KeyRewind::lost_no_key(std::optional<PageNumber> page, Version version) const {
  if (first_removal_ > version) return true;
  if (!page) return false;
  const auto loss = losses_.find(*page);
  return loss == losses_.end() || loss->second.first > version;
}

bool KeyRewind::unmoved(std::string_view key, std::optional<RecordId> id, std::optional<PageNumber> page,
                        Version version) const {
  const auto listing = listings_.find(key);
  return followed_ >= version && (listing == listings_.end() || listing->second.first > version) &&
         (id || lost_no_key(page, version));
}

Version KeyRewind::last_move(const KeyScan& scan, const std::string& lower, Version version) const {
  if (followed_ < version) return version;
  const KeyRange stretch{lower, scan.resume};
  Version last = 0;
  for (auto listing = listings_.lower_bound(lower);
       listing != listings_.end() && stretch.contains(listing->first); ++listing) {
    if (listing->second.first <= version) last = std::max(last, listing->second.last);
  }
  for (const PageNumber page : scan.pages) {
    if (!lost_no_key(page, version)) last = std::max(last, losses_.at(page).last);
  }
  return std::min(last, version);
}

void KeyRewind::each_moved(
    Version version, const std::function<void(const std::string&, std::optional<RecordId>)>& visit) const {
  for (const auto& [key, move] : first_moves_) {
    if (move.first <= version) visit(key, move.second);
  }
}

std::optional<RecordId> KeyRewind::earlier_id(std::string_view key, std::optional<RecordId> id,
                                              Version version) const {
  const auto move = first_moves_.find(key);
  return move != first_moves_.end() && move->second.first <= version ? move->second.second : id;
}

}  // namespace kestrel::core
