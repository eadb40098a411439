#include "tools/importer/surroundings.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/csv/header.h"
#include "base/record/limits.h"
#include "base/record/text.h"

namespace kestrel::importer {
namespace {

/// A smaller number is some column's sum by chance.
constexpr double kLeastSum = 10;
constexpr std::size_t kShortestCode = 9;

std::uint64_t hash_of(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

void add_codes(std::string_view cell, std::vector<std::string>& codes) {
  constexpr std::string_view kDigits = "0123456789";
  for (std::size_t start = cell.find_first_of(kDigits); start != std::string::npos;) {
    const std::size_t end = std::min(cell.find_first_not_of(kDigits, start), cell.size());
    if (end - start >= kShortestCode) codes.emplace_back(cell.substr(start, end - start));
    start = cell.find_first_of(kDigits, end);
  }
}

}  // namespace

void Surroundings::add_line(const csv::TableRow& row, std::vector<Figure> figures, bool is_heading,
                            bool names_page) {
  Wording wording = Wording::of(row);
  Group& group = groups_[wording.words];
  if (group.lines.empty()) {
    std::vector<std::string_view> cells;
    std::ranges::copy_if(row.cells, std::back_inserter(cells), csv::is_filled);
    group = {names_page, in_quotes(fmt::to_string(fmt::join(cells, " "))), wording.kind};
  }
  if (wording.kind == Wording::Kind::kUnknown) group.kind = wording.kind;
  Line& line = group.lines.emplace_back(Line{.records_above = records_,
                                             .figures = std::move(figures),
                                             .is_heading = is_heading,
                                             .place = ++lines_,
                                             .line_in_file = row.line});
  for (const Figure& figure : line.figures) {
    if (!is_sum(static_cast<double>(figure.number))) line.loose.push_back(figure.number);
  }
  for (const std::string_view cell : row.cells) {
    const std::vector<double> amounts = amounts_in(cell);
    line.sums +=
        std::ranges::any_of(amounts, [&](double it) { return it >= kLeastSum && is_sum(it); }) ? 1 : 0;
    if (cell.ends_with(".00") || cell.ends_with(".0"))
      std::ranges::copy(amounts, std::back_inserter(line.amounts));
    add_codes(cell, line.codes);
  }
  section_sums_.clear();
  section_starts_.insert(records_);
  last_line_ = row.line;
  if (!is_heading) last_below_header_ = wording.words;
  if (records_ > 0) trailer_ = std::move(wording.words);
}

void Surroundings::add_record() {
  ++records_;
  above_records_.insert(lines_);
  if (last_below_header_) last_section_ = std::exchange(last_below_header_, {});
  trailer_.reset();
}

void Surroundings::add_values(const Schema& schema, const Row& values) {
  has_values_ = true;
  for (std::size_t field = 0; field < values.size(); ++field) {
    const auto* number = std::get_if<std::int64_t>(&values[field]);
    if (number == nullptr) continue;
    double step = 1;
    for (auto digits = schema.fields[field].scale; digits > 0; --digits) step /= 10;
    for (ColumnSums* sums : {&sums_, &section_sums_})
      sums->add(field, static_cast<double>(*number) * step, step);
  }
}

void Surroundings::add_ignored(std::size_t column, std::string_view cell) {
  if (!csv::is_value(cell)) return;
  const std::vector<double> amounts = amounts_in(cell);
  if (amounts.empty()) return;
  constexpr double kCent = 0.01;
  const double amount = csv::trimmed(cell).starts_with('-') ? -amounts.front() : amounts.front();
  for (ColumnSums* sums : {&sums_, &section_sums_})
    sums->add(kMaxFields + column, amount, amount == std::floor(amount) ? 1 : kCent);
}

bool Surroundings::is_sum(double amount) const { return sums_.has(amount) || section_sums_.has(amount); }

bool Surroundings::totals_nothing(const csv::TableRow& row) const {
  return has_values_ && std::ranges::none_of(row.cells, [&](std::string_view cell) {
           return std::ranges::any_of(amounts_in(cell), [&](double amount) {
             return is_sum(amount) || amount == static_cast<double>(records_);
           });
         });
}

bool Surroundings::counts_section(const Line& line, std::uint64_t number) const {
  const auto at = section_starts_.find(line.records_above);
  const std::uint64_t start = at == section_starts_.begin() ? 0 : *std::prev(at);
  const std::uint64_t end = std::next(at) == section_starts_.end() ? records_ : *std::next(at);
  return number > 0 && (number == *at - start || number == end - *at);
}

bool Surroundings::is_borne_out(const std::string& words, const Line& line) const {
  // Records cannot follow an "End of data".
  if (words.find('#') == std::string::npos && line.records_above < records_) return false;
  return std::ranges::all_of(line.loose, [&](std::uint64_t number) {
    return number == records_ || counts_section(line, number) || sums_.has(static_cast<double>(number));
  });
}

bool Surroundings::counts_otherwise(const Line& line) const {
  const auto ends_in_count = [&](const std::string& code) {
    return code.ends_with(fmt::format("0{}", records_));
  };
  return std::ranges::count(line.amounts, static_cast<double>(records_)) > 0 ||
         std::ranges::any_of(line.codes, ends_in_count);
}

Outline::Number Surroundings::number_of(const Group& group, std::size_t index) const {
  const auto in_every_line = [&](const auto& holds) {
    return std::ranges::all_of(group.lines, [&](const Line& line) {
      return index < line.figures.size() && holds(line, line.figures[index].number);
    });
  };
  Outline::Number number{group.lines.front().figures[index]};
  const std::uint64_t value = number.figure.number;
  if (number.figure.is_limit) return number;
  const bool is_uniform =
      in_every_line([&](const Line& /*line*/, std::uint64_t own) { return own == value; });
  // A count may take in the header, blank lines and those round the table.
  if (is_uniform && value > 0 && value >= records_ && value <= std::max(records_ + lines_ + 1, last_line_))
    number.surplus = value - records_;
  number.counts_section =
      in_every_line([&](const Line& line, std::uint64_t own) { return counts_section(line, own); });
  number.counts_pages = group.names_page && is_uniform && value == group.lines.size();
  number.is_zero = is_uniform && value == 0 && !number.figure.is_statistic;
  number.is_sum = value >= kLeastSum && std::ranges::count(group.lines.front().loose, value) == 0;
  return number;
}

Outline::Line Surroundings::outline_of(const std::string& words, const Group& group) const {
  const auto all = [&](const auto& holds) { return std::ranges::all_of(group.lines, holds); };
  const Line& last = group.lines.back();
  const bool is_below = !last.is_heading && last.records_above == records_;
  Outline::Line outline{.kind = group.kind,
                        .is_section = !last.is_heading && !is_below,
                        .is_harmless = group.kind == Wording::Kind::kLabel &&
                                       all([&](const Line& line) { return is_borne_out(words, line); }),
                        .heads_records = all([&](const Line& line) {
                          return line.is_heading || above_records_.contains(line.place);
                        }),
                        .counts_otherwise = all([&](const Line& line) { return counts_otherwise(line); }),
                        .sums = std::ranges::min(group.lines, {}, &Line::sums).sums,
                        .is_below = is_below,
                        .shown = group.shown};
  for (std::size_t index = 0; index < group.lines.front().figures.size(); ++index)
    outline.numbers.push_back(number_of(group, index));
  for (const Line& line : group.lines) outline.places.push_back(line.line_in_file);
  return outline;
}

Outline Surroundings::outline() const {
  Outline outline{.ends_open = ends_open_, .records = records_};
  for (const auto& [words, group] : groups_) outline.lines[hash_of(words)] = outline_of(words, group);
  if (trailer_) outline.trailer = hash_of(*trailer_);
  if (last_section_) outline.last_section = hash_of(*last_section_);
  return outline;
}

}  // namespace kestrel::importer
