#include "tools/cli/channel_sockets.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>

#include "base/config/settings_table.h"
#include "base/os/channel_group.h"
#include "base/record/keys_channel.h"
#include "base/record/text.h"
#include "format/wire/packet.h"

namespace kestrel::cli {

std::vector<std::string> channel_names_in(const std::filesystem::path& terminal_file) {
  if (terminal_file.empty()) return {};
  return config::SettingsTable::load(terminal_file).texts("feed_channels");
}

ChannelSet chosen_channels(const std::vector<std::string>& wanted,
                           const std::filesystem::path& terminal_file) {
  const std::vector<std::string> names = channel_names_in(terminal_file);
  ChannelSet chosen;
  for (const std::string& text : wanted) {
    std::size_t number = kMaxChannels;
    if (const auto named = std::ranges::find(names, text); named != names.end()) {
      number = named - names.begin();
    } else if (text.find_first_not_of("0123456789") == std::string::npos) {
      std::from_chars(text.data(), text.data() + text.size(), number);
    }
    if (number >= kMaxChannels) {
      throw InputError(fmt::format(
          "--channels: wanted a number below {} or a name from the --config file's feed_channels, found {}",
          kMaxChannels, in_quotes(text)));
    }
    chosen.add(static_cast<ChannelIndex>(number));
  }
  return chosen;
}

ChannelSockets::ChannelSockets(os::ListenSettings line, std::uint32_t step, ChannelSet channels)
    : line_(std::move(line)), step_(step) {
  for (const ChannelIndex channel : channels) join(channel);
  join(kKeysChannel);
  if (const auto& warning = first().buffer_warning()) spdlog::warn("{}", *warning);
}

void ChannelSockets::join(ChannelIndex channel) {
  if (!line_.address.is_multicast()) channel = kRestChannel;
  if (receivers_.contains(channel)) return;
  os::ListenSettings own = line_;
  own.address = os::channel_group(line_.address, channel, step_);
  const os::LineReceiver& receiver =
      receivers_.try_emplace(channel, own, wire::is_for_second_port).first->second;
  std::ranges::copy(receiver.descriptors(), std::back_inserter(descriptors_));
}

void ChannelSockets::drain(const os::UdpReceiver::Handler& handler) {
  for (auto& joined : receivers_) {
    joined.second.drain([&, channel = joined.first](ByteView datagram, Instant arrival) {
      if (wire::channel_of(datagram) == channel || channel == kRestChannel) handler(datagram, arrival);
    });
  }
}

os::SocketCounters ChannelSockets::counters() const {
  os::SocketCounters all;
  for (const auto& [channel, receiver] : receivers_) {
    const os::SocketCounters own = receiver.counters();
    all = {all.datagrams + own.datagrams, all.kernel_drops + own.kernel_drops, all.untimed + own.untimed};
  }
  return all;
}

}  // namespace kestrel::cli
