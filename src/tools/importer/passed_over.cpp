#include "tools/importer/passed_over.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <regex>

#include "base/csv/column_name.h"
#include "base/record/text.h"
#include "tools/importer/remarks.h"

namespace kestrel::importer {
namespace {

/// A longer line is prose, whose numbers count nothing.
constexpr std::size_t kLongestStatement = 80;
constexpr std::size_t kMostBytesRead = 400;

/// The filled cells, in small letters. Empty if they are too long for a statement about the file.
std::string statement_of(const csv::TableRow& row, std::size_t longest = kLongestStatement) {
  // A sentence with no quotes round it falls into cells at the comma of "1,000".
  static const std::regex kSplitNumber(R"(.*[A-Za-z].* \d{1,3},\d{3}\b.*)");
  static const std::regex kSpacedThousands(
      "(^|[ :=(])(\\d{1,3})(?: |\u00a0|\u202f)(\\d{3})((?: |\u00a0|\u202f)(\\d{3}))?(?![\\w.,/:-])");
  std::string text;
  std::string_view before;
  for (const std::string_view cell : row.cells) {
    if (!csv::is_filled(cell)) continue;
    if (csv::trimmed(cell).size() > longest) return {};
    const bool goes_on = std::regex_match(fmt::format("{},{}", before, csv::trimmed(cell)), kSplitNumber) &&
                         before.find(',') == std::string::npos;
    if (!text.empty()) text += goes_on ? ',' : ' ';
    before = csv::trimmed(cell);
    text += std::regex_replace(std::string(before), kSpacedThousands, "$1$2$3$5");
    if (text.size() > longest) return {};
  }
  std::ranges::transform(text, text.begin(),
                         [](unsigned char it) { return it == '_' ? ' ' : std::tolower(it); });
  return text;
}

std::string_view first_cell(const csv::TableRow& row) {
  const auto first = std::ranges::find_if(row.cells, csv::is_filled);
  return first == row.cells.end() ? "" : csv::trimmed(*first);
}

/// `label` is the text since the figure before, and `rest` all that follows.
Figure labelled(std::uint64_t number, const std::string& label, const std::string& rest) {
  // A word that the first list lacks can only cause a needless doubt. The second only adds to other signs.
  static const std::regex kStatistic(
      R"(\b(new|(de)?list(ed|ings?)|added|expir(ed|ies)|(un)?change[ds]?|advanc\w+|declin\w+|halt(ed|s)|suspended|highs|lows|splits|bid|ask|size|volume)( today)?\W+$)");
  static const std::regex kLoss(
      R"(\b(omi[st]|skip|missing|exclu|reject|fail|error|dropped|invalid|unavailable|withheld|remaining|not |fehl|ausgelassen))");
  static const std::regex kLimit(R"(\b(limit|max(imum)?( \w+)?|per page|page ?size)\W+$)");
  const bool is_loss = std::regex_search(label, kLoss) ||
                       std::regex_search(rest.substr(0, rest.find_first_of(",;:=0123456789")), kLoss);
  return {number, !is_loss && std::regex_search(label, kStatistic), is_loss,
          std::regex_search(label, kLimit)};
}

/// Without those of dates, times, decimals and stamps such as 20250224.
std::vector<Figure> figures_in(const std::string& text) {
  static const std::regex kFigures(R"(\d+([-/:.,']\d+)*)");
  static const std::regex kWhole(R"(0*\d{1,7}|\d{1,3}([.,']\d{3}){1,2})");
  std::vector<Figure> figures;
  for (std::sregex_iterator it(text.begin(), text.end(), kFigures); it != std::sregex_iterator(); ++it) {
    std::string digits = it->str();
    if (!std::regex_match(digits, kWhole)) continue;
    std::erase_if(digits, [](unsigned char letter) { return std::isdigit(letter) == 0; });
    // What follows a labelled figure is the next one's label.
    const std::string label = it->prefix();
    const bool has_label = label.find_first_of(":=") != std::string::npos;
    figures.push_back(labelled(std::stoull(digits), label, has_label ? "" : it->suffix().str()));
  }
  return figures;
}

std::vector<std::uint64_t> whole_numbers_in(const std::string& text) {
  std::vector<std::uint64_t> numbers;
  std::ranges::transform(figures_in(text), std::back_inserter(numbers), &Figure::number);
  return numbers;
}

constexpr std::string_view kMonths =
    "jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|nov(ember)?"
    "|dec(ember)?";

/// Without dates such as "24 feb 2025" and "march 3, 2025".
std::string without_dates(const std::string& text) {
  static const std::regex kDate(fmt::format(
      R"(\b(\d\d?(st|nd|rd|th)?[ -]({0})\b([ ,-]+\d{{4}}|-\d\d)?|({0})\.? (\d\d?(st|nd|rd|th)?(,? \d{{4}})?|\d{{4}}))\b)",
      kMonths));
  return std::regex_replace(text, kDate, "date");
}

/// The whole numbers that may count records, or those that are missing. A form that is not left out here can
/// only cause a needless doubt.
std::vector<Figure> possible_counts(const std::string& text) {
  constexpr auto kOthers = std::to_array<std::string_view>({
      R"(\b\d+ ?(m?s|sec|(milli)?seconds?)\b)",  // A duration
      R"(\b((report|list|notice|edition|statement|document|export|extract|session|file|run|batch|issue|serial|bulletin|circular|settlement|job|ref|reference|version|account|bericht|lauf)\W+(no|nr)|id|seq|sequence|seq\w*\W+(no|nr))\W+\d+(?![\w-])|\bv\d+)",  // A serial number
      R"([+-]\d{4}\b|(utc|gmt)[+-]\d+)",                     // An offset
      R"(\b\d\d?\.? (de )?[^\d ]+ (de )?20\d\d\b(?![-/]))",  // A date in any language
      R"((copyright|©|\(c\))\W*20\d\d)",
      R"(\b[0-9a-f]{8}(-[0-9a-f]{4,12}){4}|\w*(\d[a-z]+\d|[a-z]\d+[a-z])\w*)",  // A checksum
  });
  static const std::regex kNoCount(fmt::to_string(fmt::join(kOthers, "|")));
  // A share such as 3/3 or 100% says that none is missing.
  static const std::regex kAll(R"((^| )((\d+)/\3(?![\d/])|100([.,]0+)? ?%))");
  return figures_in(std::regex_replace(std::regex_replace(text, kNoCount, ""), kAll, "$1 0"));
}

/// A word for records stands next to a number, or labels it. Those that merely share a line count nothing.
bool states_count(const std::string& text) {
  constexpr std::string_view kRows = R"(records|rows|lines|entries|items|(row|record)\(s\))";
  constexpr std::string_view kThings =
      "record|symbols|tickers|instruments|securities|contracts|holdings|positions|constituents|stocks|"
      "results";
  static const std::regex kCount(fmt::format(
      R"(\b(trailer|trl|eof|anzahl)\b(?!\D*\b(quantity|shares|amount|value|volume|sum|hash|checksum)\b)|\d ((data|detail|total) )?({0})|\b({0}|\w*count|end of file|(total|no\.? of|number of) ({1}))([a-z ()]*[:=]|( (in|of|the|this|file|report|total|is|sent|found|written|\w+ed))*)\W*\d)",
      kRows, kThings));
  static const std::regex kOtherCount(
      R"(\b(ac|dis)count|\b(error|warning|reject|column|field|page|share|issuer|day) ?count|\bmax(imum)?\W+(of )?(rows|records|results|items)|\b(rows|records|results|items) per page)");
  return std::regex_search(std::regex_replace(text, kOtherCount, "other"), kCount);
}

}  // namespace

bool reports_failure(const csv::TableRow& row) {
  static const std::regex kMarkup(R"(^(<[!?/a-z]|\{ *"))");
  static const std::regex kWords(
      R"(\b(error|exception|traceback|timeout|timed out|truncated|aborted|incomplete|bad gateway|gateway time|failed|limit (exceeded|reached)|limited to (the first )?\d+)\b)");
  static const std::regex kHarmless(
      R"(\b(tracking|standard|rounding) error|\b(error|failed)( count| rows| records)?[ :=]+0(?![\w.,])|\b0 failed|\b(may|might|can|could) be (\w+ or )?incomplete)");
  const std::string start = csv::folded_name(first_cell(row).substr(0, kLongestStatement));
  return std::regex_search(start, kMarkup) ||
         std::regex_search(std::regex_replace(statement_of(row), kHarmless, ""), kWords);
}

void PassedOver::add_record() {
  ++records_;
  surroundings_.add_record();
}

void PassedOver::add_heading(const csv::TableRow& row) {
  read_units(row);
  add_units(row);
}

void PassedOver::add_units(const csv::TableRow& row) {
  add_cells(row);
  read_line(row, true);
}

void PassedOver::add_remark(const csv::TableRow& row) {
  add_cells(row);
  read_units(row);
  read_ending(row);
}

void PassedOver::read_units(const csv::TableRow& row) {
  static const std::regex kUnit(
      R"((?:\b(?:in|units?:?|currency:?) +|[(\[] *)(pence|pennies|cents|paise|agorot|thousands|millions|billions|lakhs|lacs|crores|'?000'?s?|gbx|gbp|zac|zar|ila|ils|usx|usd|eur|inr|pounds|dollars|euros)\b)",
      std::regex::icase);
  static const std::regex kCurrency(
      R"((?:\b(?:[Ii]n|IN|[Cc]urrency:?) +|[(\[] *)(AED|ARS|AUD|BRL|CAD|CHF|CLP|CNH|CNY|COP|CZK|DKK|EGP|HKD|HUF|IDR|ISK|JPY|KRW|KWD|MXN|MYR|NGN|NOK|NZD|PHP|PKR|PLN|QAR|RON|RUB|SAR|SEK|SGD|THB|TRY|TWD|VND)\b)");
  static const std::regex kMinorUnit(R"(\b(pence|GB[pXx]|ZAc|USd)\b)");
  const std::string text = fmt::to_string(fmt::join(row.cells, " ")).substr(0, kMostBytesRead);
  for (const std::regex* unit : {&kUnit, &kCurrency, &kMinorUnit}) {
    for (std::sregex_iterator it(text.begin(), text.end(), *unit); it != std::sregex_iterator(); ++it)
      units_.emplace(it->str(1), row.line);
  }
}

void PassedOver::add_footer(const csv::TableRow& row) { read_ending(row); }

void PassedOver::add_other_table(const csv::TableRow& row, bool is_header) {
  add_cells(row);
  if (is_lone(row)) {
    read_ending(row);
  } else if (is_header) {
    surroundings_.add_line(row, {}, false);
  }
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

void PassedOver::read_line(const csv::TableRow& row, bool is_heading) {
  static const std::regex kPage(
      R"(\b(page|seite|p(a|á)gin|sid[ae]|stron|part|teil|chunk)|页|頁|ページ|\d (of|von|de|di|van|av|af|sur|z|из) \d)");
  const std::string text = without_dates(statement_of(row, kMostBytesRead));
  surroundings_.add_line(row, possible_counts(text), is_heading, std::regex_search(text, kPage));
  read_count(row);
}

void PassedOver::read_count(const csv::TableRow& row) {
  static const std::regex kSomeOf(R"(\b(\d[\d,.']*) of (\d[\d,.']*)|\bpage \d+ ?/ ?\d+)");
  static const std::regex kPeriod(R"(\b(day|week|month|quarter|session) \d+ of \d+)");
  const std::string text = std::regex_replace(without_dates(statement_of(row)), kPeriod, "");
  if (std::smatch parts; std::regex_search(text, parts, kSomeOf)) {
    std::string both = parts.str();
    std::ranges::replace(both, '/', ' ');
    const std::vector<std::uint64_t> numbers = whole_numbers_in(both);
    missing_pages_.reset();
    if (numbers.size() == 2 && numbers[0] < numbers[1])
      missing_pages_ = fmt::format("line {} says {}", row.line, in_quotes(parts.str()));
    return;
  }
  std::vector<std::uint64_t> numbers = whole_numbers_in(text);
  if (numbers.empty() || !states_count(text)) return;
  counts_.push_back({row.line, std::move(numbers), text.find("lines") != std::string::npos, records_});
}

void PassedOver::read_ending(const csv::TableRow& row) {
  read_line(row, false);
  if (!failure_ && reports_failure(row))
    failure_ = fmt::format("line {} reads like an error message: {}", row.line, in_quotes(first_cell(row)));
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
