#include "lab/simulate/channel_plan.h"

namespace kestrel::lab::simulate {

std::string Dish::describe() const {
  std::string text = hears_all ? "hearing all" : fmt::format("hearing the channels {:#b}", channels.bits());
  for (const Carrier& carrier : carriers)
    text += fmt::format(", a carrier {:.2f} s late", seconds(carrier.skew));
  return text;
}

ChannelPlan::ChannelPlan(Dice dice, const Traffic& traffic)
    : dice_(dice),
      traffic_(traffic),
      most_channels_(dice_.chance(0.4) ? dice_.pick<std::size_t>({2, 2, 2, 3, 3, 3, 4, 4, 6, kMaxChannels})
                                       : 1),
      first_schema_(traffic.first_schema()) {
  const std::size_t splits = most_channels_ > 1 && dice_.chance(0.4) ? 1 : 0;
  while (first_schema_.channels.count() + splits < most_channels_) add_channel(first_schema_.channels, 0);
}

void ChannelPlan::add_channel(ChannelTable& table, std::uint32_t since) {
  const auto channel = static_cast<ChannelIndex>(table.count());
  if (table.names.empty()) table.names.emplace_back(kRestChannelName);
  table.names.push_back(fmt::format("channel{}", channel));
  for (std::size_t left = dice_.count(1, 6); left > 0;) {
    // Up to a thousand neighbours, which may lie inside another channel's.
    std::string prefix = traffic_.key(traffic_.any_number(dice_));
    prefix.resize(std::min(prefix.size(), prefix.find_first_not_of("K0123456789")));
    prefix.resize(prefix.size() - std::min(dice_.pick<std::size_t>({0, 1, 2, 2, 3, 3}), prefix.size() - 2));
    if (std::ranges::count(table.routes, prefix, &KeyRoute::prefix) > 0) continue;
    table.routes.push_back({prefix, channel, since});
    --left;
  }
}

broadcast::AirSettings ChannelPlan::widened(broadcast::AirSettings air) const {
  air.rate_bits_per_second += (most_channels_ - 1) * 150'000;
  air.terminal_cache_bytes += further_cache_bytes();
  return air;
}

Dish ChannelPlan::draw_dish() {
  Dish dish;
  if (most_channels_ == 1) return dish;
  const ChannelTable& table = first_schema_.channels;
  dish.hears_all = dice_.chance(0.6);
  // A terminal's file may be older than some of the channels.
  if (dish.hears_all && dice_.chance(0.7)) dish.channels = table.all();
  if (!dish.hears_all) dish.channels = ChannelSet::from_bits(1 + dice_.below(table.all().bits()));
  dish.carriers.assign(1 + dice_.below(std::min<std::size_t>(most_channels_, 4)), {.channels = {}});
  for (const ChannelIndex channel : ChannelSet::every())
    dish.carriers[channel % dish.carriers.size()].channels.add(channel);
  const auto most_skew = dice_.pick<Duration>({0ms, 100ms, 100ms, 1s});
  for (Dish::Carrier& carrier : dish.carriers) carrier.skew = dice_.up_to(most_skew);
  return dish;
}

std::optional<Schema> ChannelPlan::draw_split(const Schema& schema, Duration step) {
  if (schema.channels.count() >= most_channels_ || !dice_.happens(step, 10s)) return std::nullopt;
  Schema later = schema;
  ++later.version;
  add_channel(later.channels, KeyRoute::kFilling);
  return later;
}

}  // namespace kestrel::lab::simulate
