// Chooses some of a feed's channels and listens to them, for `relay` and `inspect`.
#pragma once

#include <filesystem>
#include <map>

#include "base/os/line_receiver.h"
#include "base/record/channel_set.h"

namespace kestrel::cli {

/// By number. There are none without a file, or for a feed that declares none.
std::vector<std::string> channel_names_in(const std::filesystem::path& terminal_file);
/// Each is a name from that file, or a number. Throws InputError.
ChannelSet chosen_channels(const std::vector<std::string>& wanted,
                           const std::filesystem::path& terminal_file);

class ChannelSockets {
 public:
  /// `line` is channel 0's. It always joins the group of shared keys. Throws InputError.
  ChannelSockets(os::ListenSettings line, std::uint32_t step, ChannelSet channels);

  /// Throws InputError.
  void join(ChannelIndex channel);
  void wait(Duration timeout) const { os::wait_for_any(descriptors_, timeout); }
  /// A further channel's group gives that channel alone, since the group may be another feed's.
  void drain(const os::UdpReceiver::Handler& handler);

  os::LineReceiver& first() { return receivers_.begin()->second; }
  [[nodiscard]] os::SocketCounters counters() const;

 private:
  os::ListenSettings line_;
  std::uint32_t step_;
  std::map<ChannelIndex, os::LineReceiver> receivers_;  ///< On unicast, channel 0's carries them all.
  std::vector<int> descriptors_;
};

}  // namespace kestrel::cli
