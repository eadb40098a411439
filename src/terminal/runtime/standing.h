// The one rule for whether an answer may leave. Apply it after the last step that can wait or take long.
#pragma once

#include "kestrel/terminal.h"
#include "terminal/types/terminal_types.h"

namespace kestrel {
namespace runtime {

/// How the channels that an answer read now stand at its terminal.
struct Standing {
  std::optional<Progress> hindrance;
  bool had_gap = false;  ///< Since the values were taken. A new lineage counts as one.
  Duration oldest_allowed{};
  Instant now;
};

}  // namespace runtime

class Basis::Issuer {
 public:
  virtual ~Issuer() = default;
  [[nodiscard]] virtual runtime::Standing standing(const Stamp& stamp) const = 0;
};

namespace runtime {

/// Why an answer may not leave, if so.
std::optional<Progress> lapse_of(const Stamp& stamp, const Standing& standing);
/// The same at this moment, by the word of the terminal that gave it.
std::optional<Progress> lapse_of(const Stamp& stamp);

/// Whether one of the channels of a Basis is stale.
bool is_any_stale(const TerminalStatus& status, std::uint16_t channels);

/// For a call that makes its result afresh for as long as that has lapsed by the time it is ready.
class LastCheck {
 public:
  /// `wait` outlives it.
  explicit LastCheck(const Wait& wait) : wait_(wait) {}

  /// Past the deadline it allows one more try, and then throws Unavailable.
  bool passes(const Stamp& stamp) { return passes(lapse_of(stamp)); }
  bool passes(const std::optional<Progress>& lapse);

 private:
  const Wait& wait_;
  bool was_late_ = false;
};

}  // namespace runtime
}  // namespace kestrel
