// Finds the longest time between two airings of any item, from the frames' headers alone.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <map>

#include "lab/bench/recording/events.h"

namespace kestrel::lab::check {

class CycleMeter {
 public:
  explicit CycleMeter(recording::Time start) : start_(start) {}

  void aired(const recording::PageAired& frame, recording::Time at);
  void aired(const recording::RowsAired& frame, recording::Time at);

  [[nodiscard]] Duration longest() const;
  /// Whether nearly all aired twice. Pages that were opened or closed during the run may not have.
  [[nodiscard]] bool complete() const;

 private:
  struct Airings {
    std::uint32_t count = 0;
    recording::Time last;
    std::bitset<256> slots;  ///< Of the airing under way. It counts once its slices have covered the page.
  };

  /// A group may air record by record, the longest unaired first, where a report that rewrites a record
  /// counts as its airing. The tap cannot see into reports, so it takes the turn of such a group from the
  /// records that came round soonest: those that no report rewrote in between.
  struct Group {
    Duration longest_for_a_page{};
    bool by_record = false;
    absl::flat_hash_map<std::uint32_t, recording::Time> record_aired;
    std::map<std::int64_t, Duration> soonest_by_period;
  };

  Group& group(std::size_t number);
  void retire_pages_within(const recording::PageAired& frame);

  recording::Time start_;
  std::vector<Group> groups_;
  std::map<std::uint32_t, std::vector<Airings>> pages_;
  std::map<std::uint32_t, std::string> lower_of_;
  std::map<std::string, std::uint32_t> page_from_;
};

}  // namespace kestrel::lab::check
