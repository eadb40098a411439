#include "terminal/reads/rewind.h"

#include <algorithm>

namespace kestrel::core {
namespace {

constexpr std::uint32_t kMostParts = 1U << 16U;

}  // namespace

void Coverage::add(Version after, Version through) {
  std::erase_if(spans_, [&](const std::pair<Version, Version>& span) {
    if (span.second < after || span.first > through) return false;
    std::tie(after, through) = std::pair(std::min(after, span.first), std::max(through, span.second));
    return true;
  });
  spans_.insert(std::ranges::lower_bound(spans_, std::pair(after, through)), {after, through});
}

void Coverage::add(const wire::HistoryFrame& frame) {
  if (frame.parts == 1) return add(frame.after, frame.through);
  const std::tuple whole(frame.through, frame.first_page, frame.end_page);
  std::vector<bool>& heard = parts_[whole];
  if (heard.size() != frame.parts) heard.assign(std::min(frame.parts, kMostParts), false);
  if (frame.parts > kMostParts) return;
  heard[frame.part] = true;
  if (std::ranges::find(heard, false) != heard.end()) return;
  parts_.erase(whole);
  add(frame.after, frame.through);
}

Version Coverage::reach(Version after) const {
  for (const auto& [from, through] : spans_) {
    if (from <= after && after < through) return through;
  }
  return after;
}

/// A version counts only once all of its edits are known to be differences.
void ItemRewind::settle() {
  for (FieldRewind& field : fields_)
    field.difference = wrapping_add(field.difference, std::exchange(field.pending, 0));
}

void ItemRewind::follow(Version version, const Edit& edit, std::size_t place) {
  if (!following()) return;
  if (std::exchange(pending_version_, version) != version) settle();
  followed_ = version - 1;
  following_ = edit.relative;
  if (edit.relative) fields_[place].pending = std::get<std::int64_t>(edit.value);
}

void ItemRewind::followed_to(Version version) {
  if (!following() || version <= followed_) return;
  settle();
  followed_ = version;
}

void ItemRewind::capture(std::vector<Value> values, Version version) {
  for (std::size_t place = 0; place < fields_.size(); ++place)
    fields_[place].later = std::move(values[place]);
  captured_ = version;
  following_ = following_ && followed_ >= version;
}

void ItemRewind::take_old_value(Version version, std::size_t place, const Value& value) {
  FieldRewind& field = fields_[place];
  if (wants_history(version) && version < field.replaced_at)
    std::tie(field.replaced_at, field.replaced) = std::tie(version, value);
}

void ItemRewind::cover(const wire::HistoryFrame& frame) {
  if (wants_history(frame.through)) coverage_.add(frame);
}

std::optional<Version> ItemRewind::awaited() const {
  return following_ || done() ? std::nullopt : std::optional(coverage_.reach(followed_) + 1);
}

std::vector<Value> ItemRewind::values() && {
  std::vector<Value> values;
  for (FieldRewind& field : fields_) {
    Value& value =
        values.emplace_back(std::move(field.replaced_at <= captured_ ? field.replaced : field.later));
    if (field.difference != 0)
      Edit{.relative = true, .value = wrapping_subtract(0, field.difference)}.apply_to(value);
  }
  return values;
}

void KeyRewind::follow(const ReportRing& ring) {
  if (ring.tail() > followed_) return;
  ring.each_key_change(followed_, ring.head(), [&](Version version, const Changes& changes) {
    if (!changes.removals.empty()) first_removal_ = std::min(first_removal_, version);
    for (const Listing& listing : changes.listings) {
      const auto& key = std::get<std::string>(listing.row[kKeyField]);
      if (wanted_(key)) first_listings_.try_emplace(key, version);
    }
  });
  followed_ = std::max(followed_, ring.head());
}

void KeyRewind::take(const Schema& schema, const wire::HistoryFrame& frame) {
  for (const auto& [version, undo] : frame.entries) {
    if (version <= snapshot_) continue;
    for (report_codec::KeyUndo& old : report_codec::decode_undo(schema, kKeyGroup, undo, nullptr).keys) {
      if (!wanted_(old.key)) continue;
      auto& move = first_moves_.try_emplace(std::move(old.key), version, old.id).first->second;
      if (version < move.first) move = {version, old.id};
    }
  }
  coverage_.add(frame);
}

bool KeyRewind::unmoved(std::string_view key, std::optional<RecordId> id, Version version) const {
  const auto listing = first_listings_.find(key);
  // A removal names only its slot, so it may have been any key that is absent now.
  return followed_ >= version && (listing == first_listings_.end() || listing->second > version) &&
         (id || first_removal_ > version);
}

bool KeyRewind::all_unmoved(Version version) const {
  return followed_ >= version && first_removal_ > version &&
         std::ranges::all_of(first_listings_, [&](const auto& listing) { return listing.second > version; });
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
