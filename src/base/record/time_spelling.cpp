#include "base/record/time_spelling.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <ctime>
#include <nlohmann/json.hpp>

#include "base/record/schema_json.h"
#include "base/record/text.h"
#include "base/record/utc_text.h"

namespace kestrel {
inline namespace record {
namespace {

constexpr std::array<std::string_view, 4> kUnits = {"nanoseconds", "microseconds", "milliseconds", "seconds"};
constexpr std::size_t kFractionDigits = 9;
constexpr std::size_t kDateSize = 10;
constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000;

struct UnknownCentury : InputError {
  using InputError::InputError;
};

std::optional<std::int64_t> read_count(std::string_view text, std::size_t unit) {
  if (text.empty() || std::ranges::any_of(text, [](char it) { return it < '-' || it > '9'; }))
    return std::nullopt;
  try {
    return std::get<std::int64_t>(
        parse_value({"", FieldType::kDecimal, static_cast<std::uint8_t>(3 * unit)}, text));
  } catch (const InputError&) {
    return std::nullopt;
  }
}

/// Takes %f out of the format and its 1 to 9 digits out of the text, since strptime knows no fractions.
std::optional<std::int64_t> take_fraction(std::string& format, std::string& text) {
  const std::size_t place = format.find("%f");
  if (place == std::string::npos) return 0;
  std::tm ignored{};
  const char* start = strptime(text.c_str(), format.substr(0, place).c_str(), &ignored);
  if (start == nullptr) return std::nullopt;
  std::string digits(start, std::strspn(start, "0123456789"));
  if (digits.empty() || digits.size() > kFractionDigits) return std::nullopt;
  text.erase(static_cast<std::size_t>(start - text.c_str()), digits.size());
  format.erase(place, 2);
  digits.resize(kFractionDigits, '0');
  return std::stoll(digits);
}

/// The format that the text would have if it were ISO 8601.
std::string iso_format_for(std::string_view text) {
  if (!starts_with_iso_date(text)) return {};
  if (text.size() == kDateSize) return "%Y-%m-%d";
  const std::string_view time = text.substr(kDateSize + 1);
  const std::size_t zone = time.find_first_of("Z+-");
  const bool has_seconds = std::ranges::count(time.substr(0, zone), ':') > 1;
  // A fraction of a minute fits no format, and so is refused.
  return fmt::format("%Y-%m-%d{}%H:%M{}{}{}", text[kDateSize] == 'T' ? 'T' : ' ', has_seconds ? ":%S" : "",
                     has_seconds && time.find('.') != std::string::npos ? ".%f" : "",
                     zone != std::string::npos ? "%z" : "");
}

/// strptime takes up to 99 hours.
bool is_offset(std::chrono::seconds offset) { return std::chrono::abs(offset) < std::chrono::days(1); }

bool has_any(std::string_view format, std::initializer_list<std::string_view> parts) {
  return std::ranges::any_of(parts,
                             [&](std::string_view part) { return format.find(part) != std::string::npos; });
}

/// The same format to strptime, with one spelling for each part: %H for %-H or %OH, and %T for %X.
std::string plain_format(std::string_view format) {
  std::string plain;
  for (std::size_t at = 0; at < format.size(); ++at) {
    plain += format[at];
    if (format[at] != '%') continue;
    at = format.find_first_not_of("-_^#EO0123456789", at + 1);
    if (at == std::string::npos) break;
    plain += format[at] == 'X' ? 'T' : format[at];
  }
  return plain;
}

/// strptime heeds %p only with %I. An hour that a clock of 12 does not have must agree with its AM or PM.
bool parse_time(const std::string& format, const std::string& text, std::tm& parts) {
  const auto fits = [&](const std::string& as) {
    return strptime(text.c_str(), as.c_str(), &parts) == text.c_str() + text.size();
  };
  if (!has_any(format, {"%p"}) || !has_any(format, {"%H", "%k", "%T", "%R"})) return fits(format);
  std::string of_twelve = format;
  for (const auto& [part, other] :
       {std::pair<const char*, const char*>{"%T", "%I:%M:%S"}, {"%R", "%I:%M"}, {"%H", "%I"}, {"%k", "%I"}}) {
    if (const std::size_t at = of_twelve.find(part); at != std::string::npos) of_twelve.replace(at, 2, other);
  }
  if (fits(of_twelve)) return true;
  constexpr int kNoon = 12;
  return fits(format) && (strcasestr(text.c_str(), "pm") != nullptr) == (parts.tm_hour >= kNoon);
}

/// Parts that touch, as in %H%M%S, are short if they were saved as one number. This gives them their zeros.
std::string with_leading_zeros(const std::string& format, std::string text) {
  constexpr std::string_view kOfTwoDigits = "HIMSdmy";
  for (std::size_t at = format.find('%'); at != std::string::npos; at = format.find('%', at)) {
    const std::size_t start = at;
    std::size_t width = 0;
    for (; format[at] == '%' &&
           (format[at + 1] == 'Y' || kOfTwoDigits.find(format[at + 1]) != std::string::npos);
         at += 2)
      width += format[at + 1] == 'Y' ? 4 : 2;
    if (at == start) at += 2;
    if (at - start == 2) continue;
    std::tm ignored{};
    const char* digits = strptime(text.c_str(), format.substr(0, start).c_str(), &ignored);
    if (digits == nullptr) break;
    digits += std::strspn(digits, " ");
    const std::size_t count = std::strspn(digits, "0123456789");
    if (count < width) text.insert(static_cast<std::size_t>(digits - text.c_str()), width - count, '0');
  }
  return text;
}

/// None for a day or a second that no calendar has, or one that 64 bits of nanoseconds cannot reach.
std::optional<std::int64_t> nanoseconds_at(const std::tm& parts, std::int64_t fraction) {
  namespace chrono = std::chrono;
  const chrono::year_month_day date = chrono::year(parts.tm_year + 1900) / (parts.tm_mon + 1) / parts.tm_mday;
  if (!date.ok() || date.year() < chrono::year(1678) || date.year() > chrono::year(2261)) return std::nullopt;
  const chrono::sys_seconds time = chrono::sys_days(date) + chrono::hours(parts.tm_hour) +
                                   chrono::minutes(parts.tm_min) +
                                   chrono::seconds(parts.tm_sec - parts.tm_gmtoff);
  // Only a day of UTC can end with a leap second.
  constexpr int kLeapSecond = 60;
  const bool has_second = parts.tm_sec < kLeapSecond ||
                          (parts.tm_sec == kLeapSecond && time == chrono::floor<chrono::days>(time));
  if (!has_second || !is_offset(chrono::seconds(parts.tm_gmtoff))) return std::nullopt;
  return time.time_since_epoch().count() * kNanosecondsPerSecond + fraction;
}

/// strptime discards a week that it cannot turn into a day, and takes January for a month that is left out.
void check_parts(const std::string& format) {
  const auto count = [&](std::string_view letters) {
    std::size_t found = 0;
    for (std::size_t at = format.find('%'); at < format.size() - 1; at = format.find('%', at + 2))
      found += letters.find(format[at + 1]) != std::string::npos ? 1 : 0;
    return found;
  };
  const std::size_t months = count("mbBhFDxc");
  const std::size_t days = count("deFDxc");
  const std::size_t hours = count("HIklTRrc");
  const std::size_t minutes = count("MTRrc");
  const bool has_day = days > 0 || count("j") > 0 || (count("UW") > 0 && count("aAuw") > 0);
  const auto refuse = [&](std::string_view problem) {
    throw InputError(fmt::format("the date format {} {}", in_quotes(format), problem));
  };
  if (!has_day && count("UWVaAuw") > 0)
    refuse("has a week or a weekday that gives no day. Only %U or %W with a weekday does");
  if (count("mFD") > 1 || minutes > 1 || (days > 0 && months == 0) || (hours > 0 && !has_day) ||
      (minutes > 0 && hours == 0) || (count("S") > 0 && minutes == 0))
    refuse("repeats a part or leaves one out. %m is the month, and %M the minute");
}

void check_format(const std::string& format) {
  const auto has = [&](const char* part) { return format.find(part) != std::string::npos; };
  if (has_any(format, {"%I", "%l"}) && !has("%p"))
    throw InputError(
        fmt::format("the date format {} has hours up to 12, and so needs %p", in_quotes(format)));
  if (has("%f") && !has_any(format, {"%S", "%T", "%r"}))
    throw InputError(
        fmt::format("the date format {} has a fraction of a second, and so needs %S", in_quotes(format)));
  const bool names_year = has("%Y") || has("%y") || has("%F") || has("%D");
  if (names_year && !has("%Z") && !has("%s")) return check_parts(format);
  if (std::ranges::find(kUnits, format) != kUnits.end()) return;
  throw InputError(
      fmt::format("the date format {} must name a year, as %d/%m/%Y does, use neither %Z nor %s, or "
                  "be one of {}",
                  in_quotes(format), fmt::join(kUnits, ", ")));
}

bool is_doubtful_count(const Field& field, const Value& value) {
  const auto* count = field.type == FieldType::kTimestamp ? std::get_if<std::int64_t>(&value) : nullptr;
  return count != nullptr && may_be_another_unit(*count);
}

}  // namespace

bool may_be_another_unit(std::int64_t nanoseconds) {
  constexpr std::int64_t kYear = Duration(std::chrono::days(365)).count();
  return nanoseconds != 0 && nanoseconds > -kYear && nanoseconds < kYear;
}

bool starts_with_iso_date(std::string_view text) {
  return text.size() >= kDateSize && text[4] == '-' && text[7] == '-';
}

std::string utc_offset_of(const Schema& schema) {
  if (schema.import.find("utc_offset") == std::string::npos) return "Z";  // Each valuation asks.
  const nlohmann::ordered_json offset = parse_schema_object(schema.import)["utc_offset"];
  return offset.is_string() && !offset.get<std::string>().empty() ? offset.get<std::string>() : "Z";
}

TimeSpelling::TimeSpelling(std::vector<std::string> formats, const std::string& utc_offset)
    : formats_(std::move(formats)) {
  for (std::string& format : formats_) {
    late_centuries_.push_back(has_any(format, {"%19y"}) ? 1900 : has_any(format, {"%20y"}) ? 2000 : 0);
    format = plain_format(format);
  }
  std::ranges::for_each(formats_, check_format);
  std::tm parts{};
  const char* end = strptime(utc_offset.c_str(), "%z", &parts);
  if (end == nullptr || *end != '\0' || !is_offset(std::chrono::seconds(parts.tm_gmtoff))) {
    throw InputError(fmt::format("the offset from UTC must be like +05:30, not {}", in_quotes(utc_offset)));
  }
  offset_seconds_ = parts.tm_gmtoff;
}

std::optional<std::int64_t> TimeSpelling::read(std::string_view cell) const {
  std::optional<std::int64_t> found;
  for (const std::string& format : formats_) {
    const auto* unit = std::ranges::find(kUnits, format);
    const std::optional<std::int64_t> reading =
        unit == kUnits.end() ? read_as(format, std::string(cell),
                                       late_centuries_[static_cast<std::size_t>(&format - formats_.data())])
                             : read_count(cell, static_cast<std::size_t>(unit - kUnits.begin()));
    if (found && reading && found != reading) {
      throw InputError(in_quotes(cell) + " fits two of the date formats: give each as COLUMN=FORMAT");
    }
    if (reading) found = reading;
  }
  if (found) return found;
  const std::string iso = iso_format_for(cell);
  return iso.empty() ? std::nullopt : read_as(iso, std::string(cell), 0);
}

std::int64_t TimeSpelling::with_day_moved(std::int64_t time, const TimeSpelling& there) const {
  const std::int64_t local = wrapping_add(time, offset().count());
  if (Duration(local) % std::chrono::days(1) != Duration()) return time;
  return wrapping_subtract(local, there.offset().count());
}

bool TimeSpelling::fits(std::string_view cell) const try {
  return read(cell).has_value();
} catch (const UnknownCentury&) {
  return true;
}

std::optional<std::int64_t> TimeSpelling::read_as(std::string format, std::string text,
                                                  int late_century) const {
  std::tm parts{.tm_mday = 1, .tm_gmtoff = offset_seconds_};
  const auto parse = [&](const std::string& spelled) {
    if (!parse_time(format, spelled, parts)) return false;
    if (parts.tm_year >= 100 || !has_any(format, {"%y", "%D"}) || has_any(format, {"%C"})) return true;
    if (late_century == 0) {
      throw UnknownCentury(fmt::format(
          "{0} may be in 19{1} or in 20{1}. Give its format as COLUMN=FORMAT, with %19y or %20y for the "
          "century of the years from 69 to 99",
          in_quotes(spelled), parts.tm_year));
    }
    parts.tm_year += late_century - 1900;
    return true;
  };
  const std::optional<std::int64_t> fraction = take_fraction(format, text);
  if (!fraction || !parse(text)) return std::nullopt;
  const std::optional<std::int64_t> time = nanoseconds_at(parts, *fraction);
  // 13005 may be 13:00:05 or 01:30:05.
  const std::string padded = with_leading_zeros(format, text);
  return padded == text || (parse(padded) && nanoseconds_at(parts, *fraction) == time) ? time : std::nullopt;
}

Value parse_published_value(const Schema& schema, FieldIndex index, std::string_view text) {
  const Field& field = schema.fields[index];
  if (field.type != FieldType::kTimestamp) return parse_value(field, text);
  if (!starts_with_iso_date(text)) {
    Value count = parse_value(field, text);
    if (!is_doubtful_count(field, count)) return count;
    throw InputError(
        fmt::format("field {}: {} nanoseconds would be the time {}. Write it in ISO 8601, as 2027-01-10 or "
                    "2027-01-10T09:30:00Z, or in nanoseconds since 1970, as 1799573400000000000",
                    in_quotes(field.name), in_quotes(text), format_published_value(field, count)));
  }
  if (const std::optional<std::int64_t> time = TimeSpelling({}, utc_offset_of(schema)).read(text))
    return *time;
  throw InputError(fmt::format("field {}: {} is not a time in ISO 8601, from 1678 to 2261",
                               in_quotes(field.name), in_quotes(text)));
}

std::string format_published_value(const Field& field, const Value& value) {
  if (!is_doubtful_count(field, value)) return format_value(field, value);
  return utc_text(FeedTime(Duration(std::get<std::int64_t>(value))));
}

}  // namespace record
}  // namespace kestrel
