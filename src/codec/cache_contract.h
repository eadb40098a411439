// How a terminal's cache spends its memory. Terminals never report, so the schedule uses the same figures.
#pragma once

#include "codec/buffer.h"
#include "codec/edit_log.h"

namespace kestrel {

/// A terminal's table has an entry of this size for each page, up to the last that it holds of each group.
inline constexpr std::size_t kCacheEntryBytes = 40;

using PageBody = Buffer<16, 128>;

/// The changes to one group of one page since it aired.
class PageLog {
 public:
  [[nodiscard]] ByteView view() const { return entries_.view(); }
  [[nodiscard]] std::size_t heap() const { return entries_.heap(); }
  [[nodiscard]] LogBasis basis(const Layout& layout, GroupIndex group) const {
    return {std::int64_t{anchor_} << kAnchorShift, layout.fields(group).front()};
  }

  /// Takes those of a page's edits that concern the group. A busy record's edits are merged now and then.
  void append(const Layout& layout, GroupIndex group, std::span<const Edit> edits, std::int64_t anchor);

  /// Starts fetching what the next append will touch: the end, or all of a log that is about to move.
  void prefetch() const {
    constexpr std::size_t kLine = 64;
    constexpr std::size_t kUsualEntry = 32;
    const ByteView log = view();
    const bool moving = log.size() + kUsualEntry > heap();
    for (std::size_t at = moving ? 0 : log.size(); at <= log.size(); at += kLine)
      __builtin_prefetch(log.data() + at);
  }

  /// Whether the page's next airing replaces it. Dropping a short log is not worth the work.
  [[nodiscard]] bool worth_dropping() const { return entries_.size() > kShortLogBytes; }
  /// Whether the terminal codes the page afresh itself, which costs far more than merging.
  [[nodiscard]] bool outweighs(std::size_t coded_bytes) const {
    return merged_size_ > std::clamp<std::size_t>(coded_bytes / 2 * 3, 1536, kLargestLogBytes);
  }

  void save(Writer& out) const;
  static PageLog restore(Reader& in);

 private:
  static constexpr unsigned kAnchorShift = 32;
  static constexpr std::size_t kShortLogBytes = 24;
  static constexpr std::size_t kLargestLogBytes = 16'384;

  Buffer<64, 64> entries_;
  std::int32_t anchor_ = 0;
  std::uint32_t merged_size_ = 0;  ///< Its size when it was last merged.
};

/// How long a terminal usually keeps reports, to bring forward the pages that were coded before them.
inline constexpr Duration kRecentReportSpan = std::chrono::milliseconds(1000);

/// The part of the cache that the schedule leaves for the records of open reads and watches.
constexpr std::size_t read_allowance(std::size_t cache_bytes) {
  // A portfolio of 500 whole records takes about 200 KB, whatever the size of the cache.
  return std::max(cache_bytes / 50, std::clamp<std::size_t>(cache_bytes / 3, 400'000, 1'200'000));
}

}  // namespace kestrel
