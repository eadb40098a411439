// Judges one destination of the air by what the kernel says of the packets for it. It owns no socket or
// clock.
#pragma once

#include <optional>

#include "base/record/basics.h"
#include "server/failover/probation.h"

namespace kestrel::uplink {

class DestinationHealth {
 public:
  /// How the kernel tells of a failure, which decides how long the news is current.
  enum class Error : std::uint8_t {
    kRefused,     ///< A send fails at once, as with no route. The next send tells again.
    kBounced,     ///< A host or router replies with ICMP, which Linux does once a second.
    kUnresolved,  ///< ARP gives up, which takes it 3 s each time.
  };

  /// `rivals` is how many errors about other destinations may come before the next about this one.
  void failed(Error error, Instant now, std::int64_t rivals = 0);
  /// The kernel has taken packets, which may yet bounce.
  void accepted();
  /// Probes begin while errors about another destination use up the host's allowance, so one may be late.
  void await_turn(Instant now);
  /// An earlier probe has left this machine.
  void probe_left(Instant now);
  /// Call whenever the real air is sent, after failed() or accepted(). The counts are of datagrams.
  void carried_air(std::uint64_t taken, std::uint64_t refused, Instant now);

  /// The latest packets are known or likely to be lost.
  [[nodiscard]] bool loses(Instant now) const { return last_error_ && now - *last_error_ <= current_for_; }
  /// That has lasted, or the kernel keeps refusing too much of the air.
  [[nodiscard]] bool failing(Instant now) const { return has_lasted(now) || now < choked_until_; }
  /// An ICMP error is current, however briefly.
  [[nodiscard]] bool bounces(Instant now) const { return loses(now) && error_ != Error::kRefused; }
  [[nodiscard]] bool seems_down(Instant now) const { return failing(now) || bounces(now); }
  /// Probes pass, and have for so long that a failure which all servers shared has ended for all of them.
  [[nodiscard]] bool proven(Instant now) const;

 private:
  struct Tally {
    Instant began;
    std::uint64_t taken = 0;
    std::uint64_t refused = 0;
  };

  [[nodiscard]] bool has_lasted(Instant now) const { return loses(now) && lasting_; }
  void tally(std::uint64_t taken, std::uint64_t refused, Instant now);

  Error error_ = Error::kRefused;
  Instant first_error_;
  std::optional<Instant> last_error_;
  Duration current_for_{};
  bool lasting_ = false;
  Instant doubted_until_;
  Tally tally_;
  Instant choked_until_;
  std::optional<Instant> probe_passed_;
  /// Probes may pass where the air does not. So the air that follows them is on trial.
  std::optional<Instant> trial_began_;
  failover::Probation probation_;
};

/// A standby tries a destination this often, while it or the broadcaster fails there.
inline constexpr Duration kProbeInterval = std::chrono::milliseconds(100);

}  // namespace kestrel::uplink
