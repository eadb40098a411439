// What a relay has been sent, and has yet to say that it has repeated.
#pragma once

#include <algorithm>
#include <list>
#include <memory>

#include "base/record/by_channel.h"
#include "format/wire/relay_answer.h"
#include "server/uplink/relayed_keys.h"

namespace kestrel::uplink {

class UnrepeatedAir {
 public:
  struct Sent {
    std::uint32_t name = 0;
    std::size_t size = 0;  ///< That the relay should count.
    Instant time;
    /// Null unless its answer is wanted. Several relays may share one, and the first that repeats it empties
    /// it.
    std::shared_ptr<Bytes> datagram;
    ChannelIndex channel = kRestChannel;  ///< Or kKeysChannel.
    wire::Vital kind = wire::kNotVital;   ///< As the relay should count it.
    std::optional<std::uint16_t> key;     ///< The end of its name, if it is enciphered.
  };

  /// Terminals can be relied on to mend `most_loss`, which is a share of the bytes. A relay does not know the
  /// feed's. It bears half, and passes any lesser loss on in its own count.
  void bear(double most_loss) { most_loss_ = most_loss; }
  /// As RelayedKeys::set_turn.
  void set_turn_of_keys(Duration turn) { keys_.set_turn(turn); }
  /// It has lost another server's air, so one outage is enough to show that it keeps fading.
  void expect_fades() { faded_ = std::max(faded_, most_loss_); }

  void sent(Sent datagram);
  /// Gives what the answer vouches for. It drops an outage, and whatever is lost while too much is. It
  /// holds back a channel while that is in doubt.
  std::vector<Bytes> answered(const wire::RelayAnswer& answer);

  [[nodiscard]] bool awaits_answer(Instant now) const;
  /// The air is being sent, and lately little or none of it has been vouched for.
  [[nodiscard]] bool is_held_up(Instant now) const;
  /// It has lost over `most_loss` for longer than one outage could explain.
  [[nodiscard]] bool keeps_losing() const;
  /// Its outages have lately taken over that share of the time, which one alone cannot.
  [[nodiscard]] bool keeps_fading() const { return faded_ > most_loss_; }
  /// The share that it has lately lost of what it vouched for.
  [[nodiscard]] double ordinary_loss() const { return std::max(vouched_.share(), 0.0); }
  /// It vouches for a channel's air that was sent after the first of these times, and up to the second.
  [[nodiscard]] Instant lost_until(ChannelIndex channel) const {
    return std::max(lost_until_, channels_[channel].lost_until());
  }
  [[nodiscard]] Instant vouched_until(ChannelIndex channel) const {
    const DoubtedAir& own = channels_[channel];
    return own.awaits_repair() ? Instant()
                               : std::min({vouched_until_, own.sure_until(), keys_.readable_until()});
  }
  /// When the last datagram of an outage of all channels was sent.
  [[nodiscard]] Instant lost_until() const { return lost_until_; }
  [[nodiscard]] bool drops(ChannelIndex channel) const { return channels_[channel].is_dropped(); }
  [[nodiscard]] const RelayedKeys& keys() const { return keys_; }
  /// When the oldest was sent that it should count, and that it has neither vouched for nor lost.
  [[nodiscard]] Instant unanswered_since() const;

 private:
  /// In bytes, which fade with age.
  struct Loss {
    double sent = 0;
    double lost = 0;

    void add(const Loss& more, double aging);
    [[nodiscard]] double share() const { return sent > 0 ? lost / sent : 0; }
  };

  bool is_lost(const std::list<Sent>& stretch, std::uint64_t repeated);
  void weigh_sizes(const std::list<Sent>& stretch, std::uint64_t repeated, DoubtedAir::Answered& link) const;
  std::vector<Bytes> sort_out(const std::list<Sent>& stretch, const wire::RelayAnswer& before,
                              const DoubtedAir::Answered& link);
  void note_fade(Duration length, Duration since);

  double most_loss_ = 0.5;
  std::list<Sent> sent_;
  wire::RelayAnswer answer_;  ///< The last that was taken.
  ByChannel<DoubtedAir> channels_;
  RelayedKeys keys_;
  Loss recent_;
  Loss vouched_;
  double losing_for_ = 0;  ///< In the spans over which those fade.
  double faded_ = 0;
  Instant judged_until_;
  Instant vouched_until_;
  Instant lost_until_;
  Instant last_sent_;
  std::size_t full_size_ = 0;  ///< The largest that has lately been sent.
  Instant last_full_;
  std::optional<Instant> unvouched_since_;
};

}  // namespace kestrel::uplink
