#include "tools/importer/passed_over.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "base/csv/column_name.h"
#include "base/record/text.h"
#include "tools/importer/remarks.h"

namespace kestrel::importer {
namespace {

/// A longer line is prose, whose numbers count nothing.
constexpr std::size_t kLongestStatement = 80;

/// The filled cells, in small letters. Empty if they are too long for a statement about the file.
std::string statement_of(const csv::TableRow& row) {
  std::string text;
  for (const std::string_view cell : row.cells) {
    if (csv::is_filled(cell)) text += fmt::format("{}{}", text.empty() ? "" : " ", csv::trimmed(cell));
    if (text.size() > kLongestStatement) return {};
  }
  std::ranges::transform(text, text.begin(),
                         [](unsigned char it) { return it == '_' ? ' ' : std::tolower(it); });
  return text;
}

std::string_view first_cell(const csv::TableRow& row) {
  const auto first = std::ranges::find_if(row.cells, csv::is_filled);
  return first == row.cells.end() ? "" : csv::trimmed(*first);
}

/// Without those of dates, times, decimals and stamps such as 20250224.
std::vector<std::uint64_t> whole_numbers_in(const std::string& text) {
  static const std::regex kFigures(R"(\d+([-/:.,']\d+)*)");
  static const std::regex kWhole(R"(0*\d{1,7}|\d{1,3}([.,']\d{3}){1,2})");
  std::vector<std::uint64_t> numbers;
  for (std::sregex_iterator it(text.begin(), text.end(), kFigures); it != std::sregex_iterator(); ++it) {
    std::string digits = it->str();
    if (!std::regex_match(digits, kWhole)) continue;
    std::erase_if(digits, [](unsigned char letter) { return std::isdigit(letter) == 0; });
    numbers.push_back(std::stoull(digits));
  }
  return numbers;
}

/// What a web server or a program writes in place of the rest of a file.
bool reports_failure(const csv::TableRow& row) {
  static const std::regex kMarkup(R"(^(<[!?/a-z]|\{ *"))");
  static const std::regex kWords(
      R"(\b(error|exception|traceback|timeout|timed out|truncated|aborted|incomplete|gateway|failed)\b)");
  const std::string start = csv::folded_name(first_cell(row).substr(0, kLongestStatement));
  return std::regex_search(start, kMarkup) || std::regex_search(statement_of(row), kWords);
}

/// Up to two, and before any figure, so that they are the same every day. Figures alone give "0".
std::string first_words(std::string_view cell) {
  const std::string words =
      csv::bare_name(cell.substr(0, std::min(cell.find_first_of(":=0123456789"), kLongestStatement)));
  return words.empty() ? "0" : words.substr(0, words.find(' ', words.find(' ') + 1));
}

}  // namespace

void PassedOver::add_record() {
  ++records_;
  trailer_.clear();
  strange_ending_.reset();
}

void PassedOver::add_heading(const csv::TableRow& row) {
  add_cells(row);
  read_count(row);
}

void PassedOver::add_remark(const csv::TableRow& row) {
  add_cells(row);
  read_ending(row, false);
}

void PassedOver::add_footer(const csv::TableRow& row) { read_ending(row, true); }

void PassedOver::add_other_table(const csv::TableRow& row) {
  add_cells(row);
  if (is_lone(row)) read_ending(row, true);
}

void PassedOver::add_cells(const csv::TableRow& row) {
  const auto add = [&](std::string_view text) {
    lines_.emplace(std::hash<std::string_view>()(csv::trimmed(text)), row.line);
  };
  std::ranges::for_each(row.cells, add);
  // A record that is written with another separator is one cell.
  const std::string_view cell = first_cell(row);
  if (const std::size_t end = cell.find_first_of(",;|\t"); end != std::string::npos) add(cell.substr(0, end));
}

bool PassedOver::read_count(const csv::TableRow& row) {
  static const std::regex kCounts(
      R"(\b(\w*count|records|rows|lines|entries|items|anzahl|trailer|trl|eof)\b|\btotal (symbols|instruments|securities|contracts)|\b(no\.?|number) of\b|\b(row|record)\(s\))");
  static const std::regex kNoCount(R"(\b(ac|dis)count|\b(no\.?|number) of (shares|units|days))");
  static const std::regex kSomeOf(R"(\b(\d{1,9}) of (\d{1,9})\b)");
  const std::string text = statement_of(row);
  if (std::smatch parts; std::regex_search(text, parts, kSomeOf)) {
    missing_pages_.reset();
    if (std::stoul(parts[1]) < std::stoul(parts[2]))
      missing_pages_ = fmt::format("line {} says {}", row.line, in_quotes(parts.str()));
    return true;
  }
  std::vector<std::uint64_t> numbers = whole_numbers_in(text);
  if (numbers.empty() || !std::regex_search(text, kCounts) || std::regex_search(text, kNoCount)) return false;
  counts_.push_back({row.line, std::move(numbers), text.find("lines") != std::string::npos, records_});
  return true;
}

void PassedOver::read_ending(const csv::TableRow& row, bool is_expected) {
  const bool counts = read_count(row);
  if (!failure_ && reports_failure(row))
    failure_ = fmt::format("line {} reads like an error message: {}", row.line, in_quotes(first_cell(row)));
  if (trailer_.empty()) trailer_ = first_words(first_cell(row));
  if (!strange_ending_ && !is_expected && !counts && !is_label(first_cell(row))) strange_ending_ = row.line;
}

std::optional<std::string> PassedOver::sign_of_a_cut() const {
  for (std::size_t at = 0; at < counts_.size(); ++at) {
    const Count& count = counts_[at];
    // It may count the file, or the section above it or below it.
    const std::uint64_t above = count.records_above - (at == 0 ? 0 : counts_[at - 1].records_above);
    const std::uint64_t below =
        (at + 1 == counts_.size() ? records_ : counts_[at + 1].records_above) - count.records_above;
    const auto agrees = [&](std::uint64_t number) {
      return number == records_ || (number > 0 && (number == above || number == below)) ||
             (count.counts_lines && (number == count.line || number + 1 == count.line));
    };
    if (std::ranges::none_of(count.numbers, agrees))
      return fmt::format("line {} counts {} records, and the file has {}", count.line, count.numbers.back(),
                         records_);
  }
  return failure_ ? failure_ : missing_pages_;
}

std::optional<std::uint64_t> PassedOver::line_with(std::string_view key) const {
  const auto line_of = [&](std::string_view text) -> std::optional<std::uint64_t> {
    const auto found = lines_.find(std::hash<std::string_view>()(csv::trimmed(text)));
    return found == lines_.end() ? std::nullopt : std::optional(found->second);
  };
  if (const std::optional<std::uint64_t> line = line_of(key); line || key_joiner_.empty()) return line;
  // A part may itself hold the joiner, so the first and the last must do.
  const std::size_t last = key.rfind(key_joiner_);
  if (last == std::string::npos) return std::nullopt;
  const std::optional<std::uint64_t> start = line_of(key.substr(0, key.find(key_joiner_)));
  const std::optional<std::uint64_t> end = line_of(key.substr(last + key_joiner_.size()));
  return start && end ? std::max(start, end) : std::nullopt;
}

}  // namespace kestrel::importer
