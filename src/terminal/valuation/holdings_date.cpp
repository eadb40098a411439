#include "terminal/valuation/holdings_date.h"

#include <fmt/format.h>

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

Timestamp parse_date(const std::string& text) try {
  return parse_time_option("--as-of", text.size() == kDayLetters ? text + "T00:00:00Z" : text);
} catch (const InputError&) {
  throw InputError("--as-of wants a day or a time, such as 2026-01-31 or 2026-01-31T16:00:00Z, not " +
                   in_quotes(text));
}

}  // namespace

HoldingsDate::HoldingsDate(const std::string& text) : items_("," + text + ",") {
  const std::string first = text.substr(0, text.find(','));
  if (!text.empty() && first.find('@') == std::string::npos) date_ = parse_date(first);
}

void HoldingsDate::refuse_if_after(Timestamp now) const {
  if (date_ > now) {
    throw InputError(
        fmt::format("--as-of {} is in the future: it is now {}", date_text(*date_), date_text(now)));
  }
}

std::string HoldingsDate::doubt_of(const std::string& key, Timestamp action, Timestamp now) const {
  // A bare day does not say when in it the prices changed. The feed may hold any time, even the last.
  const Duration span = is_midnight(action) ? std::chrono::days(1) : std::chrono::seconds(1);
  const Duration into_second =
      is_midnight(action) || action < Timestamp() ? Duration() : action.time_since_epoch() % span;
  const Timestamp over = std::min(action - into_second, Timestamp::max() - span) + span;
  if (date_ >= over) return {};
  const std::string named = key + "@" + date_text(action);
  if (items_.find("," + named + ",") != std::string::npos) return {};
  return fmt::format("it had a corporate action on {}. If its quantity allows for that, give --as-of {}",
                     date_text(action), over <= now ? date_text(over) : named);
}

}  // namespace kestrel::valuation
