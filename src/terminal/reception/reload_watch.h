// Tells when the pages have made up for the reports that a terminal skipped, or that came before it started.
#pragma once

#include "format/wire/block.h"
#include "format/wire/frames.h"

namespace kestrel::core {

class ReloadWatch {
 public:
  /// `skipped` is the newest version whose report the terminal lacks for good.
  void observe(Version skipped, const wire::ReceiverCounters& counters, const wire::BeaconFrame& beacon,
               Instant now);
  /// Takes a page that has come and can be decoded.
  void take(const wire::PageFrame& page, const wire::BeaconFrame& beacon);
  /// Whether the slowest disk has turned since then, and so often that hardly a page can have failed to come.
  [[nodiscard]] bool has_made_up_for(Version skipped) const { return skipped == made_up_for_; }

 private:
  struct Turn {
    Version skipped = 0;
    std::int64_t bytes_before = 0;
    std::int64_t lost_before = 0;
    double lacking = 1;  ///< The share of the pages that no earlier turn is likely to have brought.
    Duration heard_for{};
  };

  [[nodiscard]] bool has_every_page_come(const wire::BeaconFrame& beacon) const;

  Turn turn_;
  /// On a small channel, by group and page: the slots before this one have come since the skip.
  std::vector<std::vector<std::uint16_t>> slots_come_;
  PageNumber closed_pages_ = 0;
  Version made_up_for_ = 0;
  std::uint64_t blocks_ = 0;
  Instant last_block_;
};

}  // namespace kestrel::core
