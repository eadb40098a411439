#include "server/broadcast/link_sharing.h"

#include <functional>

#include "base/record/by_channel.h"

namespace kestrel::broadcast {
namespace {

using Amounts = ByChannel<double>;

/// Of whatever goes by need, this much is shared equally, so that a tiny or idle channel still works.
constexpr double kEqualPart = 0.05;
/// A channel's upkeep leaves it as much again for its pages, up to this part of the air.
constexpr double kAirForUpkeep = 2;
constexpr double kMostPartForUpkeep = 0.4;
/// However busy the reports are, the disks plan with this much of a link or a cap.
constexpr double kLeastPagesPart = 0.045;
/// A terminal that keeps its whole market still waits a cycle from power-on. So no channel turns more than
/// three times as slowly as another.
constexpr double kLeastUrgency = 1.0 / 3;

double sum_of(const Amounts& amounts, ChannelSet channels) {
  double sum = 0;
  for (const ChannelIndex channel : channels) sum += amounts[channel];
  return sum;
}

/// They add up to one.
Amounts parts_by(const auto& amount, std::span<const AirNeed> needs, ChannelSet channels) {
  Amounts parts{};
  for (const ChannelIndex channel : channels) parts[channel] = std::invoke(amount, needs[channel]) + 1;
  const double whole = sum_of(parts, channels);
  for (const ChannelIndex channel : channels)
    parts[channel] =
        (1 - kEqualPart) * parts[channel] / whole + kEqualPart / static_cast<double>(channels.size());
  return parts;
}

/// Divides `amount` by `weights`. What would pass a channel's limit goes to the others.
Amounts divide_within(double amount, const Amounts& weights, const Amounts& limits, ChannelSet open) {
  Amounts given{};
  for (ChannelSet before; before != open;) {
    before = open;
    const double each = amount / sum_of(weights, open);
    for (const ChannelIndex channel : before) {
      given[channel] = std::min(each * weights[channel], limits[channel]);
      if (given[channel] < limits[channel]) continue;
      open.remove(channel);
      amount -= limits[channel];
    }
  }
  return given;
}

/// A first read waits for the part of a cycle that its terminal cannot keep. So the kinds of terminal wait
/// alike if each channel turns as fast as that part is large, in the kind that keeps least.
Amounts urgencies(const AirSettings& link, const ChannelTable& table, std::span<const AirNeed> needs,
                  double cycle) {
  Amounts urgency{};
  for (const TerminalKind& kind : terminal_kinds(link, table)) {
    const ChannelSet heard = channels_of(kind, table);
    double market = 1;
    auto room = static_cast<double>(kind.cache_bytes);
    for (const ChannelIndex channel : heard) {
      market += needs[channel].market_bytes;
      room -= needs[channel].lasting_changes * cycle;
    }
    for (const ChannelIndex channel : heard)
      urgency[channel] = std::max(urgency[channel], std::clamp(1 - room / market, kLeastUrgency, 1.0));
  }
  return urgency;
}

/// A cache holds a channel's pages and the reports of the last `kept` seconds.
void share_caches(const AirSettings& link, const ChannelTable& table, std::span<const AirNeed> needs,
                  double kept, std::span<LinkShare> shares) {
  const auto bytes_held = [&](const AirNeed& need) { return need.market_bytes + need.changes * kept; };
  for (LinkShare& share : shares) share.cache_bytes = share.whole_cache_bytes = SIZE_MAX;
  for (const TerminalKind& kind : terminal_kinds(link, table)) {
    const ChannelSet heard = channels_of(kind, table);
    const Amounts parts = parts_by(bytes_held, needs, heard);
    for (const ChannelIndex channel : heard) {
      LinkShare& share = shares[channel];
      share.cache_bytes =
          std::min(share.cache_bytes,
                   static_cast<std::size_t>(parts[channel] * static_cast<double>(kind.cache_bytes)));
      share.whole_cache_bytes = std::min(share.whole_cache_bytes, kind.cache_bytes);
    }
  }
}

}  // namespace

std::uint64_t capped_rate(const AirSettings& link, const ChannelTable& table, ChannelIndex channel) {
  const auto cap = link.channel_caps.find(table.name(channel));
  return std::min(link.rate_bits_per_second, cap != link.channel_caps.end() ? cap->second : UINT64_MAX);
}

AirSettings channel_settings(AirSettings link, const ChannelTable& table, ChannelIndex channel) {
  link.channel = channel;
  const std::uint64_t rate = capped_rate(link, table, channel);
  if (std::exchange(link.rate_bits_per_second, rate) != rate) link.fit_packets_to_rate();
  return link;
}

ChannelSet channels_of(const TerminalKind& kind, const ChannelTable& table) {
  ChannelSet channels = kind.channels.empty() ? table.all() : ChannelSet();
  for (const std::string& name : kind.channels) {
    if (const std::optional<ChannelIndex> channel = table.find(name)) channels.add(*channel);
  }
  return channels;
}

std::vector<TerminalKind> terminal_kinds(const AirSettings& link, const ChannelTable& table) {
  std::vector<TerminalKind> kinds = link.terminal_kinds;
  ChannelSet heard;
  for (const TerminalKind& kind : kinds) heard |= channels_of(kind, table);
  if (heard != table.all()) kinds.push_back({.cache_bytes = link.terminal_cache_bytes});
  for (const ChannelIndex channel : table.all() - heard)
    kinds.back().channels.emplace_back(table.name(channel));
  return kinds;
}

std::vector<LinkShare> share_link(const AirSettings& link, const ChannelTable& table, double rate,
                                  std::span<const AirNeed> needs) {
  const ChannelSet channels = table.all();
  const Amounts by_changes = parts_by(&AirNeed::changes, needs, channels);
  Amounts of_link{};
  Amounts limits{};
  double free = rate;
  double market_bytes = 0;
  for (const ChannelIndex channel : channels) {
    of_link[channel] = static_cast<double>(capped_rate(link, table, channel)) /
                       static_cast<double>(link.rate_bits_per_second);
    const double most = rate * of_link[channel];
    limits[channel] = std::max(most - needs[channel].reports, most * kLeastPagesPart);
    free -= std::min(needs[channel].reports, most);
    market_bytes += needs[channel].market_bytes;
  }
  const double kept = std::max(market_bytes / rate, seconds(link.repair_window));
  const Amounts urgency = urgencies(link, table, needs, kept);
  const auto claim = [&](const AirNeed& need) { return need.market_bytes * urgency[&need - needs.data()]; };
  free = std::max(free, rate * kLeastPagesPart);
  Amounts parts = parts_by(claim, needs, channels);
  for (const ChannelIndex channel : channels)
    parts[channel] =
        std::max(parts[channel], std::min(kAirForUpkeep * needs[channel].upkeep / free, kMostPartForUpkeep));
  const Amounts page_rates = divide_within(free, parts, limits, channels);
  std::vector<LinkShare> shares;
  for (const ChannelIndex channel : channels) {
    const auto of_own_rate = [&](double part) { return std::min(part / of_link[channel], 1.0); };
    const auto scale_to = [&](double part) {
      return std::max(std::min(part * free, limits[channel]) / page_rates[channel], 1.0);
    };
    shares.push_back(
        {.for_repair = of_own_rate(by_changes[channel]),
         .for_signatures = of_own_rate(1.0 / static_cast<double>(channels.size())),
         .for_pages = of_own_rate((page_rates[channel] + needs[channel].reports) / rate),
         .models_scale = scale_to(1.0 / static_cast<double>(channels.size())),
         .history_scale = scale_to(std::max(by_changes[channel], 1.0 / static_cast<double>(channels.size()))),
         .page_rate = page_rates[channel],
         .turn_bytes = market_bytes * std::min(by_changes[channel], of_link[channel])});
  }
  share_caches(link, table, needs, kept, shares);
  return shares;
}

}  // namespace kestrel::broadcast
