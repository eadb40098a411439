// The default source of packets: the sockets of each channel on each line.
#pragma once

#include <atomic>
#include <map>

#include "base/config/terminal_config.h"
#include "base/os/forks.h"
#include "base/os/line_receiver.h"
#include "kestrel/packet_source.h"
#include "terminal/runtime/line_aligner.h"
#include "terminal/runtime/line_comparison.h"
#include "terminal/runtime/silence_warnings.h"

namespace kestrel::runtime {

/// On multicast each channel has sockets of its own, so that a burst in one cannot fill the others' buffers.
class SocketSource final : public PacketSource {
 public:
  /// It joins the `wanted` channels, and any that are added to them later. It keeps `silence` up to date.
  /// Both must outlive it. Throws InputError if a channel has no line that can be joined.
  SocketSource(std::vector<config::TerminalLine> lines, const std::atomic<ChannelSet>& wanted,
               SilenceWarnings& silence);

  /// Also joins each multicast line's group of shared keys. Throws InputError.
  void join_keys();

  void drain(const PacketSink& sink) override { drain_each(&os::LineReceiver::drain, sink); }
  void drain_until(const PacketSink& sink, const std::function<bool()>& stop) override;
  void drain_reports(const PacketSink& sink) override;
  [[nodiscard]] std::uint64_t overflows() const override;
  [[nodiscard]] std::size_t capacity() const override { return joins_.front().sockets.capacity(); }
  [[nodiscard]] std::vector<int> report_descriptors() const override;
  [[nodiscard]] std::optional<std::string> buffer_warning() const {
    return joins_.front().sockets.buffer_warning();
  }

 private:
  /// One channel of a multicast line, or all of a unicast one.
  struct Join {
    os::LineReceiver sockets;
    std::uint8_t line = 0;
    bool may_be_silent = false;
  };

  /// A join that has yet to succeed.
  struct Wanted {
    os::ListenSettings settings;
    std::uint8_t line = 0;
    bool may_be_silent = false;
    std::string obstacle;
  };

  /// A channel that two lines carry.
  struct Pair {
    std::array<std::uint8_t, 2> lines{};
    LineAligner aligner;
    LineComparison comparison;

    /// Gives the aligner's packets their lines' own numbers again.
    [[nodiscard]] PacketSink before(const PacketSink& sink) const {
      return [this, &sink](const Packet& packet) {
        sink({packet.bytes, packet.arrival, lines[packet.line]});
      };
    }
  };

  /// Gives whether it has joined, and otherwise notes the obstacle. Throws os::PortTaken.
  bool try_join(Wanted& wanted);
  void join_or_wait(Wanted wanted);
  void join_missing_lines();
  void require_a_line(const std::vector<std::uint8_t>& carriers) const;
  [[nodiscard]] std::vector<std::string> line_warnings() const;
  void join(ChannelIndex channel);
  void join_added_channels();
  void take(const Packet& packet, const PacketSink& sink);
  void drain_each(const std::function<void(os::LineReceiver&, const os::UdpReceiver::Handler&)>& how,
                  const PacketSink& sink);

  std::vector<config::TerminalLine> lines_;
  const std::atomic<ChannelSet>& wanted_;
  ChannelSet joined_;
  std::vector<Join> joins_;
  std::vector<Wanted> missing_;
  Instant next_try_;
  std::vector<os::KeptFromChildren> kept_;
  std::vector<std::string> failed_joins_;
  std::map<ChannelIndex, Pair> pairs_;
  SilenceWarnings& silence_;
};

}  // namespace kestrel::runtime
