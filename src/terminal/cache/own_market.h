// The part of the market that a desk works with, whose pages are evicted last.
#pragma once

#include <bitset>
#include <set>

#include "terminal/cache/page_cache.h"

namespace kestrel::core {

class OwnMarket {
 public:
  /// Pages are evicted in this order.
  enum class Claim : std::uint8_t { kNone, kRead, kKept, kAhead };

  /// `pages` must outlive it.
  OwnMarket(const PageCache& pages, std::vector<std::string> kept_prefixes)
      : pages_(pages), kept_prefixes_(std::move(kept_prefixes)) {}

  /// Call once for each read that needs more than prices.
  void note_read(std::span<const std::string> keys);
  /// By how much the share of the pages that reads keep touching is less than may be favoured.
  [[nodiscard]] double unused_favour() const;
  /// Whether that is so of all the terminal's channels together. The whole of a small one may then be
  /// favoured.
  void set_narrow_overall(bool is_narrow) { is_narrow_overall_ = is_narrow; }
  /// A program is paging through whole records, and has yet to read this range. It may wait for another one
  /// meanwhile, so the pages just after its cursor are kept as they pass.
  void note_cursor(KeyRange unread, Instant now);
  /// Forgets the cursors that have not been noted since. The rest may keep this share of the pages.
  void keep_cursors(Instant since, double share);
  /// Tapes' followers have yet to read these ranges. A follower asks for few entries at a time, so unless the
  /// pages ahead of it are kept as they pass, it moves on by only so many in each turn.
  void read_ahead(std::vector<KeyRange> ranges);
  [[nodiscard]] bool reads_ahead() const { return !ahead_.empty(); }
  struct Ahead {
    std::size_t bytes = 0;
    Version unaired_since = kNever;  ///< Some have not aired yet, and are made from the reports after this.
  };
  /// Leaves that claim to the pages that are nearest to a follower, as far as those take `most_bytes` in
  /// these groups.
  Ahead limit_ahead(GroupSet groups, std::size_t most_bytes);
  /// A page has no claim unless its keys are cached.
  [[nodiscard]] Claim claim_of(PageNumber page) const;
  /// What the pages with a claim take in these groups. One that is not cached counts as the mean of those
  /// that are, or as `usual_bytes` while none is.
  [[nodiscard]] std::size_t bytes_with(Claim claim, GroupSet groups, std::size_t usual_bytes) const;

 private:
  /// The pages are divided, in the order of their keys, into this many equal stretches.
  static constexpr std::size_t kStretches = 128;

  struct Cursor {
    KeyRange unread;
    Instant noted;
  };

  [[nodiscard]] std::size_t stretch_of(std::string_view key) const {
    return static_cast<std::size_t>(pages_.share_before(key) * kStretches);
  }

  /// The nearest of those ranges that has any of these keys, or null.
  [[nodiscard]] const KeyRange* follower_of(const KeyRange& keys) const;
  [[nodiscard]] bool is_just_after_cursor(const KeyRange& keys) const;
  [[nodiscard]] bool has_read_claims() const { return favours_reads() || !cursors_.empty(); }
  [[nodiscard]] bool favours_reads() const {
    return repeated_.any() && (is_narrow_overall_ || unused_favour() >= 0);
  }

  const PageCache& pages_;
  std::vector<std::string> kept_prefixes_;
  std::vector<KeyRange> ahead_;  ///< In order. Those that overlap have the same end.
  std::set<PageNumber> too_far_ahead_;
  std::vector<Cursor> cursors_;  ///< The one that was noted last is last.
  double cursors_share_ = 0;
  std::array<std::bitset<16>, kStretches> touches_;  ///< By each of the latest reads.
  std::bitset<kStretches> repeated_;
  bool is_narrow_overall_ = false;
};

}  // namespace kestrel::core
