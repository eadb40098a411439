// One Monitor for each of the feed's channels. It owns no socket, thread or clock.
#pragma once

#include "base/record/for_each.h"
#include "server/uplink/monitor.h"
#include "server/uplink/monitor_cipher.h"

namespace kestrel::uplink {

/// Safe to call from any thread. The calls that a Monitor has too go to every one.
class Monitors {
 public:
  struct Listeners {
    std::function<void()> on_heard;  ///< With several channels, it is called once for all at advance().
    std::function<void(const wire::Block&)> on_block;
  };

  Monitors(const settings::ServerConfig& config, HighestAir& highest, const Listeners& listeners,
           ForEach for_each = nullptr);

  /// Packets of any others are dropped.
  [[nodiscard]] ChannelSet channels() const { return channels_; }
  void set_channels(ChannelSet channels) { channels_ = channels; }
  /// These three are as MonitorCipher's.
  void follow_seats(const seats::SeatState& state) { cipher_.follow(state); }
  [[nodiscard]] std::map<cipher::Name, std::uint64_t> heard_keys() const { return cipher_.heard_keys(); }
  [[nodiscard]] bool lacks_seals(Instant now) const { return cipher_.lacks_seals(now); }

  /// These two are for one thread alone. If many datagrams of several channels come at once, the later ones
  /// wait for advance(), which shares them among threads.
  void receive(ByteView datagram, Instant arrival);
  void advance(Instant now);

  void vouch(bool allowed);
  void listen_for(Lineage lineage);
  void sending_in(Epoch epoch);
  void logged(Version version, FeedTime stamp);
  void merge(Lineage lineage, const sequencer::Watermarks& watermarks);

  struct View {
    Lineage lineage = 0;
    sequencer::Watermarks watermarks;
    ByChannel<Version> newest_heard{};
    bool has_listened = false;
    Version heard_on_all = 0;
  };
  [[nodiscard]] View view() const;
  [[nodiscard]] std::vector<repair::HeardRows> heard_rows() const;
  [[nodiscard]] wire::ReceiverCounters counters(ChannelIndex channel) const {
    return monitors_[channel].view().counters;
  }

 private:
  std::function<void()> on_heard_;
  ForEach for_each_;
  MonitorCipher cipher_;
  std::size_t received_ = 0;  ///< Since advance().
  ByChannel<std::vector<std::pair<Bytes, Instant>>> held_;
  std::atomic<bool> has_listened_ = false;
  std::atomic<bool> heard_more_ = false;
  std::atomic<ChannelSet> channels_ = ChannelSet::only(kRestChannel);
  mutable std::mutex lineage_mutex_;  ///< Keeps a view from mixing two lineages.
  std::deque<Monitor> monitors_;      ///< For every channel that the feed may gain, too.
};

}  // namespace kestrel::uplink
