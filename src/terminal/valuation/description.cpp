#include "terminal/valuation/description.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>

#include "base/record/text.h"
#include "terminal/valuation/security_name.h"
#include "terminal/valuation/vocabulary.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

using valuation::Likeness;

constexpr double kLeastFaceValue = 1000;

/// A contract's or a bond's symbol has digits, but so has a listing such as 7203.T.
bool may_be_issuers(const std::string& symbol) {
  return !has_digit(symbol) || is_number(symbol.substr(0, symbol.find('.')));
}

/// `remedy` is what settles it besides an alias.
void question(Entry& entry, std::string_view text, const std::string& remedy, Likeness likeness) {
  valuation::Stated& stated = entry.holding.stated;
  stated.is_only_classed = false;
  if (!may_be_issuers(entry.holding.symbol) || likeness < stated.likeness) return;
  stated.likeness = likeness;
  stated.identity_question =
      fmt::format("by {}, this may be another security than the feed's {}. Give an alias by name, or {}",
                  in_quotes(text), entry.holding.symbol, remedy);
}

std::string ignoring(const Entry& entry, std::size_t column) {
  return fmt::format("--ignore-columns '{}'", entry.layout->to_ignore({column}));
}

bool classes_as_debt(std::string_view text) {
  return labels_debt(text) && (!mentions(text, {"fixed"}) || mentions(text, {"income", "interest"}));
}

/// A fund of bonds is classed under Bonds or Fixed Income too, but is seldom held in round thousands.
bool classes_as_bond(const Entry& entry, std::string_view text, bool is_type) {
  if (!classes_as_debt(text)) return false;
  const double units = std::abs(entry.quantity->approximate());
  const bool is_class = mentions(text, {"bonds", "fixed", "treasuries", "gilts", "munis", "debt"});
  const bool has_issuer =
      mentions(text, {"corporate"}) && (!is_class || units >= kLeastFaceValue || !entry.holding.name.empty());
  const bool is_round = units >= kLeastFaceValue && std::fmod(units, kLeastFaceValue / 2) == 0;
  const bool may_be_fund = !is_round && !has_issuer && !Name(entry.holding.name, entry).is_company() &&
                           !mentions(text, {"senior", "convertible", "due"}) && !has_digit(text) &&
                           (!is_type || is_class);
  return !may_be_fund;
}

/// Any further word may say which of an issuer's debts it is.
bool names_only_class(std::string_view text) {
  return std::ranges::all_of(words_of(text), [](const std::string& word) {
    return is_one_of(word, {"bond", "bonds", "fixed", "income", "interest", "anleihen"}) ||
           labels_plain_holding(word);
  });
}

/// `by_class` says that the evidence is only a word for bonds, which their funds stand under too.
void note_contract(Entry& entry, bool by_class) {
  valuation::Stated& stated = entry.holding.stated;
  const std::string& name = entry.holding.name;
  stated.may_be_fund = by_class && (name.empty() || Name(name, entry).is_fund()) &&
                       (stated.may_be_fund || !stated.is_contract);
  stated.is_contract = true;
}

bool mixes_classes(std::string_view text) {
  return (mentions(text, {"stocks", "shares", "equities"}) && !mentions(text, {"preferred", "preference"})) ||
         (mentions(text, {"equity"}) && mentions(text, {"and"}));
}

/// Whether a note or a class says what the line is. A longer note may be a plan, and a class may have shares
/// too.
bool is_about_line(std::string_view text, bool is_note) {
  if (!is_note) return !mixes_classes(text);
  if (is_plain_note(text)) return false;
  return words_of(text).size() <= 2 || text.find('%') != std::string_view::npos ||
         mentions(text, {"due", "exp", "strike", "these"}) || (has_digit(text) && labels_contract(text));
}

/// A share has no coupon, earns no interest and moves one for one with itself.
bool is_figure_of_contract(const Entry& entry, std::size_t column) {
  const std::string_view cell = entry.cell(column);
  const std::string_view heading = entry.layout->heading(column);
  if (cell.find_first_of("123456789") == std::string_view::npos) return false;
  if (heading.find("isin") != std::string_view::npos || heading.find("cusip") != std::string_view::npos ||
      is_one_of(heading, {"securityid", "secid", "identifier", "securityidentifier"}))
    return is_number_of_debt(std::string(cell));
  if (heading == "delta")
    return !cell.ends_with('%') && (cell.starts_with("0") || cell.starts_with("-0") ||
                                    (cell.starts_with('-') && entry.quantity->positive()));
  return heading.starts_with("coupon") || heading.starts_with("kupon") || heading.starts_with("accruedint") ||
         is_one_of(heading, {"stückzinsen", "ytm", "ytm%", "yieldtomaturity", "cleanprice", "price%", "kurs%",
                             "kursin%", "duration", "modifiedduration", "ytw", "yieldtoworst"});
}

/// A class, a heading or a note, and what the user can do about it.
struct Kind {
  std::string_view text;
  std::function<std::string()> remedy;
  bool is_note = false;
  bool is_type = false;
  bool has_two_kinds = false;
};

void question_class(Entry& entry, const Kind& kind) {
  const std::string_view text = kind.text;
  const bool is_contract = labels_contract(text);
  const bool is_preferred = mentions(text, {"preferred", "preference", "pfd"});
  if ((!is_contract && !is_preferred && !classes_as_debt(text)) || !is_about_line(text, kind.is_note)) return;
  // A fund is classed by what it holds, but there are options on funds too.
  // A ticker like a mutual fund's does not outweigh a corporate bond's face value.
  const bool is_like_bond = mentions(text, {"corporate"}) && entry.may_be_face_value();
  const Name name =
      is_like_bond ? Name(entry.holding.name, {.quantity = entry.quantity}) : Name(entry.holding.name, entry);
  if (name.is_surely_fund() && !(is_contract && (kind.is_note || words_of(text).size() == 1))) {
    if (mentions(text, {"corporate"})) entry.holding.stated.is_corporate_debt = true;
    return;
  }
  const bool is_only_classed =
      !is_contract && !kind.has_two_kinds && !has_digit(text) && !name.is_company() &&
      (entry.holding.stated.identity_question.empty() || entry.holding.stated.is_only_classed);
  if (is_contract || (kind.has_two_kinds && !is_preferred) || classes_as_bond(entry, text, kind.is_type)) {
    note_contract(entry, !is_contract && !kind.has_two_kinds && !has_digit(text) &&
                             (!entry.may_be_face_value() || names_only_class(text)));
    question(entry, text, kind.remedy(), is_contract ? Likeness::kClose : Likeness::kRough);
  } else if (!is_preferred) {
    question(entry, text, kind.remedy(), Likeness::kAssumed);
  } else if (const Name as_name(text, entry); !as_name.has_own_ticker(entry.holding.symbol)) {
    const bool is_issuers = name.is_company() && as_name.is_preferred_under_short_ticker();
    question(entry, text, kind.remedy(), is_issuers ? Likeness::kExact : Likeness::kClose);
  }
  entry.holding.stated.is_only_classed = is_only_classed && !entry.holding.stated.identity_question.empty();
}

}  // namespace

void question_description(Entry& entry, std::size_t column) {
  if (entry.cell(column).empty()) return;
  const Name name(entry.cell(column), entry);
  if (name.says_not_long() && entry.quantity->positive()) {
    entry.doubt("it may be short or sold. Write its quantity with a minus, or give " +
                ignoring(entry, column));
    return;
  }
  if (name.is_american_receipt()) entry.holding.stated.home_currency = "USD";
  const Reading reading = name.reading();
  if (reading == Reading::kShare || name.has_own_ticker(entry.holding.symbol)) return;
  // What has a symbol of its own is known for a contract by that, or by its class.
  if (reading == Reading::kContract && (name.is_debt() || may_be_issuers(entry.holding.symbol)))
    note_contract(entry, false);
  const Likeness likeness = reading == Reading::kUnknown ? Likeness::kRough : Likeness::kClose;
  question(entry, entry.cell(column), ignoring(entry, column),
           name.is_preferred_under_short_ticker() ? Likeness::kExact : likeness);
}

void question_kind(Entry& entry, std::size_t column, bool has_two_kinds) {
  const ColumnMap& layout = *entry.layout;
  const std::string_view cell = entry.cell(column);
  if (is_figure_of_contract(entry, column)) {
    if (Name(entry.holding.name, entry).is_surely_fund()) return;
    note_contract(entry, false);
    question(entry, layout.header.cell(column), ignoring(entry, column), Likeness::kRough);
  } else if (cell.size() >= 3 && cell.size() <= kLongestName && !is_money(cell)) {
    if (mentions(cell, {"adr", "adrs", "ads", "gdr"}) && !mixes_classes(cell) && words_of(cell).size() <= 2)
      entry.holding.stated.home_currency = "USD";
    question_class(entry, {.text = cell,
                           .remedy = [&] { return ignoring(entry, column); },
                           .is_note = layout.meaning(column) == Meaning::kRemark,
                           .is_type = layout.heading(column).ends_with("type"),
                           .has_two_kinds = has_two_kinds});
  }
}

void question_unknown_kind(Entry& entry, std::size_t column) {
  question(entry, entry.cell(column), ignoring(entry, column), Likeness::kRough);
}

void question_section(Entry& entry, std::string_view section) {
  constexpr std::size_t kMostWords = 5;
  // An account may be named for what it may hold, and its owner may be called Bill.
  if (words_of(section).size() <= kMostWords && !mentions(section, {"account", "portfolio", "bill"}))
    question_class(entry, {.text = section, .remedy = [] { return "delete that heading"; }});
}

}  // namespace kestrel::holdings_file
