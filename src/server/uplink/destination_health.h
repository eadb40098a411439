// Judges one destination of the air by its answers, its witnesses and what the kernel says of the packets for
// it. It owns no socket or clock.
#pragma once

#include <optional>

#include "base/record/basics.h"
#include "server/failover/probation.h"
#include "server/uplink/relay_answers.h"
#include "server/uplink/witness_doubt.h"

namespace kestrel::uplink {

class DestinationHealth {
 public:
  /// How the kernel tells of a failure, which decides how long the news is current.
  enum class Error : std::uint8_t {
    kRefused,      ///< A send fails at once, as with no route. The next send tells again.
    kBounced,      ///< Its host replies with ICMP, which Linux does once a second.
    kUnreachable,  ///< A router refuses, or ARP gives up, which takes it 3 s each time.
  };

  DestinationHealth() = default;
  /// One that `needs_evidence` carries only what its answers or its witnesses vouch for. Any that has
  /// witnesses carries nothing while none of them reads.
  DestinationHealth(bool needs_evidence, std::optional<WitnessDoubt> witnesses,
                    ChannelSet declared = ChannelSet::every())
      : needs_evidence_(needs_evidence),
        answers_(needs_evidence && !witnesses, declared),
        witnesses_(std::move(witnesses)) {}

  /// `rivals` is how many errors about other destinations may come before the next about this one.
  void failed(Error error, Instant now, std::int64_t rivals = 0);
  /// Sends nothing for a while, so that a router may refuse another destination aloud.
  void rest(Instant now);
  /// Its name has led to another address, to which the errors so far do not apply.
  void moved();
  /// The kernel has taken packets, which may yet bounce.
  void accepted();
  /// Probes begin while errors about another destination use up the host's allowance, so one may be late.
  void await_turn(Instant now);
  /// Probes begin where only a router's ARP may be able to tell that they fail.
  void await_routers(Instant now);
  /// Call every kProbeInterval, with what all the servers say together.
  void review(const failover::Reach& all, Instant now);
  void sent_bytes(std::uint64_t bytes) { air_taken_ += bytes; }
  void compare_with_others(bool lossy, bool repeating) { answers_.compare_with_others(lossy, repeating); }
  void remember(wire::FurtherRelays known) { answers_.remember(known); }
  /// An answer outdates every ICMP error.
  void answered(const wire::RelayAnswer& answer, Instant now, std::uint64_t named_bytes = 0,
                bool keeps_losing = false);
  /// An earlier probe has left this machine.
  void probe_left(Instant now);
  /// Call whenever the real air is sent, after failed() or accepted(). The counts are of datagrams.
  void carried_air(std::uint64_t taken, std::uint64_t refused, Instant now);

  /// What its answers and its witnesses allow that it carries.
  [[nodiscard]] ChannelSet channels() const { return answers_.channels() & witnessed_channels(); }
  [[nodiscard]] bool is_witnessed() const { return witnesses_ && witnesses_->doubted().empty(); }
  [[nodiscard]] std::optional<Version> version_witnessed(Lineage lineage, ChannelIndex channel) const {
    return witnesses_ ? witnesses_->version_read(lineage, channel) : std::nullopt;
  }
  /// No other server would do better on these, so they are no failure of this one's.
  [[nodiscard]] ChannelSet incomplete() const { return witnesses_ ? witnesses_->incomplete() : ChannelSet(); }
  /// Nothing but an error can tell that it fails.
  [[nodiscard]] bool is_unwatched() const { return !answers_.expected() && !witnesses_; }
  /// The latest packets are known or likely to be lost.
  [[nodiscard]] bool loses(Instant now) const {
    return has_error(now) || goes_unanswered(now) || channels().empty() || awaits_count(now);
  }
  /// That has lasted, or the kernel keeps refusing too much of the air.
  [[nodiscard]] bool failing(Instant now) const {
    return has_lasted(now) || now < choked_until_ || goes_unanswered(now) || goes_unwitnessed(now);
  }
  /// An ICMP error is current, however briefly.
  [[nodiscard]] bool bounces(Instant now) const { return has_error(now) && error_ != Error::kRefused; }
  [[nodiscard]] bool seems_down(Instant now) const {
    return failing(now) || bounces(now) || awaits_count(now);
  }
  /// Probes pass, and have for so long that a failure which all servers shared has ended for all of them.
  [[nodiscard]] bool proven(Instant now) const;
  /// Nothing is to be sent. A router repeats a refusal only after a pause in what it refuses.
  [[nodiscard]] bool rests(Instant now) const { return now < rests_until_; }
  [[nodiscard]] bool has_error(Instant now) const {
    return last_error_ && now - *last_error_ <= current_for_;
  }
  /// They would have said so by now, if they heard this server's air.
  [[nodiscard]] bool goes_unwitnessed(Instant now) const;
  [[nodiscard]] const RelayAnswers& answers() const { return answers_; }

 private:
  struct Tally {
    Instant began;
    std::uint64_t taken = 0;
    std::uint64_t refused = 0;
  };

  [[nodiscard]] bool has_lasted(Instant now) const { return has_error(now) && lasting_; }
  [[nodiscard]] bool goes_unanswered(Instant now) const {
    return answers_.silent() || answers_.lossy(now) || answers_.channels().empty();
  }
  [[nodiscard]] ChannelSet witnessed_channels() const;
  /// This server has the air, and a suspect relay has yet to say how much of it came.
  [[nodiscard]] bool awaits_count(Instant now) const;
  void tally(std::uint64_t taken, std::uint64_t refused, Instant now);

  bool needs_evidence_ = false;
  RelayAnswers answers_;
  std::optional<WitnessDoubt> witnesses_;
  std::uint64_t air_taken_ = 0;
  Instant first_air_;  ///< Since the last pause.
  Instant last_air_;
  std::optional<Instant> unwitnessed_since_;
  Error error_ = Error::kRefused;
  Instant first_error_;
  std::optional<Instant> last_error_;
  Duration current_for_{};
  bool lasting_ = false;
  Instant doubted_until_;
  Instant rests_until_;
  Tally tally_;
  Instant choked_until_;
  std::optional<Instant> probe_passed_;
  /// Probes may pass where the air does not. So the air that follows them is on trial.
  std::optional<Instant> trial_began_;
  failover::Probation probation_;
};

/// A shorter run of errors is only loss.
inline constexpr Duration kLastingFailure = std::chrono::milliseconds(250);
/// Destinations are reviewed this often. A standby then tries those that answer, and those at which it or
/// the broadcaster fails.
inline constexpr Duration kProbeInterval = std::chrono::milliseconds(100);

}  // namespace kestrel::uplink
