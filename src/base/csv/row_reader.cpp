#include "base/csv/row_reader.h"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/csv/separator.h"
#include "base/record/basics.h"

namespace kestrel::csv {
namespace {

constexpr std::size_t kSampleBytes = 64 * std::size_t{1024};
constexpr std::size_t kCellGrowthBytes = 64 * std::size_t{1024};
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

/// Cuts text into lines that end in LF, CRLF or CR.
class Lines {
 public:
  explicit Lines(TextSource source) : source_(std::move(source)) {
    while (text_.size() < kSampleBytes && refill()) {
    }
    if (text_.starts_with("\xFF\xFE") || text_.starts_with("\xFE\xFF")) {
      throw InputError("the file is in UTF-16: save it as UTF-8, or give --encoding utf-16");
    }
    if (text_.starts_with(kByteOrderMark)) start_ = kByteOrderMark.size();
  }

  [[nodiscard]] std::string_view sample() const {
    return std::string_view(text_).substr(start_, kSampleBytes);
  }
  [[nodiscard]] std::uint64_t count() const { return count_; }

  /// With its ending. Empty after the last.
  std::string_view next() {
    std::size_t size = line_size();
    while (start_ + size == text_.size() && size <= kMaxRowBytes && refill()) size = line_size();
    const std::string_view line = std::string_view(text_).substr(start_, size);
    start_ += size;
    ++count_;
    return line;
  }

 private:
  [[nodiscard]] std::size_t line_size() {
    if (feed_ == std::string::npos || feed_ < start_)
      feed_ = std::min(text_.find('\n', start_), text_.size());
    const std::string_view line = std::string_view(text_).substr(start_, feed_ + 1 - start_);
    const std::size_t carriage = line.find('\r');
    return carriage == std::string::npos || line.substr(carriage) == "\r\n" ? line.size() : carriage + 1;
  }

  bool refill() {
    const std::string_view piece = source_();
    text_.erase(0, std::exchange(start_, 0));
    text_ += piece;
    feed_ = std::string::npos;
    return !piece.empty();
  }

  TextSource source_;
  std::string text_;
  std::size_t start_ = 0;
  std::size_t feed_ = std::string::npos;  ///< The next LF, or the end of the text.
  std::uint64_t count_ = 0;
};

std::string_view without_formula(std::string_view cell) {
  if (cell.empty() || (cell.front() != '=' && cell.front() != ' ')) return cell;
  const std::string_view formula = trimmed(cell);
  const bool is_text = formula.starts_with("=\"") && formula.find('"', 2) == formula.size() - 1;
  return is_text ? formula.substr(2, formula.size() - 3) : cell;
}

/// The row that the sample's end cuts has the wrong number of cells.
std::string_view whole_rows_of(std::string_view sample) {
  return sample.size() == kSampleBytes ? sample.substr(0, sample.find_last_of("\r\n")) : sample;
}

}  // namespace

class RowReader::Parser {
 public:
  Parser(TextSource source, std::optional<char> wanted, bool keeps_formulas)
      : lines_(std::move(source)), keeps_formulas_(keeps_formulas) {
    const std::string_view sample = lines_.sample();
    if (sample.starts_with("sep=") && sample.find_first_of("\r\n") == 5) {
      wanted = wanted.value_or(sample[4]);
      lines_.next();
    }
    const SeparatorChoice choice =
        wanted ? SeparatorChoice{.likeliest = *wanted} : choose_separator(whole_rows_of(sample));
    separator_ = choice.likeliest;
    rival_ = choice.rival;
    start_parser();
  }
  ~Parser() { csv_free(&csv_); }
  Parser(const Parser&) = delete;
  Parser& operator=(const Parser&) = delete;

  [[nodiscard]] char separator() const { return separator_; }
  [[nodiscard]] std::optional<char> rival() const { return rival_; }

  const TableRow* next() {
    for (row_.after_blank = false; read_row(); row_.after_blank = true) {
      if (!keeps_formulas_ && row_.text.find('"') != std::string::npos)
        std::ranges::transform(row_.cells, row_.cells.begin(), without_formula);
      const auto blank = [](std::string_view cell) { return trimmed(cell).empty(); };
      if (row_.misquoted || !std::all_of(row_.cells.begin(), row_.cells.end(), blank)) return &row_;
    }
    return nullptr;
  }

 private:
  void start_parser() {
    csv_init(&csv_, 0);
    csv_set_delim(&csv_, static_cast<unsigned char>(separator_));
    csv_set_space_func(&csv_, [](unsigned char /*character*/) { return 0; });
    csv_set_blk_size(&csv_, kCellGrowthBytes);
  }

  bool read_row() {
    std::string_view line = lines_.next();
    if (line.empty()) return false;
    // Files that were joined keep their marks.
    if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
    row_.line = lines_.count();
    row_.cells.clear();
    row_.misquoted = false;
    if (line.size() <= kMaxRowBytes && !has_quoted_cell(line)) {
      split(line.substr(0, line.find_last_not_of("\r\n") + 1));
    } else {
      parse_quoted(without_formula_signs(line));
    }
    return true;
  }

  /// A quote further inside a cell, as in 5" disk, is text.
  [[nodiscard]] bool has_quoted_cell(std::string_view line) const {
    for (std::size_t at = line.find('"'); at != std::string::npos; at = line.find('"', at + 1)) {
      std::size_t before = at;
      while (before > 0 && line[before - 1] == ' ' && separator_ != ' ') --before;
      if (before == 0 || line[before - 1] == separator_) return true;
    }
    return false;
  }

  void split(std::string_view line) {
    // Cells are short and of every length, so a branch or a call for each would cost more than this.
    ends_.resize(std::max(ends_.size(), line.size() + 1));
    std::size_t count = 0;
#pragma GCC unroll 4
    for (std::size_t at = 0; at < line.size(); ++at) {
      ends_[count] = at;
      count += line[at] == separator_ ? 1 : 0;
    }
    ends_[count] = line.size();
    row_.text = line;
    row_.cells.resize(count + 1);
    for (std::size_t cell = 0, start = 0; cell <= count; start = ends_[cell++] + 1)
      row_.cells[cell] = {line.data() + start, ends_[cell] - start};
  }

  /// Turns each cell such as ="000001" into an ordinary quoted one.
  std::string_view without_formula_signs(std::string_view line) {
    if (line.find("=\"") == std::string::npos) return line;
    rewritten_line_.clear();
    bool quoted = false;
    for (std::size_t at = 0; at < line.size(); ++at) {
      const bool starts_cell = !quoted && (at == 0 || line[at - 1] == separator_);
      if (!starts_cell || !line.substr(at).starts_with("=\"")) rewritten_line_ += line[at];
      quoted = quoted != (line[at] == '"');
    }
    return rewritten_line_;
  }

  void parse_quoted(std::string_view line) {
    characters_.clear();
    ends_.clear();
    complete_ = false;
    csv_set_opts(&csv_, CSV_STRICT | CSV_STRICT_FINI);
    for (std::size_t size = line.size(); !feed(line, size); size += line.size()) line = lines_.next();
    if (row_.misquoted) {
      csv_free(&csv_);
      start_parser();
    }
    row_.text = characters_;
    std::size_t start = 0;
    for (const std::size_t end : ends_) {
      row_.cells.push_back(std::string_view(characters_).substr(start, end - start));
      start = end;
    }
  }

  /// True once the row has ended.
  bool feed(std::string_view line, std::size_t row_size) {
    if (row_size > kMaxRowBytes) {
      throw InputError(fmt::format("line {}: the row is longer than {} bytes, or a quote is never closed",
                                   row_.line, kMaxRowBytes));
    }
    const auto on_cell = [](void* text, std::size_t size, void* self) {
      auto& parser = *static_cast<Parser*>(self);
      if (size > 0) parser.characters_.append(static_cast<const char*>(text), size);
      parser.ends_.push_back(parser.characters_.size());
    };
    const auto on_row = [](int /*ending*/, void* self) { static_cast<Parser*>(self)->complete_ = true; };
    row_.misquoted = line.empty()
                         ? csv_fini(&csv_, on_cell, on_row, this) != 0
                         : csv_parse(&csv_, line.data(), line.size(), on_cell, on_row, this) != line.size();
    return complete_ || row_.misquoted || line.empty();
  }

  Lines lines_;
  bool keeps_formulas_;
  char separator_ = ',';
  std::optional<char> rival_;
  csv_parser csv_{};
  TableRow row_;
  std::string rewritten_line_;
  std::string characters_;
  std::vector<std::size_t> ends_;
  bool complete_ = false;
};

RowReader::RowReader(TextSource source, std::optional<char> separator, bool keeps_formulas)
    : parser_(std::make_unique<Parser>(std::move(source), separator, keeps_formulas)) {}
RowReader::~RowReader() = default;

const TableRow* RowReader::next() { return parser_->next(); }
char RowReader::separator() const { return parser_->separator(); }
std::optional<char> RowReader::rival_separator() const { return parser_->rival(); }

StoredRow StoredRow::copy_of(const TableRow& row) {
  return {row.line, {row.cells.begin(), row.cells.end()}, row.misquoted, row.after_blank};
}

TableRow StoredRow::view() const { return {line, {cells.begin(), cells.end()}, misquoted, after_blank}; }

std::string_view StoredRow::cell(std::optional<std::size_t> column) const {
  return column && *column < cells.size() ? trimmed(cells[*column]) : std::string_view();
}

void keep_cells(TableRow& row, std::vector<char>& text) {
  const std::size_t start = text.size();
  const std::string_view whole = row.text;
  text.insert(text.end(), whole.begin(), whole.end());
  if (whole.empty()) {
    for (const std::string_view cell : row.cells) text.insert(text.end(), cell.begin(), cell.end());
  }
  row.text = std::string_view(text.data(), text.size()).substr(start);
  for (std::size_t at = 0; std::string_view & cell : row.cells) {
    if (!whole.empty()) at = static_cast<std::size_t>(cell.data() - whole.data());
    cell = row.text.substr(at, cell.size());
    at += cell.size();
  }
}

}  // namespace kestrel::csv
