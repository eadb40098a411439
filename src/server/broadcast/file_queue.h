// The packets of files that wait for their share of the air. It keeps only a moment's worth, and neither
// reads nor signs them.
#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <random>

#include "base/record/by_channel.h"
#include "base/record/bytes.h"
#include "format/files/manifest.h"

namespace kestrel::broadcast {

/// What `kestrel files send` hands the broadcaster.
struct FileOffer {
  double share = 0;            ///< Of the link.
  ChannelSet channels;         ///< Each body airs on one of them.
  bool allows_future = false;  ///< A release may have been signed at a time that is still to come.
  std::vector<Bytes> bodies;

  /// Throws InputError for a manifest that was signed after `now`. Sites order a name's files by that time.
  void check_signings(const files::Trust& trust, FeedTime now) const;
  [[nodiscard]] Bytes encode() const;
  /// Throws InputError.
  static FileOffer decode(ByteView bytes);
};

/// Safe to call from any thread. Each packet takes the time that its own share allows, one after another, so
/// all senders together take no more than the largest share.
class FileQueue {
 public:
  struct Link {
    double rate = 0;            ///< In bytes a second.
    ByChannel<double> rates{};  ///< The cap or the link's rate, or zero for no channel.
    ByChannel<std::size_t> packet_bytes{};

    bool operator==(const Link&) const = default;
  };
  /// A change drops what is waiting.
  void set_link(const Link& link);

  /// Gives how many of the first bodies it has taken. Throws InputError for what the link cannot carry.
  std::size_t offer(FileOffer offer);
  /// Says whether so many bytes may air on that channel now, and if so counts them.
  using Admit = std::function<bool(ChannelIndex, std::size_t air_bytes)>;
  /// Adds the packets that are due, under that sender's tag.
  void take(Instant now, std::uint8_t sender, const Admit& admit, std::vector<Bytes>& datagrams);

 private:
  struct Waiting {
    Bytes body;
    ChannelIndex channel = 0;
    Duration time{};
  };

  std::mutex mutex_;
  Link link_;
  std::deque<Waiting> waiting_;
  Duration waiting_time_{};
  Instant due_;
  ByChannel<std::uint32_t> numbers_{};
  /// By turns, one channel could get the same blocks in every round.
  std::minstd_rand dealer_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): it need not be unpredictable
};

}  // namespace kestrel::broadcast
