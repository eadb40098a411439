// A terminal's settings, from the terminal.toml that `kestrel create` writes.
#pragma once

#include <array>
#include <filesystem>
#include <vector>

#include "base/config/address.h"
#include "base/record/bytes.h"

namespace kestrel::config {

inline constexpr std::size_t kLeastCacheBytes = 256'000;
/// Beside the terminal's file, unless that names another.
inline constexpr std::string_view kSeatFileName = "seat.key";

struct TerminalLine : Line {
  ChannelSet channels = ChannelSet::every();  ///< Those that it carries.
};

struct TerminalConfig {
  FeedId feed = 0;
  std::array<std::uint8_t, 32> root_key{};
  std::vector<TerminalLine> lines;                       ///< One or two for each channel that is heard.
  ChannelSet channels = ChannelSet::only(kRestChannel);  ///< Those that it hears.
  std::vector<std::string> channel_names;                ///< By number.
  bool hears_all = true;  ///< It also hears those that the feed has gained since the file was written.
  std::size_t cache_bytes = 64'000'000;
  std::vector<std::string> keep;  ///< The records under these prefixes are evicted last.
  Duration link_delay{};
  Duration clock_bound = std::chrono::seconds(2);
  /// The file's `state_folder`, or else kestrel/<feed id> under $XDG_STATE_HOME or ~/.local/state.
  std::filesystem::path state_folder;
  bool names_state_folder = false;
  std::filesystem::path seat_file;  ///< Empty if it has none.

  /// That file's secret part, or nothing. A program that only attaches to a terminal need not be able to read
  /// it. Throws InputError.
  [[nodiscard]] Bytes read_seat() const;
};

/// Relative paths in the file are taken from its folder. Throws InputError.
TerminalConfig load_terminal_config(const std::filesystem::path& file);
std::string seat_file_text(FeedId feed, std::uint32_t seat, ByteView keys);

}  // namespace kestrel::config
