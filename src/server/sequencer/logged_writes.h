// The writes that a server has seen in the log, for when it takes over.
#pragma once

#include <absl/container/btree_map.h>

#include <array>

#include "server/sequencer/entry.h"

namespace kestrel::sequencer {

/// A write was sent before this server applied it, and that is all that is known of its time.
class LoggedWrites {
 public:
  /// It remembers about so many footprints, and at most about twice as many.
  static constexpr std::size_t kFootprints = 32'768;

  void applied(const Entry& entry, Instant now);
  /// The state has come to this version. If it did not come by applied(), anything may have been written.
  void reached(Lineage lineage, Version version, Instant now);
  /// Whether another connection of its publisher may have sent a write to one of the same fields after
  /// `since`.
  [[nodiscard]] bool written_after(const Submission& submission, Instant since) const;

 private:
  struct Applied {
    std::uint64_t connection = 0;  ///< That of the latest.
    Instant latest = Instant::min();
    Instant by_another = Instant::min();
  };
  struct Generation {
    absl::btree_map<Footprint, Applied> applied_at;  ///< The keys have no connection.
    Instant latest = Instant::min();
  };

  [[nodiscard]] bool written_after(Footprint footprint, std::uint64_t own, Instant since) const;

  std::array<Generation, 2> generations_;  ///< The newer comes first.
  std::optional<std::pair<Lineage, Version>> position_;
  Instant unknown_until_ = Instant::max();
};

}  // namespace kestrel::sequencer
