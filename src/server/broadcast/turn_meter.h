// Measures how long a disk's pages have waited on air.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/record/basics.h"

namespace kestrel::broadcast {

/// Terminals judge an answer's age by the announced cycle, so this must never overstate a wait. It divides
/// the disk into sectors, and notes when one page of each last left the sender, whether or not that page was
/// heard. Times are those of an OnAirClock.
class TurnMeter {
 public:
  static constexpr std::size_t kSectors = 16;
  struct Wait {
    Duration length{};
    std::optional<PageNumber> page;  ///< Nothing until the sector has been timed.
  };
  using Waits = std::array<Wait, kSectors>;

  /// Goes on from another sender's waits, or from none.
  void start(const Waits& waits, Duration now) {
    for (std::size_t sector = 0; sector < kSectors; ++sector) {
      aired_[sector] = now - waits[sector].length;
      timed_by_[sector] = waits[sector].page;
    }
  }
  void aired(PageNumber page, PageNumber page_count, Duration now) {
    const std::size_t pages = std::max(page_count, page + 1);
    for (std::size_t sector = 0; sector < kSectors; ++sector) {
      // The disk may have grown or shrunk since the sector was last timed, or since it was started.
      const auto last = static_cast<PageNumber>(((sector + 1) * pages - 1) / kSectors);
      std::optional<PageNumber>& timed_by = timed_by_[sector];
      const bool starts_afresh = page == last || !timed_by || timed_by >= pages;
      if (starts_afresh || page == timed_by) aired_[sector] = now;
      if (starts_afresh) timed_by = last;
    }
  }

  /// Counts no wait so far for a page: one that has closed or started afresh, or that may have aired unseen.
  /// With no page, it counts none for the sectors that have never been timed.
  void forget(std::optional<PageNumber> page, Duration now) {
    for (std::size_t sector = 0; sector < kSectors; ++sector) {
      if (timed_by_[sector] == page) aired_[sector] = now;
    }
  }

  /// The same for `count` pages from `first` on, round a disk that has at least one.
  void forget_run(PageNumber first, PageNumber count, PageNumber page_count, Duration now) {
    for (const std::optional<PageNumber> page : timed_by_) {
      if (page && *page < page_count && (*page + page_count - first % page_count) % page_count < count)
        forget(page, now);
    }
  }

  [[nodiscard]] Waits waits(Duration now) const {
    Waits waits;
    for (std::size_t sector = 0; sector < kSectors; ++sector)
      waits[sector] = {std::max(now - aired_[sector], Duration::zero()), timed_by_[sector]};
    return waits;
  }
  [[nodiscard]] Duration longest_wait(Duration now) const { return now - std::ranges::min(aired_); }

 private:
  std::array<Duration, kSectors> aired_{};
  std::array<std::optional<PageNumber>, kSectors> timed_by_;
};

}  // namespace kestrel::broadcast
