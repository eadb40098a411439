// Decides when this server sends a probe through its uplink. It owns no socket or clock.
#pragma once

#include "format/wire/probe.h"

namespace kestrel::uplink {

/// The time between one server's probes.
struct ProbePace {
  explicit ProbePace(std::uint64_t rate_bits_per_second);

  Duration quick;  ///< While the broadcaster asks for them.
  Duration idle;
};

class Prober {
 public:
  /// Unless it `rests`, it keeps the quick pace for as long as it is asked.
  explicit Prober(std::uint32_t uplink, bool rests = true) : uplink_(uplink), rests_(rests) {}

  /// Call by next(), and when `asked` may have changed.
  std::optional<wire::Probe> take(ProbePace pace, bool asked, Instant now);
  [[nodiscard]] Instant next() const { return next_; }

 private:
  std::uint32_t uplink_;
  bool rests_;
  std::uint16_t number_ = 0;
  std::optional<Instant> last_;
  std::optional<Instant> asked_since_;
  Instant next_;
};

}  // namespace kestrel::uplink
