#include "terminal/valuation/holdings_date.h"

#include "base/record/text.h"
#include "base/record/utc_text.h"

namespace kestrel::valuation {
namespace {

constexpr std::size_t kDayLetters = std::string_view("2030-01-31").size();

bool is_midnight(Timestamp time) { return std::chrono::floor<std::chrono::days>(time) == time; }

std::string date_text(Timestamp time) {
  const std::string text = utc_text(time);
  return is_midnight(time) ? text.substr(0, kDayLetters) : text.substr(0, text.find('.')) + "Z";
}

}  // namespace

std::optional<Timestamp> parse_holdings_date(const std::string& text) try {
  if (text.empty()) return {};
  return parse_time_option("--as-of", text.size() == kDayLetters ? text + "T00:00:00Z" : text);
} catch (const InputError&) {
  throw InputError("--as-of wants a day or a time, such as 2030-01-31 or 2030-01-31T16:00:00Z, not " +
                   in_quotes(text));
}

std::string doubt_of_action(Timestamp action, std::optional<Timestamp> holdings_date) {
  // A bare day does not say when in it the prices changed. The feed may hold any time, even the last.
  const Duration span = is_midnight(action) ? std::chrono::days(1) : std::chrono::seconds(1);
  const Duration into_second =
      is_midnight(action) || action < Timestamp() ? Duration() : action.time_since_epoch() % span;
  const Timestamp over = std::min(action - into_second, Timestamp::max() - span) + span;
  if (holdings_date && *holdings_date >= over) return {};
  return fmt::format("it had a corporate action on {}. If its quantity allows for that, give --as-of {}",
                     date_text(action), date_text(over));
}

}  // namespace kestrel::valuation
