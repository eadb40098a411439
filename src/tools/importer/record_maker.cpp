#include "tools/importer/record_maker.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/split.hpp>
#include <nlohmann/json.hpp>
#include <tuple>
#include <utility>

#include "base/record/text.h"
#include "server/store/record_checks.h"
#include "tools/importer/exports.h"

namespace kestrel::importer {
namespace {

constexpr std::size_t kRowsThatShowAHabit = 3;

void append_cells(csv::TableRow& row, std::string_view line, char separator) {
  for (std::size_t end = line.find(separator); end != std::string::npos; end = line.find(separator)) {
    row.cells.push_back(line.substr(0, end));
    line.remove_prefix(end + 1);
  }
  row.cells.push_back(line);
}

}  // namespace

std::vector<bool> rule_flags(const Schema& schema, const char* rule) {
  std::vector<bool> flags(schema.fields.size());
  if (schema.valuation.empty()) return flags;
  // A lone name iterates as a list of one.
  for (const nlohmann::json& name : nlohmann::json::parse(schema.valuation).value(rule, nlohmann::json())) {
    if (const auto field = name.is_string() ? schema.find(name.get<std::string>()) : std::nullopt)
      flags[*field] = true;
  }
  return flags;
}

RecordMaker::RecordMaker(const Source& source, const Schema& schema)
    : source_(source),
      schema_(schema),
      key_pattern_(source.key.pattern, RE2::Quiet),
      keys_(source),
      is_price_(rule_flags(schema, "price")),
      dates_actions_(rule_flags(schema, "action_date")),
      feeds_times_({}, utc_offset_of(schema)),
      values_(schema.fields.size()),
      decimals_(schema.fields.size()) {
  for (std::size_t column = 0; column < source.columns.size(); ++column) {
    if (const std::optional<FieldIndex> field = schema.find(source.columns[column].field)) {
      fields_.push_back(*field);
      cells_.emplace_back(source, column);
    }
  }
  if (source.deletes) delete_column_ = source.column(source.deletes->column);
}

void RecordMaker::check_width(const csv::TableRow& row) {
  if (row.misquoted) throw InputError("a quote is out of place");
  const std::size_t columns = source_.columns.size();
  if (row.cells.size() < columns ||
      std::ranges::any_of(std::span(row.cells).subspan(columns), csv::is_filled))
    throw InputError(
        fmt::format("it has {} cells, and the source has {} columns", row.cells.size(), columns));
  if (row.cells.size() != width_.value_or(row.cells.size())) {
    throw InputError(
        fmt::format("it has {} cells, and the first record has {}, so a separator may split a value",
                    row.cells.size(), *width_));
  }
  width_ = row.cells.size();
}

void RecordMaker::watch_line_breaks(const csv::TableRow& row) {
  for (std::size_t at = 0; at < source_.columns.size(); ++at) {
    const SourceColumn& column = source_.columns[at];
    const bool is_checked_when_read = !column.field.empty() && !column.line_breaks;
    if (is_checked_when_read || row.cells[at].find_first_of("\r\n") == std::string::npos) continue;
    if (!column.line_breaks) ColumnReader(source_, at).check_text(row.cells[at]);
    if (!swallowing_line_ && spans_rows(row, at)) swallowing_line_ = row.line;
  }
}

/// Whether a cell is the end of one row and the start of a later one, as between two stray quotes.
bool RecordMaker::spans_rows(const csv::TableRow& row, std::size_t column) const {
  const auto cell = row.cells.begin() + static_cast<std::ptrdiff_t>(column);
  return std::ranges::any_of(source_.separator + std::string(",;\t|"), [&](char separator) {
    csv::TableRow first;
    first.cells.assign(row.cells.begin(), cell);
    append_cells(first, cell->substr(0, cell->find_first_of("\r\n")), separator);
    csv::TableRow last;
    append_cells(last, cell->substr(cell->find_last_of("\r\n") + 1), separator);
    last.cells.insert(last.cells.end(), cell + 1, row.cells.end());
    const std::size_t width = row.cells.size();
    if (first.cells.size() != width || last.cells.size() != width) return false;
    if (is_record(first) && is_record(last)) return true;
    std::vector<std::string> lines;
    boost::split(lines, *cell, [](char byte) { return byte == '\r' || byte == '\n'; });
    return std::any_of(lines.begin() + 1, lines.end() - 1, [&](const std::string& line) {
      csv::TableRow whole;
      append_cells(whole, line, separator);
      return whole.cells.size() == width && is_record(whole);
    });
  });
}

bool RecordMaker::is_record(const csv::TableRow& row) const {
  try {
    for (std::size_t at = 0; at < fields_.size(); ++at)
      std::ignore = cells_[at].value(row, schema_.fields[fields_[at]]);
    return !key_of(row).empty();
  } catch (const InputError&) {
    return false;
  }
}

void RecordMaker::check_quotes() const {
  if (!swallowing_line_) return;
  throw InputError(fmt::format("line {}: a stray quote may have swallowed rows. If none has, give {}",
                               *swallowing_line_, option_against(Check::kQuotes)));
}

void RecordMaker::check_against_header(std::size_t header_width) const {
  if (!width_ || *width_ <= header_width || rows_ >= kRowsThatShowAHabit) return;
  throw InputError(
      fmt::format("its rows have {} cells for {} columns, so a separator may split a value. If none does, "
                  "give {}",
                  *width_, header_width, option_against(Check::kWidth)));
}

std::string RecordMaker::key_of(const csv::TableRow& row) const {
  for (const ColumnReader& part : keys_.parts()) part.check_text(part.written(row));
  std::string key = keys_.joined(row);
  check_key(key);
  if (!source_.key.pattern.empty() && !RE2::FullMatch(key, key_pattern_))
    throw InputError(
        fmt::format("the key {} does not fit the pattern {}", in_quotes(key), source_.key.pattern));
  return key;
}

const Row& RecordMaker::read(const csv::TableRow& row) {
  check_width(row);
  check_not_missing_from_export(source_, row);
  watch_line_breaks(row);
  ++rows_;
  values_[kKeyField] = key_of(row);
  is_delete_ = delete_column_ && csv::trimmed(row.cells[*delete_column_]) == source_.deletes->cell;
  for (std::size_t at = 0; at < fields_.size() && !is_delete_; ++at) {
    const FieldIndex field = fields_[at];
    values_[field] = cells_[at].value(row, schema_.fields[field]);
    // A terminal knows a split's bare day by its midnight in the feed's zone, which may not be this file's.
    if (auto* time = dates_actions_[field] ? std::get_if<std::int64_t>(&values_[field]) : nullptr)
      *time = cells_[at].times().with_day_moved(*time, feeds_times_);
    if (std::holds_alternative<std::int64_t>(values_[field]) &&
        schema_.fields[field].type != FieldType::kTimestamp)
      watch_number(csv::trimmed(cells_[at].written(row)), field, row.line);
  }
  store::check_record_size(values_);
  return values_;
}

void RecordMaker::watch_number(std::string_view cell, FieldIndex field, std::uint64_t line) {
  const Field& declared = schema_.fields[field];
  if (is_price_[field] && std::get<std::int64_t>(values_[field]) == 0 &&
      cell.substr(0, cell.find_first_of("eE")).find_first_of("123456789") != std::string::npos) {
    throw InputError(fmt::format("field {}: the price {} would be rounded to zero: raise the field's scale",
                                 in_quotes(declared.name), in_quotes(cell)));
  }
  decimals_[field].numbers += std::get<std::int64_t>(values_[field]) == 0 ? 0 : 1;
  decimals_[field].most =
      std::max(decimals_[field].most, fraction_of(cell, source_.decimal_mark.value_or('.')).size());
  const bool is_whole = declared.type == FieldType::kInt && !source_.decimal_mark;
  if ((is_mark_proved_ && !is_whole) || cell.find_first_of(".,") == std::string::npos) return;
  const bool reads_both_ways = plain_amount(cell, '.') && plain_amount(cell, ',');
  if (reads_both_ways && is_whole) refuse_two_way(declared.name, {line, std::string(cell)});
  if (reads_both_ways && !two_way_) two_way_ = {line, std::string(cell)};
  is_mark_proved_ = is_mark_proved_ || (!reads_both_ways && !could_be_time(cell));
}

void RecordMaker::absorb(const RecordMaker& later) {
  if (!width_) width_ = later.width_;
  if (!swallowing_line_) swallowing_line_ = later.swallowing_line_;
  if (!two_way_) two_way_ = later.two_way_;
  is_mark_proved_ = is_mark_proved_ || later.is_mark_proved_;
  for (const FieldIndex field : fields_) {
    decimals_[field].numbers += later.decimals_[field].numbers;
    decimals_[field].most = std::max(decimals_[field].most, later.decimals_[field].most);
  }
  rows_ += later.rows_;
}

std::map<FieldIndex, std::size_t> RecordMaker::too_few_decimals() const {
  std::map<FieldIndex, std::size_t> most;
  for (const SourceColumn& column : source_.columns) {
    const std::optional<FieldIndex> field = schema_.find(column.field);
    if (field && decimals_[*field].numbers >= kNumbersThatShowDecimals &&
        decimals_[*field].most < column.decimals)
      most[*field] = decimals_[*field].most;
  }
  return most;
}

void RecordMaker::check_decimal_mark(char separator) const {
  if (two_way_ && !is_mark_proved_ && source_.doubts_decimal_mark) {
    throw InputError(fmt::format(
        "{}, and a source of the feed has decimal commas. Give --decimal-mark . or --decimal-mark ,",
        two_way_->describe()));
  }
  if (!two_way_ || is_mark_proved_ || separator == source_.separator) return;
  throw InputError(
      fmt::format("it has another separator than the source, {}, and nothing shows whether that mark still "
                  "parts {}. Give "
                  "--decimal-mark . or --decimal-mark ,",
                  two_way_->describe(),
                  two_way_->text.find(source_.decimal_mark.value_or('.')) == std::string::npos ? "thousands"
                                                                                               : "decimals"));
}

}  // namespace kestrel::importer
