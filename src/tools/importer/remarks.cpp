#include "tools/importer/remarks.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <regex>
#include <span>
#include <sstream>

#include "base/csv/column_name.h"
#include "base/csv/header.h"

namespace kestrel::importer {
namespace {

/// A lone cell with this many more words than any other in its column is a sentence.
constexpr std::size_t kWordsOfASentence = 3;
constexpr std::size_t kLongestTicker = 6;
constexpr std::size_t kShortestSectionWord = 5;
constexpr std::size_t kLongestLabel = 40;

constexpr auto kLabelWords = std::to_array<std::string_view>(
    {"total",      "totals",     "subtotal", "grand",   "sum",      "summe",   "gesamt", "average",
     "count",      "record",     "records",  "row",     "rows",     "lines",   "number", "trailer",
     "footer",     "eof",        "end",      "file",    "report",   "data",    "page",   "source",
     "generated",  "created",    "creation", "updated", "exported", "printed", "last",   "date",
     "time",       "timestamp",  "as",       "of",      "on",       "at",      "note",   "copyright",
     "disclaimer", "downloaded", "checksum", "stand",   "trl"});

std::size_t first_filled(const csv::TableRow& row) {
  return static_cast<std::size_t>(std::ranges::find_if(row.cells, csv::is_filled) - row.cells.begin());
}

bool is_sparse(const csv::TableRow& row) { return std::ranges::count_if(row.cells, csv::is_filled) <= 2; }

/// A name may have the other marks of a label.
bool is_no_name(std::string_view cell) {
  return cell.ends_with(':') || cell.starts_with("# ") || cell.starts_with("//");
}

/// Such as "(37 rows)", with which a database's client ends a table.
bool is_count_in_brackets(std::string_view cell) {
  static const std::regex kCount(R"(\(\d{1,9} (rows|records)\))");
  return cell.size() <= kLongestLabel && std::regex_match(cell.begin(), cell.end(), kCount);
}

/// Such as ABRpA, a preferred share, or NIFTY BANK. ETFs and FIXED INCOME are titles.
bool may_be_symbol(std::string_view cell) {
  const auto is_small = [](char letter) { return letter >= 'a' && letter <= 'z'; };
  std::istringstream words(csv::folded_name(cell));
  if (std::any_of(std::istream_iterator<std::string>(words), {}, csv::is_section_word)) return false;
  if (std::ranges::none_of(cell, is_small)) return true;
  return cell.find(' ') == std::string::npos &&
         std::ranges::any_of(cell.substr(1), [](char letter) { return letter >= 'A' && letter <= 'Z'; });
}

/// Such as "ON    250321C00040000", whose root may be any word.
bool is_option_symbol(std::string_view cell) {
  static const std::regex kSymbol(R"([A-Z]{1,6} +\d{6}[CP][\d.]+)");
  return cell.size() <= kLongestLabel && std::regex_match(cell.begin(), cell.end(), kSymbol);
}

bool is_suspect(const csv::TableRow& row, std::size_t first) {
  const std::string_view cell = csv::trimmed(row.cells[first]);
  return is_lone(row) || is_no_name(cell) || is_label(cell) ||
         (row.cells.size() > 3 && has_label_mark(cell) && is_sparse(row));
}

}  // namespace

bool has_label_mark(std::string_view cell) {
  return cell.ends_with(':') || cell.find(": ") != std::string::npos || cell.starts_with("# ") ||
         cell.starts_with("* ") || cell.starts_with("**") || cell.starts_with("--") ||
         cell.starts_with("==") || cell.starts_with("//") || cell.starts_with("©");
}

bool is_label_word(std::string_view word) { return std::ranges::count(kLabelWords, word) > 0; }

bool is_label(std::string_view cell) {
  const std::size_t end = cell.find_first_of(":=0123456789");
  if (end != std::string::npos && (end == 0 || (cell[end] > '/' && cell[end] <= '9' && cell[end - 1] != ' ')))
    return false;
  const std::string_view label = cell.substr(0, end);
  if (label.size() < 3 || label.size() > kLongestLabel) return false;
  const std::string bare = csv::bare_name(label);
  if (!is_label_word(std::string_view(bare).substr(0, bare.find(' ')))) return false;
  std::istringstream words(bare);
  return std::all_of(std::istream_iterator<std::string>(words), {}, is_label_word) && !is_option_symbol(cell);
}

bool is_lone(const csv::TableRow& row) {
  const std::size_t first = first_filled(row);
  return first < row.cells.size() &&
         std::ranges::none_of(std::span(row.cells).subspan(first + 1), csv::is_filled);
}

bool may_be_trailer(const csv::TableRow& row) {
  const std::string start(csv::trimmed(row.cells[first_filled(row)]).substr(0, kLongestLabel));
  return std::regex_search(start, std::regex(R"(\S +\S+ +\S|^\d{1,4}([-/.])\w{1,3}\1\d{2,4})"));
}

RemarkFinder::Style RemarkFinder::Style::of(std::string_view cell) {
  cell = csv::trimmed(cell);
  Style style{.words = cell.empty() ? 0U : 1U,
              .only_words = !cell.empty() && cell.find_first_of("0123456789") == std::string::npos,
              .label = has_label_mark(cell)};
  for (std::size_t at = 0; at < cell.size(); ++at) {
    style.words += cell[at] == ' ' && cell[at - 1] != ' ' ? 1 : 0;
    style.lower_case = style.lower_case || (cell[at] >= 'a' && cell[at] <= 'z');
    style.capital = style.capital || (cell[at] >= 'A' && cell[at] <= 'Z');
  }
  return style;
}

void RemarkFinder::Style::widen(const Style& other) {
  *this = {std::max(words, other.words), lower_case || other.lower_case, capital || other.capital,
           only_words || other.only_words, label || other.label};
}

void RemarkFinder::preview(const csv::TableRow& row) {
  if (row.misquoted || is_suspect(row, first_filled(row))) return;
  styles_.resize(std::max(styles_.size(), row.cells.size()));
  for (std::size_t column = 0; column < row.cells.size(); ++column)
    styles_[column].widen(Style::of(row.cells[column]));
}

RowSense RemarkFinder::judge(const csv::TableRow& row) {
  if (row.misquoted || styles_.empty()) return RowSense::kRecord;
  const std::size_t first = first_filled(row);
  if (first >= styles_.size()) return RowSense::kRecord;
  RowSense sense = RowSense::kRecord;
  if (is_suspect(row, first)) {
    sense = judge_suspect(row, first);
  } else {
    styles_[first].widen(Style::of(row.cells[first]));
  }
  records_ += sense == RowSense::kRecord ? 1 : 0;
  return sense;
}

bool RemarkFinder::is_title(const csv::TableRow& row) const {
  const std::size_t column = first_filled(row);
  if (row.misquoted || styles_.size() < 2 || column >= styles_.size()) return false;
  const std::string_view cell = csv::trimmed(row.cells[column]);
  const Style& usual = styles_[column];
  const Style style = Style::of(cell);
  if (csv::is_section_word(csv::folded_name(cell)) && cell.size() >= kShortestSectionWord) return true;
  // A record with no values keeps its separators. A row without them is a title where titles are expected.
  const bool bare = row.cells.size() == 1;
  if (bare && (records_ <= 1 || row.after_blank || (style.only_words && !usual.only_words))) return true;
  if (!bare && !row.after_blank && may_be_symbol(cell)) return false;
  if (style.lower_case && style.capital && !(usual.lower_case && usual.capital))
    return bare || style.only_words || style.words > usual.words;
  // BRK B and NIFTY 50 are keys.
  const bool ends_in_word = style.only_words && cell.size() - cell.rfind(' ') > 3;
  return (style.words > usual.words && (bare || ends_in_word)) ||
         (bare && style.only_words && cell.size() > kLongestTicker);
}

bool RemarkFinder::counts_records(const csv::TableRow& row) const {
  return is_sparse(row) && is_label(csv::trimmed(row.cells[first_filled(row)])) &&
         std::ranges::count(row.cells, std::to_string(records_), csv::trimmed) > 0;
}

bool has_own_name(const csv::TableRow& row, std::size_t key) {
  const std::string_view label = csv::trimmed(row.cells[key]);
  if (key != first_filled(row) || !is_label_word(csv::folded_name(label))) return false;
  const std::string start = csv::folded_name(label);
  const auto is_name = [&](std::string_view cell) {
    const std::string name = csv::folded_name(cell);
    const std::string word = name.substr(0, name.find(' '));
    return word.starts_with(start) && !is_label_word(word);
  };
  return std::ranges::any_of(std::span(row.cells).subspan(key + 1), is_name) &&
         std::ranges::any_of(row.cells, csv::is_value);
}

RowSense RemarkFinder::judge_by_key(const csv::TableRow& row, std::size_t key) const {
  const std::string_view first = csv::trimmed(row.cells[first_filled(row)]);
  const std::string_view cell = csv::trimmed(row.cells[key]);
  const std::string count = std::to_string(records_);
  const bool labelled = is_label(first);
  if (cell.empty() || key >= styles_.size()) return RowSense::kRemark;
  if (counts_records(row)) return RowSense::kRemark;
  const bool names_total = csv::folded_name(first).find("total") != std::string::npos;
  const bool is_full = !is_sparse(row) && !labelled && !names_total;
  if (key == first_filled(row)) {
    // SUM 26 and NOTE 2030 may be keys.
    const std::size_t figure = cell.find_first_of("0123456789");
    const bool is_numbered = figure != std::string::npos && !has_label_mark(cell) &&
                             cell.substr(figure, cell.find(' ', figure) - figure) != count;
    return is_full || is_numbered ? RowSense::kDoubtful : RowSense::kRemark;
  }
  // The first cell may be a name, which can end as a label does.
  const Style& usual = styles_[key];
  const Style style = Style::of(cell);
  const bool is_like_keys = style.words <= usual.words && (usual.lower_case || !style.lower_case) &&
                            (style.capital || !usual.capital || !usual.only_words);
  if (is_full && is_like_keys && !is_no_name(first)) return RowSense::kRecord;
  return is_full || is_like_keys ? RowSense::kDoubtful : RowSense::kRemark;
}

RowSense RemarkFinder::judge_suspect(const csv::TableRow& row, std::size_t column) const {
  const std::string_view cell = csv::trimmed(row.cells[column]);
  const Style& usual = styles_[column];
  const Style style = Style::of(cell);
  const bool lone = is_lone(row);
  const bool labelled = is_label(cell);
  const bool unusual = style.words > usual.words || (style.lower_case && !usual.lower_case);
  const bool counts_rows = counts_records(row);
  // A full row such as "Note 2030,99.5" may be a record.
  const bool has_gaps =
      static_cast<std::size_t>(std::ranges::count_if(row.cells, csv::is_filled)) < styles_.size();
  const bool is_summary =
      labelled && unusual &&
      (has_gaps || counts_rows || csv::folded_name(cell).find("total") != std::string::npos);
  if (lone && is_count_in_brackets(cell)) return RowSense::kRemark;
  if ((style.label && !usual.label) || is_summary || (lone && style.words >= usual.words + kWordsOfASentence))
    return RowSense::kRemark;
  const bool is_no_ticker =
      labelled && cell.size() > kLongestTicker && cell.find_first_of("0123456789") == std::string::npos;
  if (counts_rows || is_no_ticker || (lone && labelled) || (unusual && (lone || labelled)))
    return RowSense::kDoubtful;
  return RowSense::kRecord;
}

}  // namespace kestrel::importer
