// Whether a file's quantities allow for a corporate action. Only its owner can say how old they are.
#pragma once

#include "kestrel/answer.h"

namespace kestrel::valuation {

/// A date cannot vouch for an action that is not over, since another may follow before that date. So such an
/// action is named, as KEY@DATE.
class HoldingsDate {
 public:
  HoldingsDate() = default;
  /// A date, named actions or both, parted by commas. A day stands for its start in UTC, and a time has its
  /// zone. Throws InputError.
  explicit HoldingsDate(const std::string& text);

  /// Throws InputError if the date is later than this.
  void refuse_if_after(Timestamp now) const;
  /// Why a line with an action at that time is not valued. Empty if the holdings allow for it.
  [[nodiscard]] std::string doubt_of(const std::string& key, Timestamp action, Timestamp now) const;

 private:
  std::optional<Timestamp> date_;
  std::string items_;  ///< The whole text, between commas.
};

}  // namespace kestrel::valuation
