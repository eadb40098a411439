// What the taps heard of every channel.
#pragma once

#include "lab/bench/check/air_record.h"
#include "lab/workload/link_profile.h"

namespace kestrel::lab::check {

/// Its calls are AirRecord's, for the feed as a whole.
class ChannelAirs {
 public:
  ChannelAirs(const recording::RunFolder& run, const ChannelTable& channels, recording::Time start,
              Findings& findings);

  const AirRecord& operator[](ChannelIndex channel) const { return *airs_[channel]; }

  void judge_lineages(std::span<const recording::FaultMade> faults, Findings& findings) const;
  /// When the first channel and the last had aired all of their report.
  [[nodiscard]] std::pair<recording::Time, recording::Time> aired(std::uint64_t version) const;
  [[nodiscard]] recording::Time first_seen(std::uint64_t version) const;
  [[nodiscard]] std::uint64_t first_made_after(recording::Time time) const;
  /// The longest that any channel took or announced.
  [[nodiscard]] Duration longest_cycle() const;
  void describe(Result& result) const;

 private:
  ChannelTable channels_;
  std::vector<std::unique_ptr<AirRecord>> airs_;
};

}  // namespace kestrel::lab::check
