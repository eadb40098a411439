#include "terminal/valuation/remarks.h"

#include <algorithm>
#include <iterator>
#include <regex>
#include <set>
#include <sstream>

#include "terminal/valuation/surroundings.h"
#include "terminal/valuation/vocabulary.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

using Role = Entry::Role;

/// A longer text is a disclaimer, which speaks of everything that a reader might do.
constexpr std::size_t kLongestRemark = 160;
constexpr std::size_t kLongestMark = 3;
constexpr std::size_t kWordsOfSubject = 4;

constexpr std::string_view kExcerpt = "the file may have only some of the holdings";

constexpr std::string_view kUnknownRemark =
    "this remark is not understood. If it changes nothing that is held, delete it";

bool is_amount(std::string_view cell) { return is_money(cell) && !is_zero_amount(cell); }

/// A sentence may be a general warning, or explain how shorts are written. It must point at rows to count.
bool speaks_of_shorts(std::string_view text) {
  if (!labels_shorts(text) || mentions(text, {"minus", "negative", "parentheses", "brackets"})) return false;
  if (!is_sentence(text) && !text.ends_with('.')) return true;
  return mentions(text, {"short", "shorts"}) &&
         mentions(text, {"below", "above", "following", "these", "all", "held", "sold", "is", "are"}) &&
         !mentions(text, {"may", "risk", "risks"});
}

/// The star or the "(a)" that a footnote starts with.
std::string_view mark_of(std::string_view text) {
  const std::string_view mark =
      text.substr(0, text.starts_with('*') ? text.find_first_not_of('*') : text.find(' '));
  return mark.size() <= kLongestMark && !mark.empty() &&
                 (mark.starts_with('*') || mark.ends_with(')') || mark == "†")
             ? mark
             : "";
}

/// What can be missing without a change to the total.
bool names_accessory(std::string_view word) {
  return is_one_of(
      word, {"cost",      "gain",        "gains",     "change",   "interest",   "yield",       "return",
             "returns",   "performance", "price",     "prices",   "quote",      "quotes",      "pending",
             "unsettled", "accrued",     "dividends", "percent",  "percentage", "percentages", "numbers",
             "fees",      "commissions", "services",  "features", "protection", "insurance",   "coverage",
             "sipc",      "fdic",        "ratings",   "research", "closed"});
}

bool names_holdings(const std::string& word) {
  return labels_contract(word) || labels_cash(word) || mentions_positions(word) ||
         is_one_of(word,
                   {"holding",     "holdings", "account",   "accounts",    "assets",      "securities",
                    "shares",      "stocks",   "equities",  "bonds",       "funds",       "etfs",
                    "derivatives", "loan",     "loans",     "investments", "crypto",      "ira",
                    "isa",         "pension",  "portfolio", "comptes",     "titres",      "cuentas",
                    "valores",     "conti",    "titoli",    "konten",      "wertpapiere", "rekeningen"});
}

/// The first thing that a sentence names is what it is about: "Prices of funds" and "Fund prices", but "Funds
/// with no price". Holdings may also lack a figure, or be left out of one.
bool is_about_holdings(std::string_view sentence) {
  const std::vector<std::string> words = words_of(sentence);
  bool is_about = mentions(sentence, {"money"}) && labels_cash(sentence);
  for (std::size_t at = 0; at < words.size(); ++at) {
    const std::string_view next = at + 1 < words.size() ? std::string_view(words[at + 1]) : "";
    if (names_accessory(words[at]) &&
        (at == 0 || !is_about ||
         is_one_of(words[at - 1], {"exclude", "excludes", "include", "missing", "from"})))
      return false;
    if (words[at] == "zero" && is_one_of(next, {"quantity", "balance", "shares"})) return false;
    is_about = is_about || (names_holdings(words[at]) && !names_accessory(next) && next != "number");
  }
  return is_about;
}

/// No export has what another firm holds, and what only a total leaves out for want of a price has its row.
bool is_about_scope(std::string_view sentence) {
  if (has_digit(sentence) || mentions(sentence, {"some", "unavailable", "available", "could", "unable"}))
    return false;
  return mentions(sentence, {"elsewhere", "away", "external"}) ||
         squeezed(sentence).find("outsideassets") != std::string::npos ||
         (mentions(sentence, {"other"}) &&
          mentions(sentence, {"institutions", "firms", "brokers", "banks"})) ||
         (mentions(sentence, {"unpriced"}) && mentions(sentence, {"total", "totals", "value"}));
}

/// It sends the reader elsewhere for other holdings, or for one kind of them.
bool points_at_more(std::string_view sentence) {
  if (!is_about_holdings(sentence) || is_about_scope(sentence)) return false;
  const std::vector<std::string> words = words_of(sentence);
  const bool refers = mentions(sentence, {"file", "report", "sheet", "tab", "separate", "separately"});
  return std::ranges::adjacent_find(words, [&](const std::string& word, const std::string& next) {
           const bool is_kind = names_holdings(next) && !mentions_positions(next) &&
                                !is_one_of(next, {"account", "accounts", "holding", "holdings", "assets",
                                                  "securities", "investments", "portfolio"});
           return word == "your" && (next == "other" || (refers && is_kind));
         }) != words.end();
}

bool omits(std::string_view sentence) {
  const std::string letters = squeezed(sentence);
  return std::ranges::any_of(
      Choices{"exclud", "notinclud", "notshow", "notlist", "notdisplay", "notload", "notavailable",
              "notreported", "notexported", "leftout", "incomplete", "omit", "hidden", "unavailable",
              "couldnot", "unableto", "missing", "nichtenthalten", "noninclus"},
      [&](std::string_view part) { return letters.find(part) != std::string::npos; });
}

/// A total that adds up is no excuse, since it lacks the same holdings.
bool speaks_of_omission(std::string_view sentence) {
  const bool is_general = mentions(sentence, {"may"}) && !mentions(sentence, {"your"});
  return omits(sentence) && !is_general && is_about_holdings(sentence) && !is_about_scope(sentence);
}

/// A disclaimer is the same for everybody, so only a sentence about the reader's own holdings counts.
bool tells_of_omission(std::string_view text) {
  if (text.size() <= kLongestRemark) return speaks_of_omission(text);
  for (std::size_t start = 0, end = 0; start < text.size(); start = end + 1) {
    end = std::min(text.find(". ", start), text.size());
    const std::string_view sentence = text.substr(start, end - start);
    if (mentions(sentence, {"your", "some"}) && mentions(sentence, {"positions", "holdings", "accounts"}) &&
        speaks_of_omission(sentence))
      return true;
  }
  return false;
}

/// As in "Plus 200 shares at the bank." A limit of insurance is no holding.
bool speaks_of_holding(std::string_view text) {
  static const std::regex count(R"((^|\s)\d[\d,.]* (shares|units|contracts|[A-Z]{2,5} (at|in|held))\b|)"
                                R"(\b([Ss]hort|[Ll]ong) \d[\d,.]* [A-Z]{1,5}\b)");
  static const std::regex amount(R"((\$|€|£|USD ?|EUR ?|GBP ?)[1-9])");
  if (!has_digit(text) || text.starts_with('#') || !is_remark(text) ||
      mentions(text, {"represents", "equals", "per", "covered", "up"}))
    return false;
  return std::regex_search(text.begin(), text.end(), count) ||
         (labels_cash(text) && !mentions(text, {"sipc", "fdic", "insured", "protected", "protection"}) &&
          std::regex_search(text.begin(), text.end(), amount));
}

class Remarks {
 public:
  explicit Remarks(std::span<const Entry> entries) {
    for (const Entry& entry : entries) {
      if (!entry.is_counted()) continue;
      ++lines_;
      if (first_ == nullptr) first_ = entry.row;
      last_ = entry.row;
      numbers_rows_ = numbers_rows_ || (is_number(entry.cell(0)) && entry.layout->account != 0);
      for (const Column column : {entry.layout->account, entry.layout->asset_class}) {
        if (!entry.cell(column).empty()) groups_.insert(entry.cell(column));
      }
      if (entry.holding.kind == valuation::Holding::Kind::kCash) continue;
      ++instruments_;
      if (entry.quantity->sign() < 0) short_symbols_.insert(entry.holding.symbol);
      has_values_ = has_values_ && entry.value;
      if (entry.quantity->positive()) note_long(entry);
    }
  }

  /// Each of these gives the reason for a doubt, or nothing.
  [[nodiscard]] std::string_view of_any(const csv::StoredRow& row, const csv::StoredRow* header) const {
    const bool is_nil =
        std::ranges::any_of(row.cells, is_money) && std::ranges::none_of(row.cells, is_amount);
    for (std::size_t column = 0; column < row.cells.size(); ++column) {
      const std::string_view cell = row.cells[column];
      const bool has_nil = is_nil || is_zero_amount(row.cell(column + 1));
      if (!has_nil && tells_of_omission(cell)) return kExcerpt;
      if (cell.size() > kLongestRemark) {
        if (speaks_of_line(cell)) return kUnknownRemark;
        continue;
      }
      const bool says_short = (speaks_of_shorts(cell) && !has_nil) ||
                              (header != nullptr && is_amount(cell) && labels_shorts(header->cell(column)));
      if (says_short && (short_symbols_.empty() || points_at_long(row, cell)))
        return "it speaks of shorts that have no minus. Write them with one, or delete this row";
      if (speaks_of_holding(cell)) return kExcerpt;
      if (!has_values_ && is_remark(cell) && mentions(cell, {"quantity", "quantities", "qty"}) &&
          !is_plain_remark(cell))
        return "this note on the quantities is not understood. If they are as written, delete it";
    }
    return is_unknown_remark(row) ? kUnknownRemark : "";
  }

  [[nodiscard]] std::string_view of_row_in_table(const Entry& entry) const {
    const auto says_unheld = [&](const std::string& cell) {
      return (labels_unheld(cell) || labels_imagined(cell)) && !groups_.contains(cell) &&
             !mentions(cell, {"gain", "gains", "profit", "p", "pnl"});
    };
    if (std::ranges::any_of(entry.row->cells, says_unheld) &&
        (entry.role == Role::kTotal || entry.row < last_))
      return "the rows that it speaks of may not be held. If they are, delete it";
    // A row with figures is a note only once they have been found to add up.
    if (entry.role == Role::kNote && !entry.quantity && !entry.value) {
      const std::string text = text_of(*entry.row);
      if (text.size() <= kLongestRemark && entry.row->cells.size() > 1 && is_sentence(text) &&
          speaks_of_holding(text))
        return kExcerpt;
      if (miscounts(text)) return "it counts other rows than the file has. If none is missing, delete it";
      if (is_unknown_heading(entry, text))
        return "this heading is not understood. If the rows below are held as they are written, delete it";
    }
    return of_any(*entry.row, nullptr);
  }

 private:
  /// The lines' own values excuse a sentence only if it speaks of something else.
  [[nodiscard]] bool is_unknown_remark(const csv::StoredRow& row) const {
    const std::string text = text_of(row);
    if (text.size() > kLongestRemark || std::ranges::any_of(row.cells, is_zero_amount)) return false;
    const std::string_view mark = mark_of(text);
    const bool is_marked = marks_of_longs_.contains(mark);
    const bool is_between = &row > first_ && &row < last_ && text.starts_with('#');
    const bool is_prose =
        std::ranges::any_of(row.cells, is_sentence) || squeezed(text.substr(0, text.find(':'))) == "note";
    if (!is_marked && !is_between && !is_prose) return false;
    if (is_plain_note(text) || is_plain_remark(text) ||
        (!is_marked && is_plain_title(text) && !text.ends_with('.')))
      return false;
    if (speaks_of_shorts(text) && !points_at_long(row, text)) return false;  // Their minus shows it.
    std::vector<std::string> words = words_of(text.substr(mark.size()));
    if (is_marked || is_between || names_long(text)) {
      // What it is about comes first.
      words.resize(std::min(words.size(), kWordsOfSubject));
      return std::ranges::none_of(words, marks_notice);
    }
    const bool is_notice =
        !points_at_more(text) && std::ranges::any_of(words, marks_notice) && !mentions(text, {"i", "my"}) &&
        !(mentions(text, {"some", "only"}) && mentions_positions(text) && is_about_holdings(text));
    if (is_notice || count_in(text) || omits(text)) return false;
    return !has_values_ || is_about_holdings(text) ||
           mentions(text, {"these", "below", "above", "following"});
  }

  /// A disclaimer may name a firm that is also held, but not "your MSFT shares".
  [[nodiscard]] bool speaks_of_line(std::string_view text) const {
    std::istringstream stream{std::string(text)};
    for (std::string last, word; stream >> word; last = word) {
      if ((long_symbols_.contains(last) && is_one_of(word, {"shares", "position", "holding"})) ||
          (is_one_of(last, {"your", "Your"}) && long_symbols_.contains(word)))
        return true;
    }
    return false;
  }

  [[nodiscard]] bool names_long(std::string_view text) const {
    // In a text that is all in capitals, many words are tickers.
    if (is_sentence(text) && text.find_first_of("aeiou") == std::string_view::npos) return false;
    std::istringstream stream{std::string(text)};
    return std::any_of(std::istream_iterator<std::string>(stream), {}, [&](const std::string& word) {
      return word.size() > 1 && long_symbols_.contains(word.substr(0, word.find_last_not_of(".,:;") + 1));
    });
  }

  /// As a footnote does by its mark, a sentence by a symbol, and a total by standing below.
  [[nodiscard]] bool points_at_long(const csv::StoredRow& row, std::string_view text) const {
    if ((labels_total(text) && below_longs_.contains(&row)) || marks_of_longs_.contains(mark_of(text)) ||
        names_long(text))
      return true;
    std::istringstream stream{std::string(text)};
    return std::any_of(std::istream_iterator<std::string>(stream), {}, [&](const std::string& word) {
      return word.size() > 1 && looks_like_ticker(word) && !short_symbols_.contains(word) &&
             !is_common_currency(word) && has_digit(text) && is_sentence(text);
    });
  }

  void note_long(const Entry& entry) {
    below_longs_.insert(entry.row + 1);
    long_symbols_.insert(entry.holding.symbol);
    for (const std::string_view cell : entry.row->cells) {
      if (cell.empty() || (!cell.ends_with('*') && !cell.ends_with(')') && !cell.ends_with("†"))) continue;
      for (std::size_t size = 1; size <= std::min(kLongestMark, cell.size()); ++size)
        marks_of_longs_.insert(cell.substr(cell.size() - size));
    }
  }

  /// A trailer is a number alone, and may count the header and itself.
  [[nodiscard]] bool miscounts(const std::string& text) const {
    constexpr std::size_t kLongestCount = 5;
    if (const std::optional<double> count = count_in(text)) return count != lines_ && count != instruments_;
    if (numbers_rows_ || !is_number(text) || groups_.contains(text)) return false;
    if (text.find_first_not_of("0123456789") != std::string::npos) return true;
    return text.size() <= kLongestCount && (std::stod(text) < lines_ || std::stod(text) > lines_ + 2);
  }

  /// A cell alone in the column of accounts or classes is one of them only if the other rows leave that
  /// column to it, or have it too.
  [[nodiscard]] bool is_unknown_heading(const Entry& entry, const std::string& text) const {
    return entry.row < last_ && !groups_.empty() && !groups_.contains(text) && !is_remark(text) &&
           !labels_section(text) && !is_plain_title(text);
  }

  std::set<std::string_view> groups_;
  const csv::StoredRow* first_ = nullptr;
  const csv::StoredRow* last_ = nullptr;
  double lines_ = 0;
  double instruments_ = 0;
  std::set<const csv::StoredRow*> below_longs_;
  std::set<std::string_view> long_symbols_;
  std::set<std::string_view> marks_of_longs_;
  std::set<std::string_view> short_symbols_;
  bool has_values_ = true;
  bool numbers_rows_ = false;
};

}  // namespace

void doubt_remarks(const std::vector<Table>& tables, std::span<const Entry> entries, RowDoubts& doubts) {
  // A line that is in doubt for good is the better place to start, and often has the same cause.
  if (std::ranges::any_of(
          entries, [](const Entry& entry) { return entry.role == Role::kHolding && !entry.takes_alias; }))
    return;
  const Remarks remarks(entries);
  const auto note = [&](const csv::StoredRow& row, std::string_view reason) {
    if (!reason.empty()) doubts.try_emplace(&row, reason);
  };
  const bool are_several = std::ranges::count(tables, Table::Kind::kHoldings, &Table::kind) > 1;
  for (const Table& table : tables) {
    if (table.kind == Table::Kind::kTitles) {
      for (const csv::StoredRow& row : table.rows) note(row, remarks.of_any(row, table.header));
    }
    if (table.kind != Table::Kind::kHoldings || table.title == nullptr) continue;
    note(*table.title, remarks.of_any(*table.title, nullptr));
    if (are_several && labels_imagined(table.title->cell(0)))
      note(*table.title, "the rows below may not be held. If they are, delete this title");
  }
  for (const Entry& entry : entries) {
    if ((entry.role == Role::kNote || entry.role == Role::kTotal) && !entry.is_filtered_out())
      note(*entry.row, remarks.of_row_in_table(entry));
  }
}

}  // namespace kestrel::holdings_file
