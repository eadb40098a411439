#include "tools/drafting/outline.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <deque>

#include "base/csv/column_name.h"
#include "base/csv/line_pattern.h"
#include "base/record/text.h"
#include "tools/drafting/header.h"
#include "tools/drafting/remarks.h"
#include "tools/importer/row_lots.h"

namespace kestrel::drafting {
namespace {

using csv::StoredRow;
using Names = std::vector<std::string>;

constexpr std::size_t kSampleRows = 2 * kRowsSearchedForHeader;
constexpr std::size_t kMostLinesAround = 100;
/// In a smaller file, a number is too often just above the count by chance.
constexpr std::uint64_t kRecordsThatShowACount = 20;

std::size_t count_known_names(const StoredRow& row, const Names& names) {
  const auto is_known = [&](const std::string& cell) {
    return std::ranges::any_of(names, [&](const std::string& name) { return csv::same_header(name, cell); });
  };
  return static_cast<std::size_t>(std::ranges::count_if(row.cells, is_known));
}

/// Up to its last filled cell.
std::size_t filled_width(const StoredRow& row) {
  return static_cast<std::size_t>(row.cells.rend() -
                                  std::find_if(row.cells.rbegin(), row.cells.rend(), csv::is_filled));
}

/// Whether two neighbours could be one number, with a comma before its thousands or its decimals.
bool may_have_split_number(const StoredRow& row) {
  static const RE2 kNumber(R"([-$£€]*(\d{1,3},\d{3}\.\d+|\d+,\d{1,4}))");
  return std::ranges::adjacent_find(row.cells, [](const std::string& one, const std::string& next) {
           return RE2::FullMatch(one + "," + next, kNumber);
         }) != row.cells.end();
}

TableStart guess_table_start(std::span<const StoredRow> rows, const importer::ImportOptions& options,
                             const Names& known_names) {
  if (options.header_line > 0U) {
    const auto at = static_cast<std::size_t>(std::ranges::find(rows, *options.header_line, &StoredRow::line) -
                                             rows.begin());
    if (at == rows.size())
      throw InputError(fmt::format("no row near the top starts on line {}", *options.header_line));
    return {at, at + 1};
  }
  Names known = known_names;
  known.insert(known.end(), options.column_names.begin(), options.column_names.end());
  // One name alone may be a title's label or a ticker.
  const auto score = [&](const StoredRow& row) {
    const std::size_t count = count_known_names(row, known);
    return count > 1 ? count : 0;
  };
  const TableStart start = find_table(rows, score);
  static const RE2 kOpening("HDR|HEADER");
  const bool opens = !start.header && start.first_row + 1 < rows.size() &&
                     RE2::FullMatch(std::string(rows[start.first_row].cell(0)), kOpening);
  if (!start.header) return {.first_row = start.first_row + (opens ? 1 : 0)};
  const StoredRow& header = rows[*start.header];
  const bool is_sure = score(header) > 0 || names_above_values(rows, *start.header) > 0 ||
                       std::ranges::any_of(header.cells, is_key_name);
  const bool is_record = options.header_line == 0U || (!options.column_names.empty() && !is_sure);
  return is_record ? TableStart{.first_row = *start.header} : start;
}

/// Reads a file once, and keeps only its first and last rows.
class Outliner {
 public:
  Outliner(const importer::InputFile& file, const importer::ImportOptions& options,
           const importer::Source* kept)
      : options_(options), kept_(kept), rows_(file.text(options.encoding), options.separator) {
    while (top_.size() < kSampleRows) {
      const csv::TableRow* row = rows_.next();
      if (row == nullptr) break;
      top_.push_back(StoredRow::copy_of(*row));
    }
    if (top_.empty()) throw InputError("the file is empty");
  }

  Outline run(const Names& known_names) {
    const TableStart start = guess_table_start(top_, options_, known_names);
    const std::span<const StoredRow> sample = std::span(top_).subspan(start.first_row);
    const Names header = start.header ? top_[*start.header].cells : Names();
    name_columns(header, sample);
    const RemarkJudge judge(sample, outline_.names.size(), likely_key(known_names));
    check_unsplit(header, sample, judge);
    TableBody body(header);
    for (const StoredRow& row : sample) {
      if (&row == sample.data() && start.header && judge.is_units(row)) {
        declare_between(row);
      } else {
        take_all(std::array{row.view()}, judge, body);
      }
    }
    importer::read_in_lots([&] { return rows_.next(); },
                           [&](std::span<const csv::TableRow> rows) {
                             take_all(rows, judge, body);
                             return true;
                           });
    split_tail(judge);
    for (const StoredRow& row : std::span(top_).first(start.header.value_or(start.first_row)))
      outline_.source.above.push_back(declare(row, &importer::Source::above));
    for (const StoredRow& row : tail_)
      outline_.source.below.push_back(declare(row, &importer::Source::below));
    return std::move(outline_);
  }

 private:
  using Lines = Names importer::Source::*;

  void name_columns(const Names& header, std::span<const StoredRow> sample) {
    importer::Source& source = outline_.source;
    source.separator = rows_.separator();
    source.has_header = !header.empty();
    const std::optional<char> rival = rows_.rival_separator();
    const auto has_rival = [&](const std::string& cell) { return cell.find(*rival) != std::string::npos; };
    if (rival && (header.empty() || std::ranges::any_of(header, has_rival))) {
      throw InputError(fmt::format("both {} and {} fit as the separator: give --separator",
                                   in_quotes({&source.separator, 1}), in_quotes({&*rival, 1})));
    }
    const Names& given = options_.column_names;
    const std::size_t width = table_width(header, sample);
    if (!given.empty() &&
        (given.size() < width || given.size() > (header.empty() ? sample.front().cells : header).size()))
      throw InputError(
          fmt::format("--columns has {} names, and the file has {} columns", given.size(), width));
    const Names& written = header.empty() ? given : header;
    for (std::size_t at = 0; at < std::max(width, given.size()); ++at)
      source.columns.push_back({.header = std::string(at < written.size() ? csv::trimmed(written[at]) : "")});
    source.trim = std::ranges::any_of(header, [](const std::string& it) { return it.starts_with(' '); });
    outline_.names = given.empty() ? source.labels() : given;
    if (header.empty())
      outline_.notes.emplace_back("Found no header. If the file has one, give --header-line");
    if (!header.empty() && !given.empty())
      outline_.notes.push_back(fmt::format("Took {} for the header. If it is a record, give --header-line 0",
                                           in_quotes(csv::line_text(header))));
  }

  /// A later file's numbers are held against the feed's, but a first file has only its header.
  void check_unsplit(const Names& header, std::span<const StoredRow> sample, const RemarkJudge& judge) const {
    const auto is_split = [&](const StoredRow& row) {
      return row.cells.size() > header.size() && may_have_split_number(row);
    };
    const auto is_whole = [&](const StoredRow& row) {
      return judge.reads_like_record(row) && !judge.is_trailer(row, 0) && !is_split(row);
    };
    if (options_.overruled.contains(importer::Check::kWidth) || header.empty() || rows_.separator() != ',' ||
        std::ranges::none_of(sample, is_split) || std::ranges::any_of(sample, is_whole))
      return;
    throw InputError(
        "its rows have more cells than its header, so a separator may split a number. If none does, give " +
        option_against(importer::Check::kWidth));
  }

  /// Empty columns at the end are none, unless the header names them.
  static std::size_t table_width(const Names& header, std::span<const StoredRow> sample) {
    const StoredRow first = header.empty() ? sample.front() : StoredRow{.cells = header};
    std::size_t width = filled_width(first);
    for (const StoredRow& row : sample) {
      if (row.cells.size() == first.cells.size()) width = std::max(width, filled_width(row));
    }
    return std::max<std::size_t>(width, 1);
  }

  [[nodiscard]] std::size_t likely_key(const Names& known_names) const {
    const Names& names = outline_.names;
    auto key = std::ranges::find_if(names, [&](const std::string& name) {
      return !known_names.empty() && csv::same_header(name, known_names.front());
    });
    if (key == names.end()) key = std::ranges::find_if(names, is_named_like_symbol);
    return key == names.end() ? 0 : static_cast<std::size_t>(key - names.begin());
  }

  void take_all(std::span<const csv::TableRow> rows, const RemarkJudge& judge, TableBody& body) {
    std::vector<const csv::TableRow*> taken;
    for (const csv::TableRow& row : rows) {
      const RowKind kind = body.classify(row);
      if (kind == RowKind::kRepeatedHeader) continue;
      if (kind == RowKind::kOtherHeader && !other_table_) other_table_ = row.line;
      if (judge.is_title(row)) titles_.push_back(row.line);
      taken.push_back(&row);
    }
    const std::size_t kept = std::max(kMostLinesAround, options_.footer_rows.value_or(0));
    while (!tail_.empty() && tail_.size() + taken.size() > kept) settle_first();
    for (std::size_t left = taken.size(); const csv::TableRow* row : taken)
      left-- > kept ? settle(*row) : tail_.push_back(StoredRow::copy_of(*row));
  }

  void settle_first() {
    settle(tail_.front().view());
    tail_.pop_front();
  }

  /// The row is a record, or stands among them.
  void settle(const csv::TableRow& row) {
    if (row.line == other_table_ && !options_.footer_rows) refuse_other_table();
    if (!titles_.empty() && titles_.front() == row.line) {
      titles_.pop_front();
      declare_between(StoredRow::copy_of(row));
    } else {
      ++records_;
    }
  }

  [[noreturn]] void refuse_other_table() const {
    throw InputError(fmt::format(
        "line {} may start another table, and rows below it read like records. Give --footer-rows with the "
        "number of rows at the end that are no records, or 0",
        *other_table_));
  }

  /// Leaves only the lines below the table in the tail.
  void split_tail(const RemarkJudge& judge) {
    std::size_t end = tail_.size() - std::min(tail_.size(), options_.footer_rows.value_or(0));
    if (!options_.footer_rows) {
      if (other_table_)
        end = static_cast<std::size_t>(std::ranges::find(tail_, *other_table_, &StoredRow::line) -
                                       tail_.begin());
      const auto is_record = [&](const StoredRow& row) {
        return judge.reads_like_record(row) && !judge.is_trailer(row, 0);
      };
      if (std::any_of(tail_.begin() + static_cast<std::ptrdiff_t>(end), tail_.end(), is_record))
        refuse_other_table();
      while (end > 0 &&
             (judge.is_trailer(tail_[end - 1], records_ + end - 1) || judge.is_title(tail_[end - 1].view())))
        --end;
      if (end > 1 && judge.may_be_summary(tail_[end - 1])) {
        throw InputError(fmt::format(
            "line {} has {}, which may sum up the records. Give --footer-rows with the number of rows at "
            "the end that are no records, or 0",
            tail_[end - 1].line, in_quotes(csv::line_text(tail_[end - 1].cells))));
      }
    }
    while (end-- > 0) settle_first();
  }

  void declare_between(const StoredRow& row) {
    Names& between = outline_.source.between;
    const std::string line = csv::line_text(row.cells);
    if (std::ranges::any_of(between,
                            [&](const std::string& it) { return csv::LinePattern(it).matches(line); }))
      return;
    if (between.size() == kMostLinesAround)
      throw InputError(fmt::format("line {}: over {} lines among the records read like titles", row.line,
                                   kMostLinesAround));
    between.push_back(declare(row, &importer::Source::between));
  }

  std::string declare(const StoredRow& row, Lines place) {
    const std::string line = csv::line_text(row.cells);
    const auto fits = [&](const std::string& it) { return csv::LinePattern(it).matches(line, records_); };
    const Names earlier = kept_ == nullptr ? Names() : kept_->*place;
    const auto found = std::ranges::find_if(earlier, fits);
    std::string pattern = found == earlier.end() ? new_pattern(row, place) : *found;
    const bool is_settled = found != earlier.end() || options_.overruled.contains(importer::Check::kCount) ||
                            pattern.find("<count+") != std::string::npos;
    // Where pages are printed among the records, only the last line tells.
    const bool may_tell = place == &importer::Source::below ||
                          (place == &importer::Source::above && outline_.source.between.empty());
    if (may_tell && !is_settled && tells_of_short_file(line, records_)) {
      throw InputError(fmt::format(
          "line {} has {} beside {} records, so the file may be cut short. If it is whole, give {}", row.line,
          in_quotes(line), records_, option_against(importer::Check::kCount)));
    }
    outline_.notes.push_back(fmt::format("Took line {} for no record: {}", row.line, in_quotes(pattern)));
    return pattern;
  }

  [[nodiscard]] std::string new_pattern(const StoredRow& row, Lines place) const {
    static const RE2 kCounts(R"((?i)\b(records?|rows?|count|lines)\b)");
    std::string plain = csv::pattern_for(row.cells);
    const bool speaks_of_count = place == &importer::Source::above && RE2::PartialMatch(plain, kCounts);
    if (place != &importer::Source::below && !speaks_of_count) return plain;
    for (std::uint64_t extra = 0; extra <= (records_ < kRecordsThatShowACount ? 0 : 2); ++extra) {
      std::string pattern = csv::pattern_for(row.cells, records_ + extra);
      if (extra > 0) RE2::GlobalReplace(&pattern, "<count>", fmt::format("<count+{}>", extra));
      if (pattern != plain) return pattern;
    }
    return plain;
  }

  const importer::ImportOptions& options_;
  const importer::Source* kept_;
  csv::RowReader rows_;
  std::vector<StoredRow> top_;
  std::deque<StoredRow> tail_;
  std::deque<std::uint64_t> titles_;          ///< The lines in the tail that read like titles.
  std::optional<std::uint64_t> other_table_;  ///< The line of its header.
  std::uint64_t records_ = 0;                 ///< Above the tail.
  Outline outline_;
};

}  // namespace

std::vector<std::string> Outline::own_names() const {
  if (!source.has_header) return names;
  Names header;
  for (const importer::SourceColumn& column : source.columns) header.push_back(column.header);
  return header;
}

Outline outline_of(const importer::InputFile& file, const importer::ImportOptions& options,
                   const Names& known_names, const importer::Source* kept) {
  return Outliner(file, options, kept).run(known_names);
}

bool is_named_like_symbol(std::string_view name) {
  constexpr auto kSymbols =
      std::to_array<std::string_view>({"symbol", "ticker", "key", "trading symbol", "tradingsymbol"});
  return std::ranges::count(kSymbols, csv::bare_name(name)) > 0;
}

}  // namespace kestrel::drafting
