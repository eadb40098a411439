#include "lab/workload/link_profile.h"

#include <algorithm>

#include "lab/workload/json_file.h"

namespace kestrel::lab::workload {
namespace {

LossClass read_loss_class(Json json) {
  const std::string_view model = json["model"];
  const double share = number_or(json, "share", 1);
  if (model == "independent") return {.share = share, .loss_good = json["loss"]};
  if (model != "gilbert-elliott") throw InputError("unknown loss model '" + std::string(model) + "'");
  return {share, json["loss_good"], json["loss_bad"], milliseconds_at(json, "mean_good_ms"),
          milliseconds_at(json, "mean_bad_ms")};
}

std::uint64_t count_at(Json json, const std::string& name) {
  const double count = number_or(json, name, 0);
  if (count < 1 || count > 1e15) throw InputError("'" + name + "' must be a positive number");
  return static_cast<std::uint64_t>(count);
}

std::uint64_t seed_of(Json json) {
  const auto seed = member(json, "seed");
  if (!seed) return 0;
  return seed->is_uint64() ? static_cast<std::uint64_t>(*seed) : static_cast<std::int64_t>(*seed);
}

ChannelTable read_channel_list(Json json) {
  std::vector<Json> listed = list_at(json, "channels");
  std::ranges::stable_partition(listed, [](Json channel) {
    const std::vector<Json> prefixes = list_at(channel, "prefixes");
    return prefixes.empty() ||
           std::ranges::any_of(prefixes, [](Json prefix) { return std::string_view(prefix).empty(); });
  });
  ChannelTable table;
  for (const Json channel : listed) {
    for (const std::string_view prefix : list_at(channel, "prefixes")) {
      if (!prefix.empty())
        table.routes.push_back({std::string(prefix), static_cast<ChannelIndex>(table.names.size())});
    }
    table.names.emplace_back(std::string_view(channel["name"]));
  }
  check_channels(table);
  return table;
}

std::vector<TerminalGroup> read_groups(Json json, const ChannelTable& channels,
                                       std::size_t usual_cache_bytes) {
  std::vector<TerminalGroup> groups;
  for (const Json entry : list_at(json, "terminals")) {
    TerminalGroup& group =
        groups.emplace_back(TerminalGroup{number_or(entry, "share", 1), usual_cache_bytes});
    if (member(entry, "cache_bytes")) group.cache_bytes = count_at(entry, "cache_bytes");
    for (const Json name : list_at(entry, "channels")) {
      if (!channels.find(group.channels.emplace_back(name)))
        throw InputError("a group of terminals hears the unknown channel '" + group.channels.back() + "'");
    }
  }
  return groups;
}

}  // namespace

std::size_t LinkProfile::group_of(std::size_t terminal) const {
  std::size_t group = 0;
  for (double end = 0; group + 1 < groups.size() && position_of(terminal) >= (end += groups[group].share);)
    ++group;
  return group;
}

ChannelSet LinkProfile::heard_by(std::size_t terminal) const {
  if (channels.count() == 1) return channels.all();
  ChannelSet heard;
  for (const std::string& name : groups[group_of(terminal)].channels) heard.add(channels.find(name).value());
  return heard.empty() ? channels.all() : heard;
}

Duration LinkProfile::delay_of(ChannelSet heard) const {
  Duration skew{};
  for (const ChannelIndex channel : heard) skew = std::max(skew, skews[channel]);
  return delay + skew;
}

DeclaredWeather LinkProfile::weather() const {
  using namespace std::chrono_literals;
  constexpr DeclaredWeather kWorst{0.3, 200ms};
  DeclaredWeather weather{0.01, 30ms};
  for (const LossClass& each : loss) {
    weather.loss = std::clamp(each.loss_good, weather.loss, kWorst.loss);
    weather.burst = std::clamp(each.mean_bad, weather.burst, kWorst.burst);
  }
  return weather;
}

LinkProfile read_link_profile(const std::filesystem::path& workload) {
  LinkProfile link;
  read_json(workload / "link.json", [&link](Json json) {
    link = {.rate_bits_per_second = count_at(json, "rate_bits_per_s"),
            .max_packet_bytes = count_at(json, "max_packet_bytes"),
            .terminals = count_at(json, "terminals"),
            .terminal_cache_bytes = count_at(json, "terminal_cache_bytes"),
            .seed = seed_of(json),
            .delay = milliseconds_at(json, "delay_ms"),
            .jitter = milliseconds_at(json, "jitter_ms"),
            .duplicate_share = number_or(json, "duplicate_share", 0)};
    if (const auto reorder = member(json, "reorder")) {
      link.reorder_share = number_or(*reorder, "share", 0);
      link.reorder_delay = milliseconds_at(*reorder, "extra_delay_ms");
    }
    for (const Json loss : list_at(json, "loss")) link.loss.push_back(read_loss_class(loss));
    for (const Json fade : list_at(json, "fades")) {
      link.fades.push_back({milliseconds_at(fade, "start_ms"), milliseconds_at(fade, "length_ms"),
                            number_or(fade, "first", 0), number_or(fade, "share", 1),
                            number_or(fade, "loss", 1)});
    }
  });
  if (const auto file = workload / "channels.json"; exists(file))
    read_json(file, [&link](Json json) {
      link.channels = read_channel_list(json);
      link.groups = read_groups(json, link.channels, link.terminal_cache_bytes);
    });
  if (link.groups.empty()) link.groups = {{.cache_bytes = link.terminal_cache_bytes}};
  return link;
}

}  // namespace kestrel::lab::workload
