#include "lab/bench/check/channel_airs.h"

#include "lab/parallel.h"

namespace kestrel::lab::check {

ChannelAirs::ChannelAirs(const recording::RunFolder& run, const ChannelTable& channels, recording::Time start,
                         Findings& findings)
    : channels_(channels), airs_(channels.count()) {
  for_each_number(airs_.size(), [&](std::size_t channel) {
    airs_[channel] = std::make_unique<AirRecord>(run.tap_log(channel), start, findings);
  });
}

void ChannelAirs::judge_lineages(std::span<const recording::FaultMade> faults, Findings& findings) const {
  for (const auto& air : airs_) air->judge_lineages(faults, findings);
}

std::pair<recording::Time, recording::Time> ChannelAirs::aired(std::uint64_t version) const {
  std::pair times(recording::Time::max(), recording::Time::min());
  for (const auto& air : airs_) {
    const recording::Time own = air->aired(version);
    times = {std::min(times.first, own), std::max(times.second, own)};
  }
  return times;
}

recording::Time ChannelAirs::first_seen(std::uint64_t version) const {
  recording::Time first = recording::Time::max();
  for (const auto& air : airs_) first = std::min(first, air->first_seen(version));
  return first;
}

std::uint64_t ChannelAirs::first_made_after(recording::Time time) const {
  std::uint64_t first = UINT64_MAX;
  for (const auto& air : airs_) first = std::min(first, air->first_made_after(time));
  return first;
}

Duration ChannelAirs::longest_cycle() const {
  Duration longest{};
  for (const auto& air : airs_) longest = std::max({longest, air->cycle(), air->announced_cycle()});
  return longest;
}

// The link's own counts are in the first channel's record.
void ChannelAirs::describe(Result& result) const {
  airs_.front()->describe(result);
  if (airs_.size() == 1) return;
  Result& all = result["air"];
  std::uint64_t bytes = 0;
  for (const auto& air : airs_) bytes += air->bytes();
  std::map<std::string, double> shares;
  for (const ChannelIndex channel : channels_.all()) {
    Result own;
    airs_[channel]->describe(own);
    const double part = share(airs_[channel]->bytes(), bytes);
    all["channels"][std::string(channels_.name(channel))] = {{"cycle_s", own["cycle_s"]}, {"share", part}};
    result["cycle_s"] = std::max(result["cycle_s"], own["cycle_s"]);
    for (const char* figure : {"announced_cycle_s", "announced_over_real", "takeovers"})
      all[figure] = std::max(all[figure], own["air"][figure]);
    all["cycle_seen_whole"] = std::min(all["cycle_seen_whole"], own["air"]["cycle_seen_whole"]);
    if (channel != kRestChannel)
      all["unreadable"] =
          all["unreadable"].get<std::uint64_t>() + own["air"]["unreadable"].get<std::uint64_t>();
    for (const auto& [use, of_own] : own["air"]["shares"].items()) shares[use] += part * of_own.get<double>();
  }
  all["shares"] = shares;
}

}  // namespace kestrel::lab::check
