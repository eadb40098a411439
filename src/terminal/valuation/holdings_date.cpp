#include "terminal/valuation/holdings_date.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <set>

#include "base/csv/row_reader.h"
#include "base/record/text.h"
#include "base/record/time_spelling.h"
#include "base/record/utc_text.h"

namespace kestrel::valuation {
namespace {

constexpr std::size_t kDayLetters = std::string_view("2030-01-31").size();
constexpr Duration kWholeDay = std::chrono::days(1);
/// Those that a name can spell.
constexpr Timestamp kFirstDay = std::chrono::sys_days(std::chrono::year(1678) / 1 / 2);
constexpr Timestamp kLastDay = std::chrono::sys_days(std::chrono::year(2261) / 12 / 30);
/// Longer advice is given only at the first line, or a large file's answer would grow with its square.
constexpr std::size_t kLongestRepeatedAdvice = 400;

bool is_midnight(Timestamp time) { return time.time_since_epoch() % kWholeDay == Duration(); }

std::string day_text(Timestamp time) { return utc_text(time).substr(0, kDayLetters); }

std::string second_text(Timestamp time) {
  const std::string text = utc_text(time);
  return text.substr(0, text.find('.')) + "Z";
}

std::string key_in_name(const std::string& key) { return boost::replace_all_copy(key, ",", "%2C"); }

[[noreturn]] void refuse_item(std::string_view item) {
  throw InputError(
      "--as-of wants a day or a time, such as 2026-01-31 or 2026-01-31T16:00:00Z, or a split as a valuation "
      "has named it, not " +
      in_quotes(item));
}

Timestamp parse_date(const std::string& text) try {
  return parse_time_option("--as-of", text.size() == kDayLetters ? text + "T00:00:00Z" : text);
} catch (const InputError&) {
  refuse_item(text);
}

}  // namespace

HoldingsDate::HoldingsDate(std::string_view text) {
  while (!text.empty()) {
    const std::string_view item = text.substr(0, text.find(','));
    text.remove_prefix(std::min(item.size() + 1, text.size()));
    if (!csv::trimmed(item).empty()) take(csv::trimmed(item));
  }
}

void HoldingsDate::take(std::string_view item) {
  const std::size_t at = item.rfind('@');
  if (at == std::string::npos) {
    const Timestamp date = parse_date(std::string(item));
    if (date_ && date_ != date)
      throw InputError(fmt::format("--as-of takes one date, not both {} and {}", date_text_, item));
    date_ = date;
    date_text_ = item;
    is_day_ = item.size() == kDayLetters;
    return;
  }
  const std::string_view name = item.substr(at + 1);
  const std::string_view date = name.substr(0, name.find('/'));
  const std::optional<std::int64_t> time = TimeSpelling({}, "Z").read(date);
  if (!time) refuse_item(item);
  const Named named{std::string(name), Timestamp(Duration(*time)), date.size() == kDayLetters};
  if (named_.emplace(item.substr(0, at), named).first->second.text != name)
    throw InputError(fmt::format("--as-of takes only the last split of {}", in_quotes(item.substr(0, at))));
}

HoldingsDate HoldingsDate::in_zone(Duration offset) const {
  HoldingsDate date = *this;
  date.offset_ = offset;
  return date;
}

std::optional<Timestamp> HoldingsDate::start() const {
  return date_ && is_day_ ? *date_ - std::max(offset_, Duration()) : date_;
}

void HoldingsDate::refuse_if_after(Timestamp now) const {
  if (is_after(now))
    throw InputError(fmt::format("--as-of {} is in the future: it is now {}", date_text_, second_text(now)));
}

HoldingsDate::Span HoldingsDate::span_of(Timestamp date) const {
  // The feed may hold any time, even the first or the last.
  date = std::clamp(date, kFirstDay, kLastDay);
  // A bare day does not say when in it the prices changed, nor a day of UTC in which zone.
  if (const Timestamp day = is_midnight(date + offset_) ? date + offset_ : date; is_midnight(day))
    return {day_text(day), std::max(date, day - offset_) + kWholeDay, day + kWholeDay};
  // Releases up to 0.7.0 stored a count of seconds, or a date of eight digits, as nanoseconds.
  if (may_be_another_unit(date.time_since_epoch().count())) return {utc_text(date), Timestamp::max()};
  return {second_text(date), std::chrono::floor<std::chrono::seconds>(date) + std::chrono::seconds(1)};
}

bool HoldingsDate::is_dated_after(const Span& span, Timestamp prices) const {
  if (span.end > prices) return false;
  return is_day_ && span.following ? date_ >= span.following : start() >= span.end;
}

std::string HoldingsDate::name_of(const Action& action, const Span& span) {
  if (!span.following) return span.text;
  return action.previous_close ? span.text + "/" + action.previous_close->text() : "";
}

bool HoldingsDate::names(const Action& action, const Span& span) const {
  const auto named = named_.find(key_in_name(action.key));
  return named != named_.end() && named->second.text == name_of(action, span);
}

std::string HoldingsDate::doubt_of_later_action(const Action& action, Timestamp prices) const {
  if (is_after(prices))
    return fmt::format(
        "the holdings are from {}, and these prices would not show a corporate action after {}. If its "
        "quantity allows for none, give --as-of {}",
        date_text_, second_text(prices), second_text(prices));
  if (action.date > prices)
    return fmt::format(
        "its corporate action on {} is still to come, and its price may or may not allow for that",
        span_of(*action.date).text);
  const auto named = named_.empty() ? named_.end() : named_.find(key_in_name(action.key));
  if (named == named_.end()) return {};
  const auto& [text, date, is_day] = named->second;
  const Timestamp end = span_of(is_day ? date - offset_ : date).end;
  // With no date, the feed may have cleared one that is long past.
  if (end <= (action.date ? span_of(*action.date).end : prices)) return {};
  return fmt::format("its quantity allows for the corporate action {}, and these prices do not", text);
}

std::string HoldingsDate::advice_for(std::span<const Action> actions, Timestamp prices) const {
  HoldingsDate advised = *this;
  std::set<std::string> items;
  std::vector<Span> over;
  for (const Action& action : actions) {
    if (!action.date || action.date > prices) continue;
    const Span span = span_of(*action.date);
    if (span.end <= prices) {
      over.push_back(span);
    } else if (const std::string name = name_of(action, span); !name.empty()) {
      items.insert(key_in_name(action.key) + "@" + name);
    }
  }
  std::string date = date_text_;
  const auto is_covered = [&](const Span& span) { return advised.is_dated_after(span, prices); };
  if (!std::ranges::all_of(over, is_covered)) {
    const Span& last = *std::ranges::max_element(over, {}, &Span::end);
    advised.date_ = last.following;
    advised.is_day_ = true;
    const bool day_serves =
        last.following && !advised.is_after(prices) && std::ranges::all_of(over, is_covered);
    date = day_serves ? day_text(*last.following) : second_text(last.end);
  }
  return fmt::format("{}{}{}", date, date.empty() || items.empty() ? "" : ",", fmt::join(items, ","));
}

std::vector<std::string> HoldingsDate::doubts_of(std::span<const Action> actions, Timestamp prices) const {
  std::vector<std::string> doubts(actions.size());
  std::string advice;
  for (std::size_t index = 0; index < actions.size(); ++index) {
    const Action& action = actions[index];
    std::string& doubt = doubts[index] = doubt_of_later_action(action, prices);
    if (!doubt.empty() || !action.date) continue;
    const Span span = span_of(*action.date);
    if (is_dated_after(span, prices) || names(action, span)) continue;
    doubt = "it had a corporate action on " + span.text;
    if (span.end > prices && name_of(action, span).empty()) {
      doubt +=
          ", and the feed gives no time or previous close that would show a second. It can be valued "
          "once that day is over";
    } else if (advice.size() > kLongestRepeatedAdvice) {
      doubt += ". The first line that had one says what to give";
    } else {
      if (advice.empty()) advice = advice_for(actions, prices);
      doubt += ". If every quantity allows for its actions, give --as-of " + advice;
    }
  }
  return doubts;
}

}  // namespace kestrel::valuation
