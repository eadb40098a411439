// What one server says of its own uplink, and what its monitor hears from the others.
#pragma once

#include <optional>
#include <vector>

#include "base/record/bytes.h"

namespace kestrel::failover {

/// Shares of packets are in thousandths.
using Permille = std::uint16_t;
inline constexpr Permille kAllLost = 1000;
/// Below this loss, no other uplink is looked for.
inline constexpr Permille kNotableLoss = 100;

struct HeardUplink {
  std::uint32_t id = 0;
  Permille loss = 0;    ///< Of its recent probes.
  Duration run{};       ///< For how long its probes have now come without a break.
  Duration alone{};     ///< The part of that run since the last packet of the air.
  bool better = false;  ///< It would have delivered clearly more than the broadcaster's has.
  Duration silence{};   ///< Since the last probe of that run.

  bool operator==(const HeardUplink&) const = default;
};

struct Survey {
  std::uint32_t id = 0;
  bool has_uplink = true;
  bool may_probe = true;
  bool asks = false;   ///< As the broadcaster, it wants quick probes.
  bool asked = false;  ///< It knows that the broadcaster does.

  std::optional<Permille> air_loss;  ///< Lately, if any has come.
  Duration silence{};                ///< Since the last packet of the air.
  bool complete = false;             ///< It has listened for long enough to have heard every working uplink.
  std::vector<HeardUplink> uplinks;

  [[nodiscard]] const HeardUplink* find(std::uint32_t uplink) const;
  bool operator==(const Survey&) const = default;
};

inline constexpr std::size_t kMostSurveyedUplinks = 16;

void write_survey(Writer& out, const Survey& survey);
Survey read_survey(Reader& in);

}  // namespace kestrel::failover
