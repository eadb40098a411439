// Declares a line around a table, such as a title or a trailer, by its text and the parts of it that vary.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace kestrel::csv {

/// A row's filled cells, trimmed and joined by ", ", so that a line reads the same under every separator.
std::string line_text(std::span<const std::string_view> cells);
std::string line_text(std::span<const std::string> cells);

/// Text that must be in the line exactly, but for the width of spaces, and these parts:
///
///     <date>    a date, a time or both, in figures and with the names of months, weekdays and zones
///     <number>  a number under either decimal mark
///     <count>   the number of records. <count+1> and <count+2> also count a header or a trailer
///     <any>     any text, or none
class LinePattern {
 public:
  explicit LinePattern(std::string_view text);

  /// `line` is a line_text. Until `count` is known, <count> matches any whole number.
  [[nodiscard]] bool matches(std::string_view line, std::optional<std::uint64_t> count = std::nullopt) const;
  [[nodiscard]] const std::string& text() const { return text_; }

 private:
  std::string text_;
  std::vector<std::string> parts_;
};

/// A pattern that matches this row, with its dates and its numbers above 1 left to vary. A number that equals
/// `count` becomes <count>. A very long line ends in <any>.
std::string pattern_for(std::span<const std::string> cells,
                        std::optional<std::uint64_t> count = std::nullopt);

}  // namespace kestrel::csv
