#include "terminal/runtime/socket_source.h"

#include <fmt/format.h>

#include "base/config/listen_settings.h"
#include "base/os/clock.h"
#include "base/record/keys_channel.h"
#include "format/wire/packet.h"
#include "terminal/runtime/translate.h"

namespace kestrel::runtime {

SocketSource::SocketSource(std::vector<config::TerminalLine> lines, const std::atomic<ChannelSet>& wanted,
                           SilenceWarnings& silence)
    : lines_(std::move(lines)), wanted_(wanted), silence_(silence) {
  for (const ChannelIndex channel : wanted_.load()) join(channel);
}

bool SocketSource::try_join(Wanted& wanted) try {
  Join join{{wanted.settings, wire::is_for_second_port}, wanted.line, wanted.may_be_silent};
  for (const int socket : join.sockets.descriptors()) kept_.push_back(os::keep_from_children(socket));
  joins_.push_back(std::move(join));
  return true;
} catch (const os::PortTaken&) {
  throw;
} catch (const InputError& error) {
  wanted.obstacle = error.what();
  return false;
}

void SocketSource::join_or_wait(Wanted wanted) {
  if (!try_join(wanted)) missing_.push_back(std::move(wanted));
}

void SocketSource::require_a_line(const std::vector<std::uint8_t>& carriers) const {
  const auto is_missing = [&](std::uint8_t line) {
    return std::ranges::count(missing_, line, &Wanted::line) > 0;
  };
  if (carriers.empty() || !std::ranges::all_of(carriers, is_missing)) return;
  throw InputError(std::ranges::find(missing_, carriers.front(), &Wanted::line)->obstacle);
}

void SocketSource::join(ChannelIndex channel) {
  joined_.add(channel);
  std::vector<std::uint8_t> carriers;
  for (std::size_t number = 0; number < lines_.size(); ++number) {
    const config::TerminalLine& line = lines_[number];
    if (!line.channels.has(channel)) continue;
    carriers.push_back(static_cast<std::uint8_t>(number));
    const bool is_known = std::ranges::count(joins_, number, &Join::line) > 0 ||
                          std::ranges::count(missing_, number, &Wanted::line) > 0;
    if (!config::is_multicast(line.address.host) && is_known) continue;
    join_or_wait({config::listen_settings(config::channel_line(line, channel)), carriers.back()});
  }
  if (carriers.size() == 2) pairs_[channel].lines = {carriers[0], carriers[1]};
  require_a_line(carriers);
}

void SocketSource::join_keys() {
  for (std::size_t number = 0; number < lines_.size(); ++number) {
    if (!config::is_multicast(lines_[number].address.host)) continue;
    const config::Line keys = config::channel_line(lines_[number], kKeysChannel);
    join_or_wait({config::listen_settings(keys), static_cast<std::uint8_t>(number), true});
  }
}

void SocketSource::join_missing_lines() {
  if (missing_.empty() || os::local_now() < next_try_) return;
  next_try_ = os::local_now() + std::chrono::seconds(1);
  for (Wanted& wanted : std::exchange(missing_, {})) {
    try {
      join_or_wait(wanted);
    } catch (const std::runtime_error& error) {
      wanted.obstacle = error.what();
      missing_.push_back(std::move(wanted));
    }
  }
}

std::vector<std::string> SocketSource::line_warnings() const {
  std::vector<std::string> warnings = failed_joins_;
  const auto add = [&](std::string warning) {
    if (std::ranges::count(warnings, warning) == 0) warnings.push_back(std::move(warning));
  };
  for (const Wanted& wanted : missing_)
    add(fmt::format("waiting to listen to line {}: {}", wanted.line + 1, wanted.obstacle));
  for (const Join& join : joins_) {
    if (const auto warning = join.sockets.silence_warning(); warning && !join.may_be_silent) add(*warning);
  }
  for (const auto& [channel, pair] : pairs_) {
    for (std::size_t side = 0; side < pair.lines.size(); ++side) {
      const bool reports = pair.comparison.lacks(side, true);
      const bool pages = pair.comparison.lacks(side, false);
      if (!reports && !pages) continue;
      const char* part = reports ? "reports" : "pages";
      add(fmt::format("line {} brings no {} on {}, so it cannot cover a fade of the other line",
                      pair.lines[side] + 1, reports && pages ? "air" : part,
                      config::channel_line(lines_[pair.lines[side]], channel).address.to_string()));
    }
  }
  return warnings;
}

void SocketSource::join_added_channels() {
  for (const ChannelIndex channel : wanted_.load() - joined_) {
    try {
      join(channel);
    } catch (const std::runtime_error& error) {
      // The other channels go on.
      failed_joins_.push_back(
          fmt::format("the feed's new channel {} could not be joined, so mend this and restart: {}", channel,
                      error.what()));
    }
  }
}

void SocketSource::drain_until(const PacketSink& sink, const std::function<bool()>& stop) {
  // One line must not run ahead of another that would fill its holes.
  if (!pairs_.empty()) return drain(sink);
  drain_each([&](os::LineReceiver& line, const auto& handler) { line.drain_until(handler, stop); }, sink);
}

void SocketSource::drain_reports(const PacketSink& sink) {
  bool brought_pages = false;
  drain_each(&os::LineReceiver::drain_reports, [&](const Packet& packet) {
    brought_pages = brought_pages || !wire::is_report_packet(packet.bytes);
    sink(packet);
  });
  // A line that has them on one port must not run ahead either.
  if (brought_pages && !pairs_.empty()) drain(sink);
}

void SocketSource::take(const Packet& packet, const PacketSink& sink) {
  const auto found = pairs_.find(wire::channel_of(packet.bytes).value_or(kMaxChannels));
  if (found == pairs_.end()) return sink(packet);
  Pair& pair = found->second;
  const std::uint8_t side = packet.line == pair.lines[0] ? 0 : 1;
  pair.comparison.hear(side, wire::is_report_packet(packet.bytes), packet.arrival.time_since_epoch());
  pair.aligner.take({packet.bytes, packet.arrival, side}, pair.before(sink));
}

void SocketSource::drain_each(
    const std::function<void(os::LineReceiver&, const os::UdpReceiver::Handler&)>& how,
    const PacketSink& sink) {
  join_added_channels();
  join_missing_lines();
  for (Join& join : joins_) {
    how(join.sockets, [&](ByteView datagram, Instant arrival) {
      take({datagram, to_boot_time(arrival), join.line}, sink);
    });
  }
  for (auto& [channel, pair] : pairs_) pair.aligner.release(pair.before(sink));
  silence_.set(line_warnings());
}

std::vector<int> SocketSource::report_descriptors() const {
  std::vector<int> descriptors;
  for (const Join& join : joins_) {
    if (const std::optional<int> descriptor = join.sockets.report_descriptor())
      descriptors.push_back(*descriptor);
  }
  return descriptors;
}

std::uint64_t SocketSource::overflows() const {
  std::uint64_t drops = 0;
  for (const Join& join : joins_) drops += join.sockets.counters().kernel_drops;
  return drops;
}

}  // namespace kestrel::runtime
