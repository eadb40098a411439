#include "base/record/channel_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/record/limits.h"
#include "base/record/text.h"

namespace kestrel {
inline namespace record {
namespace {

bool is_channel_name(std::string_view name) {
  constexpr std::string_view kAllowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-.";
  return !name.empty() && name.size() <= kMaxChannelNameBytes &&
         name.find_first_not_of(kAllowed) == std::string_view::npos;
}

ChannelIndex by_longest_prefix(const ChannelTable& table, std::uint32_t schema_version,
                               std::string_view key) {
  ChannelIndex channel = kRestChannel;
  std::pair<std::size_t, std::uint32_t> best;
  for (const KeyRoute& route : table.routes) {
    const std::pair rank(route.prefix.size(), route.since);
    if (route.since > schema_version || rank < best || !key.starts_with(route.prefix)) continue;
    best = rank;
    channel = route.channel;
  }
  return channel;
}

/// Numbers that differ are ordered as their keys are.
std::uint64_t first_bytes_of(std::string_view key) {
  std::uint64_t bytes = 0;
  for (std::size_t at = 0; at < sizeof bytes; ++at)
    bytes = bytes << 8U | (at < key.size() ? static_cast<std::uint8_t>(key[at]) : 0U);
  return bytes;
}

}  // namespace

std::string_view ChannelTable::name(ChannelIndex channel) const {
  return names.empty() ? kRestChannelName : names.at(channel);
}

std::string ChannelTable::names_of(ChannelSet channels) const {
  std::vector<std::string_view> members;
  for (const ChannelIndex channel : channels& all()) members.push_back(name(channel));
  return fmt::to_string(fmt::join(members, ", "));
}

std::optional<ChannelIndex> ChannelTable::find(std::string_view wanted) const {
  for (const ChannelIndex channel : all()) {
    if (name(channel) == wanted) return channel;
  }
  return std::nullopt;
}

ChannelSet ChannelTable::filling() const {
  ChannelSet channels;
  for (const KeyRoute& route : routes) {
    if (route.filling()) channels.add(route.channel);
  }
  return channels;
}

void check_channels(const ChannelTable& table) {
  if (table.count() > kMaxChannels) {
    throw InputError(fmt::format("a feed has at most {} channels, the one without prefixes included, not {}",
                                 kMaxChannels, table.count()));
  }
  if (table.routes.size() > kMaxKeyRoutes)
    throw InputError(fmt::format("the channels have at most {} prefixes in all", kMaxKeyRoutes));
  std::set<std::string_view> names;
  for (const std::string& name : table.names) {
    if (!is_channel_name(name)) {
      throw InputError(fmt::format("the channel name {} must be 1 to {} letters, digits, '_', '-' or '.'",
                                   in_quotes(name), kMaxChannelNameBytes));
    }
    if (!names.insert(name).second) throw InputError("two channels are named " + in_quotes(name));
  }
  std::set<std::pair<std::string_view, std::uint32_t>> prefixes;
  for (const KeyRoute& route : table.routes) {
    if (route.channel >= table.names.size()) throw InputError("a prefix belongs to no channel");
    if (route.prefix.empty() || route.prefix.size() > kMaxKeyBytes || !is_utf8(route.prefix)) {
      throw InputError(
          fmt::format("the prefix {} must be 1 to {} bytes of UTF-8", in_quotes(route.prefix), kMaxKeyBytes));
    }
    if (!prefixes.emplace(route.prefix, route.since).second)
      throw InputError(fmt::format("the channels name the prefix {} twice", in_quotes(route.prefix)));
  }
}

void write_channels(Writer& out, const ChannelTable& table) {
  out.varint(table.names.size());
  for (const std::string& name : table.names) out.text(name);
  out.varint(table.routes.size());
  for (const KeyRoute& route : table.routes) {
    out.text(route.prefix);
    out.varint(route.channel);
    out.varint(route.since);
  }
}

ChannelTable read_channels(Reader& in) {
  ChannelTable table;
  table.names.resize(in.bounded(kMaxChannels));
  for (std::string& name : table.names) name = in.text();
  table.routes.resize(in.bounded(kMaxKeyRoutes));
  for (KeyRoute& route : table.routes) {
    route.prefix = in.text();
    route.channel = in.bounded<ChannelIndex>();
    route.since = in.bounded<std::uint32_t>();
  }
  return table;
}

KeyRange range_of_prefix(std::string_view prefix) {
  KeyRange range{std::string(prefix)};
  if (const std::size_t last = prefix.find_last_not_of('\xff'); last != std::string_view::npos) {
    range.upper = prefix.substr(0, last + 1);
    range.upper->back() = static_cast<char>(static_cast<unsigned char>(prefix[last]) + 1);
  }
  return range;
}

KeyRouter::KeyRouter(const ChannelTable& table, std::uint32_t schema_version) {
  std::set<std::string> bounds;
  for (const KeyRoute& route : table.routes) {
    const KeyRange range = range_of_prefix(route.prefix);
    bounds.insert(range.lower);
    if (range.upper) bounds.insert(*range.upper);
  }
  for (const std::string& bound : bounds) {
    const ChannelIndex channel = by_longest_prefix(table, schema_version, bound);
    if (channel == runs_.back().channel) continue;
    runs_.back().range.upper = bound;
    runs_.push_back({{bound}, channel});
    starts_.push_back(first_bytes_of(bound));
  }
}

const KeyRun& KeyRouter::run_of(std::string_view key) const {
  const std::uint64_t start = first_bytes_of(key);
  std::size_t at = 0;
  for (std::size_t span = starts_.size(); span > 1; span -= span / 2)
    at += starts_[at + span / 2] <= start ? span / 2 : 0;
  if (starts_[at] < start) return runs_[at];
  const auto lower = [](const KeyRun& run) -> std::string_view { return run.range.lower; };
  return *std::prev(std::ranges::upper_bound(runs_, key, {}, lower));
}

std::vector<KeyRun> KeyRouter::runs(const KeyRange& range) const {
  std::vector<KeyRun> cut;
  for (std::optional from = range.lower; from && range.contains(*from); from = cut.back().range.upper) {
    const KeyRun& run = run_of(*from);
    const bool ends_inside = run.range.upper && range.contains(*run.range.upper);
    cut.push_back({{*from, ends_inside ? run.range.upper : range.upper}, run.channel});
  }
  return cut;
}

ChannelSet KeyRouter::channels_of(const KeyRange& range) const {
  ChannelSet channels;
  for (const KeyRun& run : runs(range)) channels.add(run.channel);
  return channels;
}

}  // namespace record
}  // namespace kestrel
