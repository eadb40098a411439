// Works out how long a read would wait, from the blocks that a terminal completed and the gaps that it had.
#pragma once

#include "lab/crowd/hearing.h"

namespace kestrel::lab::crowd {

/// The pages that some keys need.
class Needs {
 public:
  /// `air` must outlive it. Without `whole`, only the keys and the first group are needed.
  Needs(const AirMap& air, const std::vector<std::string>& keys, bool whole);

  /// kNever if the recording ends first. The model assumes that a terminal holds exactly the pages that
  /// the beacon tells it to keep, and that it gets no help from the hot disk.
  [[nodiscard]] Duration wait(const Hearing& hearing, Duration asked) const;
  /// Adds the gaps and outages of a standing portfolio, which is in hand until a gap is abandoned.
  void add_gaps(const Hearing& hearing, Account& account) const;

 private:
  /// Counts the skips up to the time `by`.
  [[nodiscard]] Duration all_in_hand(const Hearing& hearing, Duration asked, Duration by) const;
  [[nodiscard]] Duration first_chance(std::span<const AirMap::Chance> chances, const Hearing& hearing,
                                      Duration since, Version least, std::optional<Version> held) const;

  const AirMap& air_;
  std::vector<PageNumber> pages_;  ///< Ascending.
  GroupIndex groups_;
  Section section_;  ///< The last that it needs.
};

}  // namespace kestrel::lab::crowd
