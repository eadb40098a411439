#include "terminal/cache/own_market.h"

#include <map>

namespace kestrel::core {
namespace {

/// Favouring a sixth of the market makes a scattered read wait up to a fifth longer. Reads that range more
/// widely get no favour.
constexpr double kMostFavoured = 1.0 / 6;
constexpr std::size_t kMostCursors = 16;

}  // namespace

void OwnMarket::note_read(std::span<const std::string> keys) {
  // A look at one record says nothing of a desk's market, and keys cannot be placed without their pages.
  if (keys.size() < 2 || !pages_.page_for(keys.front())) return;
  for (auto& touches : touches_) touches <<= 1;
  for (const std::string& key : keys) touches_[stretch_of(key)].set(0);
  for (std::size_t stretch = 0; stretch < kStretches; ++stretch)
    repeated_[stretch] = touches_[stretch].count() > 1;
}

double OwnMarket::unused_favour() const {
  // A channel of few pages has only so many stretches.
  const std::size_t stretches = std::clamp<std::size_t>(pages_.table(kKeyGroup).pages(), 1, kStretches);
  return kMostFavoured - static_cast<double>(repeated_.count()) / static_cast<double>(stretches);
}

void OwnMarket::note_cursor(KeyRange unread, Instant now) {
  std::erase_if(cursors_, [&](const Cursor& cursor) { return cursor.unread.upper == unread.upper; });
  if (cursors_.size() == kMostCursors) cursors_.erase(cursors_.begin());
  cursors_.push_back({std::move(unread), now});
}

void OwnMarket::keep_cursors(Instant since, double share) {
  std::erase_if(cursors_, [&](const Cursor& cursor) { return cursor.noted < since; });
  cursors_share_ = std::min(share, kMostFavoured);
}

bool OwnMarket::is_just_after_cursor(const KeyRange& keys) const {
  return std::ranges::any_of(cursors_, [&](const Cursor& cursor) {
    return overlap(cursor.unread, keys) &&
           pages_.share_before(keys.lower) - pages_.share_before(cursor.unread.lower) <=
               cursors_share_ / static_cast<double>(cursors_.size());
  });
}

void OwnMarket::read_ahead(std::vector<KeyRange> ranges) {
  ahead_ = std::move(ranges);
  std::ranges::sort(ahead_, {}, &KeyRange::lower);
}

const KeyRange* OwnMarket::follower_of(const KeyRange& keys) const {
  const auto later =
      keys.upper ? std::ranges::lower_bound(ahead_, *keys.upper, {}, &KeyRange::lower) : ahead_.end();
  return later != ahead_.begin() && overlap(*std::prev(later), keys) ? &*std::prev(later) : nullptr;
}

OwnMarket::Ahead OwnMarket::limit_ahead(GroupSet groups, std::size_t most_bytes) {
  too_far_ahead_.clear();
  if (ahead_.empty()) return {};
  std::map<const KeyRange*, std::map<std::string, PageNumber>> by_follower;
  pages_.table(kKeyGroup).each([&](PageNumber page, const CachedPage&) {
    const KeyRange range = pages_.range_of(page);
    if (const KeyRange* follower = follower_of(range)) by_follower[follower].emplace(range.lower, page);
  });
  // One that has stalled must not take the room of the others.
  std::multimap<std::size_t, PageNumber> by_distance;
  for (const auto& [follower, pages] : by_follower) {
    for (std::size_t distance = 0; const auto& [key, page] : pages) by_distance.emplace(distance++, page);
  }
  Ahead ahead;
  for (Bytes scratch; const auto& [distance, page] : by_distance) {
    if (ahead.bytes >= most_bytes) {
      too_far_ahead_.insert(page);
      continue;
    }
    for (GroupSet left = groups; left != 0;) {
      const GroupIndex group = take_lowest(left);
      for (const CachedPage& slice : pages_.table(group).overlapping(page)) {
        ahead.bytes += sizeof slice + slice.size;
        if (group == kKeyGroup && !slice.suspect && pages_.image(group, slice, scratch).coded.empty())
          ahead.unaired_since = std::min<Version>(ahead.unaired_since, slice.version);
      }
    }
  }
  return ahead;
}

OwnMarket::Claim OwnMarket::claim_of(PageNumber page) const {
  if ((kept_prefixes_.empty() && !has_read_claims() && ahead_.empty()) ||
      pages_.table(kKeyGroup).find(record_id(page, 0)) == nullptr)
    return Claim::kNone;
  const KeyRange range = pages_.range_of(page);
  if (follower_of(range) != nullptr && !too_far_ahead_.contains(page)) return Claim::kAhead;
  const auto overlaps = [&](const std::string& prefix) {
    return range.contains(prefix) || range.lower.starts_with(prefix);
  };
  if (std::ranges::any_of(kept_prefixes_, overlaps)) return Claim::kKept;
  const bool is_repeated = favours_reads() && repeated_[stretch_of(range.lower)];
  return is_repeated || is_just_after_cursor(range) ? Claim::kRead : Claim::kNone;
}

std::size_t OwnMarket::bytes_with(Claim claim, GroupSet groups, std::size_t usual_bytes) const {
  if (claim == Claim::kKept ? kept_prefixes_.empty() : !has_read_claims()) return 0;
  std::size_t claimed = 0;
  std::size_t held = 0;
  std::size_t held_bytes = 0;
  pages_.table(kKeyGroup).each([&](PageNumber page, const CachedPage&) {
    if (claim_of(page) != claim) return;
    ++claimed;
    std::size_t bytes = 0;
    for (GroupSet left = groups; left != 0;) {
      const std::span slices = pages_.table(take_lowest(left)).overlapping(page);
      if (slices.empty()) return;
      for (const CachedPage& slice : slices) bytes += sizeof slice + slice.size;
    }
    ++held;
    held_bytes += bytes;
  });
  return claimed * (held > 0 ? held_bytes / held : usual_bytes);
}

}  // namespace kestrel::core
