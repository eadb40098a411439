// The part of a schema that names the channels, and says which of them carries each key.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/record/changes.h"
#include "base/record/channel_set.h"

namespace kestrel {
inline namespace record {

inline constexpr std::size_t kMaxChannelNameBytes = 32;
inline constexpr std::size_t kMaxKeyRoutes = 256;
/// The name of channel 0, where the schema gives it none.
inline constexpr std::string_view kRestChannelName = "rest";

/// Gives a channel the keys under a prefix, but for those under a longer one.
struct KeyRoute {
  /// As `since`: the channel is still being given copies of the keys, and no read goes to it for them.
  static constexpr std::uint32_t kFilling = UINT32_MAX;

  std::string prefix;
  ChannelIndex channel = kRestChannel;
  /// The first version of the schema under which it holds. A later route of the same prefix ends it.
  std::uint32_t since = 0;

  [[nodiscard]] bool filling() const { return since == kFilling; }
  bool operator==(const KeyRoute&) const = default;
};

/// Consecutive keys that one channel carries.
struct KeyRun {
  KeyRange range;
  ChannelIndex channel = kRestChannel;

  bool operator==(const KeyRun&) const = default;
};

/// A later version of a schema only adds names and routes, and dates the routes that were filling. So the
/// newest table also says where a key was under every earlier version.
struct ChannelTable {
  std::vector<std::string> names;  ///< By channel. Empty for a feed that declares none, and so has one.
  std::vector<KeyRoute> routes;

  [[nodiscard]] std::size_t count() const { return names.empty() ? 1 : names.size(); }
  [[nodiscard]] ChannelSet all() const { return ChannelSet::first(count()); }
  [[nodiscard]] std::string_view name(ChannelIndex channel) const;
  /// Those that the table has, joined by commas, for a message.
  [[nodiscard]] std::string names_of(ChannelSet channels) const;
  [[nodiscard]] std::optional<ChannelIndex> find(std::string_view wanted) const;
  /// Those with a route that is filling.
  [[nodiscard]] ChannelSet filling() const;

  bool operator==(const ChannelTable&) const = default;
};

/// Throws InputError.
void check_channels(const ChannelTable& table);
void write_channels(Writer& out, const ChannelTable& table);
/// Throws FormatError. The result has yet to be checked.
ChannelTable read_channels(Reader& in);

/// The keys that start with `prefix`.
KeyRange range_of_prefix(std::string_view prefix);

/// The routes that hold under one version of the schema, laid out for quick use. It keeps no reference.
class KeyRouter {
 public:
  /// As a schema's version: every route that is not filling holds.
  static constexpr std::uint32_t kNewest = KeyRoute::kFilling - 1;

  /// For a feed of one channel.
  KeyRouter() = default;
  /// KeyRoute::kFilling gives the routes as they will be when the filling has ended.
  explicit KeyRouter(const ChannelTable& table, std::uint32_t schema_version = kNewest);

  [[nodiscard]] ChannelIndex channel_of(std::string_view key) const {
    return runs_.size() == 1 ? runs_.front().channel : run_of(key).channel;
  }
  [[nodiscard]] const KeyRun& run_of(std::string_view key) const;
  /// Cuts a range into runs that cover it, in key order. Neighbours differ in their channel.
  [[nodiscard]] std::vector<KeyRun> runs(const KeyRange& range = {}) const;
  [[nodiscard]] ChannelSet channels_of(const KeyRange& range) const;

  bool operator==(const KeyRouter&) const = default;

 private:
  std::vector<KeyRun> runs_{KeyRun{}};
  std::vector<std::uint64_t> starts_{
      0};  ///< The first bytes of each run's lower bound, which settle most searches.
};

}  // namespace record
}  // namespace kestrel
