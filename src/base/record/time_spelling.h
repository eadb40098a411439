// Dates and times as files, publishers and tables spell them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/record/schema.h"

namespace kestrel {
inline namespace record {

class TimeSpelling {
 public:
  /// A format is as for strptime, with %f for the digits of a fraction of a second, or it is one of the words
  /// seconds, milliseconds, microseconds and nanoseconds, counted from 1970. ISO 8601 needs none.
  /// `utc_offset`, such as +05:30, holds for times that state none. Throws InputError.
  TimeSpelling(std::vector<std::string> formats, const std::string& utc_offset);

  [[nodiscard]] bool has_formats() const { return !formats_.empty(); }
  /// Nanoseconds since 1970. None if no format fits. Throws InputError if two fit and disagree.
  [[nodiscard]] std::optional<std::int64_t> read(std::string_view cell) const;
  /// Whether it is a time, even if its century is unknown.
  [[nodiscard]] bool fits(std::string_view cell) const;
  /// What UTC is behind the times that state no offset.
  [[nodiscard]] Duration offset() const { return std::chrono::seconds(offset_seconds_); }
  /// The start of a day here becomes that of the same day there. Any other time stays.
  [[nodiscard]] std::int64_t with_day_moved(std::int64_t time, const TimeSpelling& there) const;

 private:
  [[nodiscard]] std::optional<std::int64_t> read_as(std::string format, std::string text,
                                                    int late_century) const;

  std::vector<std::string> formats_;
  std::vector<int> late_centuries_;  ///< For each format, that of the years 69 to 99, or 0 if it names none.
  std::int64_t offset_seconds_ = 0;
};

[[nodiscard]] bool starts_with_iso_date(std::string_view text);
/// The offset that the schema remembers for its files. Never empty.
[[nodiscard]] std::string utc_offset_of(const Schema& schema);

/// Whether a bare number may mean something else than nanoseconds. A date such as 20270110, a spreadsheet's
/// day and a count of any longer unit all lie within a year of the start of 1970. Zero is the same in every
/// unit.
[[nodiscard]] bool may_be_another_unit(std::int64_t nanoseconds);

/// As parse_value, but a timestamp may also be in ISO 8601, and must be so if its number may be of another
/// unit. One that states no offset from UTC has that of the schema's files, so that a publisher and a load
/// agree on what it means.
Value parse_published_value(const Schema& schema, FieldIndex index, std::string_view text);
/// As format_value, in a spelling that parse_published_value takes.
std::string format_published_value(const Field& field, const Value& value);

}  // namespace record
}  // namespace kestrel
