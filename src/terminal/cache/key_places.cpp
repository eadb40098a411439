#include "terminal/cache/key_places.h"

#include <array>

namespace kestrel::core {
namespace {

std::uint64_t hash_of_words(const std::array<std::uint64_t, 4>& words) {
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(words.data()), sizeof words});
}

}  // namespace

std::uint64_t KeyPlaces::check_of(std::string_view key, const KeyPlace& place) const {
  return hash_of_words({seed_.value_or(0), std::hash<std::string_view>()(key), place.version, place.record});
}

KeyPlace KeyPlaces::make(std::string_view key, RecordId id, const Commit& head) {
  // The address tells a terminal's channels apart, and the stamp one cache from the next.
  const auto stamp = static_cast<std::uint64_t>(head.time.time_since_epoch().count());
  if (!seed_) seed_ = hash_of_words({reinterpret_cast<std::uintptr_t>(this), head.version, stamp});
  return {check_of(key, {0, head.version, id}), head.version, id};
}

std::optional<RecordId> KeyPlaces::find(std::string_view key, const KeyPlace& place, Version version) const {
  if (!seed_ || place.version > version || place.lineage != check_of(key, place)) return std::nullopt;
  const auto id = static_cast<RecordId>(place.record);
  if (page_of(id) < emptied_.size() && emptied_[page_of(id)] > place.version) return std::nullopt;
  return id;
}

void KeyPlaces::note_removals(std::span<const RecordId> ids, Version version) {
  if (!seed_) return;
  for (const RecordId id : ids) {
    if (page_of(id) >= emptied_.size()) emptied_.resize(page_of(id) + 1);
    emptied_[page_of(id)] = version;
  }
}

}  // namespace kestrel::core
