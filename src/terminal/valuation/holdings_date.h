// Whether a file's quantities and the feed's prices lie on the same side of every corporate action. Only the
// file's owner can say how old the quantities are.
#pragma once

#include <map>
#include <span>

#include "terminal/valuation/amount.h"

namespace kestrel::valuation {

/// An instrument's last corporate action, as one version has it.
struct Action {
  std::string key;
  std::optional<Timestamp> date;  ///< Nothing if it has had none.
  /// Each action adjusts it, so it tells two of one bare day apart.
  std::optional<Amount> previous_close;
};

/// A date cannot vouch for an action that is not over, since another may follow before that date. So such an
/// action is named, as KEY@TIME or KEY@DAY/CLOSE.
class HoldingsDate {
 public:
  HoldingsDate() = default;
  /// A date, named actions or both, parted by commas. A time has its zone. Throws InputError.
  explicit HoldingsDate(std::string_view text);

  /// The same in a feed whose days start this long before those of UTC.
  [[nodiscard]] HoldingsDate in_zone(std::chrono::nanoseconds offset) const;

  /// Throws InputError if the date is later than this.
  void refuse_if_after(Timestamp now) const;
  [[nodiscard]] bool is_after(Timestamp time) const { return start() > time; }
  /// For each action of the version with that time, why its line is not valued. Empty if the holdings allow
  /// for it and for no later one. All advise the same --as-of, which lets every line in that can be.
  [[nodiscard]] std::vector<std::string> doubts_of(std::span<const Action> actions, Timestamp prices) const;

 private:
  /// When an action may have changed the prices.
  struct Span {
    std::string text;
    Timestamp end;                       ///< The last of all times if its date is no real one.
    std::optional<Timestamp> following;  ///< For a bare day, the next one's start in UTC.
  };
  struct Named {
    std::string text;  ///< What follows the key.
    Timestamp date;
    bool is_day = false;
  };

  void take(std::string_view item);
  /// A bare day starts in UTC or in the feed's zone, whichever vouches for less.
  [[nodiscard]] std::optional<Timestamp> start() const;
  [[nodiscard]] Span span_of(Timestamp date) const;
  [[nodiscard]] bool is_dated_after(const Span& span, Timestamp prices) const;
  /// What follows the key in its name. Empty if a second action could have the same.
  [[nodiscard]] static std::string name_of(const Action& action, const Span& span);
  [[nodiscard]] bool names(const Action& action, const Span& span) const;
  [[nodiscard]] std::string doubt_of_later_action(const Action& action, Timestamp prices) const;
  [[nodiscard]] std::string advice_for(std::span<const Action> actions, Timestamp prices) const;

  std::optional<Timestamp> date_;
  std::string date_text_;
  bool is_day_ = false;
  std::map<std::string, Named, std::less<>> named_;  ///< By the key, as a name spells it.
  std::chrono::nanoseconds offset_{};
};

}  // namespace kestrel::valuation
