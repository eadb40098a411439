#include "terminal/valuation/description.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <regex>
#include <sstream>

#include "base/record/text.h"
#include "terminal/valuation/vocabulary.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

constexpr std::size_t kLongestName = 200;
constexpr double kLeastFaceValue = 1000;

/// From the least doubtful to the most.
enum class Reading : std::uint8_t { kShare, kUnknown, kOtherUnit, kContract };

/// A name in its two parts: the issuer, up to its legal form, and what is said of the security after that.
class Name {
 public:
  Name(std::string_view text, const Entry& entry)
      : text_(text.substr(0, kLongestName)),
        symbol_(squeezed(entry.holding.symbol)),
        words_(words_of(text_)),
        is_face_value_(entry.may_be_face_value()),
        is_numbered_(is_security_number(entry.holding.symbol)) {
    for (std::size_t at = 1; at < words_.size(); ++at) {
      if (is_legal_form(words_[at])) tail_ = at + 1;
    }
    const bool has_funds_ticker = symbol_.size() == 5 && symbol_.ends_with('x');
    says_fund_ = has_funds_ticker || has({"etns", "etf", "etfs", "etn", "etp", "etc", "fund", "funds", "fd",
                                          "fonds", "ucits", "sicav"});
    is_fund_ = says_fund_ ||
               has({"index", "idx", "portfolio", "admiral", "retirement", "aggregate", "lifestrategy"}) ||
               (tail_ == 0 && !words_.empty() &&
                (is_fund_brand(words_[0]) || spans_maturities() ||
                 (is_fund_house(words_[0]) && !has({"chase", "frn", "mtn", "nt", "notes", "pfd"}))));
  }

  [[nodiscard]] Reading reading() const {
    Reading reading = has_terms() ? Reading::kContract : Reading::kShare;
    if (follows_symbol()) reading = std::max(reading, Reading::kOtherUnit);
    for (std::size_t at = 0; at < words_.size(); ++at) reading = std::max(reading, reading_of(at));
    return reading;
  }

  /// Whether it spells a bond out, and does not only have figures.
  [[nodiscard]] bool is_debt() const {
    return text_.find('%') != std::string_view::npos || labels_debt(text_) || has({"due"}) ||
           (is_face_value_ && is_numbered_);
  }

  [[nodiscard]] bool is_fund() const { return is_fund_; }

  [[nodiscard]] bool is_company() const { return tail_ > 0 && !is_fund_; }

  /// A fund may be called Short, but a company is not.
  [[nodiscard]] bool says_not_long() const {
    if (words_.empty() || has({"long"})) return false;
    const bool is_remark =
        has({"position", "sale"}) || squeezed(text_.substr(text_.find_last_of("(-") + 1)) == "short";
    return is_one_of(words_.back(), {"closed", "borrowed", "watchlist"}) || has({"sold", "unvested"}) ||
           (has({"short"}) && is_remark) ||
           (labels_shorts(text_) && !is_fund_ &&
            (tail_ > 0 || words_.back() == "short" || words_[0] == "short"));
  }

  /// Whether a warrant, a right or a preferred share has a ticker of its own, as BBB.WS and BBB-PA are.
  [[nodiscard]] bool has_own_ticker(const std::string& symbol) const {
    static const std::regex ending(R"(.+[-./ ](W|WS|WT|R|RT)([-./ ]?[A-C])?|[A-Z]{4}(W|WS|R)|.+[+^])");
    static const std::regex preferred(R"(.+([-/ ]PR?|\.PR|PR|[$^p])[-./ ]?[A-Z]?|[A-Z]{4}[MNOP])");
    return (has({"warrant", "warrants", "wt", "wts", "right", "rights", "rt", "rts"}) &&
            std::regex_match(symbol, ending)) ||
           (has({"pfd", "pref", "preferred", "preference"}) && std::regex_match(symbol, preferred));
  }

  /// One of several preferred shares nearly always has a longer ticker than its issuer's. Its price may be
  /// the share's by chance.
  [[nodiscard]] bool is_series_under_short_ticker() const {
    return symbol_.size() <= 3 && !has_digit(symbol_) && !is_fund_ &&
           has({"pfd", "pref", "preferred", "preference"}) && has({"ser", "series"});
  }

 private:
  [[nodiscard]] bool has(Choices words) const {
    return std::ranges::any_of(words_, [&](const std::string& word) { return is_one_of(word, words); });
  }

  /// One bond has one maturity, and a fund of them has "20+ Year", "1-3 Month" or "Short-Term".
  [[nodiscard]] bool spans_maturities() const {
    static const std::regex span(R"(\d(\+|-\d\d?) ?(year|yr|month))", std::regex::icase);
    if (is_face_value_) return false;
    return (has({"term"}) && has({"short", "intermediate", "long"}) && has({"bond"})) ||
           (has_digit(text_) && std::regex_search(text_.begin(), text_.end(), span));
  }

  /// A geared fund is named for the ticker that it follows. Its own stands first, or is set apart.
  [[nodiscard]] bool follows_symbol() const {
    static const std::regex gearing(
        R"(\b(\d(\.\d+)?x|leveraged?|inverse|bull|bear|ultra\w*|short|option|covered|buffer)\b)",
        std::regex::icase);
    if (words_.empty() || words_[0] == symbol_ || !has({symbol_})) return false;
    std::istringstream stream{std::string(text_)};
    bool follows_word = false;
    for (std::string token; stream >> token;) {
      if (follows_word && looks_like_ticker(token) && !token.starts_with('(') && squeezed(token) == symbol_)
        return std::regex_search(text_.begin(), text_.end(), gearing);
      follows_word = !words_of(token).empty() && !token.ends_with(':');
    }
    return false;
  }

  /// A few words for securities are also in the names of companies.
  [[nodiscard]] bool is_issuers(std::size_t at) const {
    if (!is_one_of(words_[at], {"future", "forward", "option", "bill", "bond", "note", "fixed", "preferred",
                                "right", "turbo", "swap", "perpetual", "cvr"}))
      return false;
    if (at > 0) return at < tail_ && !has({"senior", "call", "put"});
    return words_.size() > 1 && words_[1] != symbol_ && !is_number(words_[1]) &&
           !is_one_of(words_[1], {"on", "auf", "sur", "due", "long", "short", "bull", "bear"});
  }

  [[nodiscard]] Reading reading_of(std::size_t at) const {
    const std::string& word = words_[at];
    if (word == symbol_) return Reading::kShare;
    if (word.starts_with("warrant") && !word.starts_with("warranty")) return Reading::kOtherUnit;
    if (names_wrapper(word)) return Reading::kOtherUnit;
    if (word.starts_with("optionsschein") || word.starts_with("bezugsrecht")) return Reading::kOtherUnit;
    const bool is_at_an_end = at == 0 || at + 1 == words_.size();
    if (is_at_an_end && is_one_of(word, {"call", "put", "calls", "puts"}) && !has({"covered"}))
      return Reading::kContract;
    if (is_issuers(at) || says_fund_) return Reading::kShare;
    if (labels_contract(word)) return is_fund_ && !has({"index"}) ? Reading::kShare : Reading::kContract;
    if (is_fund_) return Reading::kShare;
    if (labels_debt(word) || is_one_of(word, {"unsecured", "subordinated", "perpetual", "at1"}))
      return Reading::kContract;
    const bool is_series_of_receipts =
        is_one_of(word, {"dep", "depositary"}) && has({"ser", "series"}) && !has({"american", "adr", "ads"});
    if (labels_other_security(word) || is_series_of_receipts) return Reading::kOtherUnit;
    return at < tail_ || has_plain_tail() || describes_share(word) ? Reading::kShare : Reading::kUnknown;
  }

  /// The issuer's name may go on, as in "Corp of America", and a share that is called one may say where it is
  /// from.
  [[nodiscard]] bool has_plain_tail() const {
    // A second line is a comment, in which only the words that are known count.
    return tail_ == 0 || words_[tail_] == "of" || text_.find_first_of("\n\t<") != std::string_view::npos ||
           has({"common", "ordinary", "ord", "adr", "ads"}) || (has({"american"}) && has({"shares"}));
  }

  /// A coupon, a maturity or a strike. A name may have one whole number, and a share its par value.
  [[nodiscard]] bool has_terms() const {
    static const std::regex date(
        R"(\b\d\d?[-/.]\d\d?[-/.]\d\d|\b\d\d?/\d\d\b|\b20[2-9]\d[01]\d[0-3]\d\b|)"
        R"((\b|\d)(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)(uary|ruary|ch|il|e|y|ust|t?ember|ober)?[-.' ]{0,2}\d)",
        std::regex::icase);
    static const std::regex strike(R"(\d\d(\.\d+)? ?[CP]$)");
    // What follows these is a day of purchase, or a par value such as 20/21.
    static const std::regex end(R"(\b(bought|purchased|acquired|since|ord|ordinary)\b)", std::regex::icase);
    if (!has_digit(text_)) return false;
    std::cmatch match;
    const char* const last =
        std::regex_search(text_.begin(), text_.end(), match, end) ? match[0].first : text_.end();
    const bool is_dated = std::regex_search(text_.begin(), last, date);
    const bool has_strike = std::regex_search(text_.begin(), last, strike);
    const bool has_coupon = text_.find('%') != std::string_view::npos;
    if (is_fund_) return is_dated && (has_strike || has({"call", "put"}) || (has_coupon && !says_fund_));
    if (is_dated || has_coupon || (has_strike && words_.size() > 2 && is_number(words_[words_.size() - 2])))
      return true;
    std::size_t figures = 0;
    std::istringstream stream{std::string(text_)};
    std::string token;
    for (stream >> token; stream >> token;) {
      if (std::ranges::any_of(words_of(token), introduces_par_value)) break;
      if (token.size() > 2 && token.find_first_of("CP") == 0 && is_number(token.substr(1))) return true;
      if (token.find_first_of("0123456789$") != 0) continue;
      const bool is_whole = token.find_first_of("./$¼½¾") >= token.size() - 1;
      const bool is_strike = token.size() > 2 && (token.ends_with('C') || token.ends_with('P'));
      const bool is_maturity = is_face_value_ && token.size() == 4 && token.starts_with("20");
      if (!is_whole || is_strike || is_maturity) return true;
      ++figures;
    }
    return figures > 1 && (is_face_value_ || words_[0] == symbol_);
  }

  std::string_view text_;
  std::string symbol_;
  std::vector<std::string> words_;
  std::size_t tail_ = 0;
  bool is_face_value_;
  bool is_numbered_;
  bool says_fund_ = false;
  bool is_fund_ = false;
};

/// A contract's or a bond's symbol has digits, but so has a listing such as 7203.T.
bool may_be_issuers(const std::string& symbol) {
  return !has_digit(symbol) || is_number(symbol.substr(0, symbol.find('.')));
}

/// `remedy` is what settles it besides an alias.
void question(Entry& entry, std::string_view text, const std::string& remedy, Reading reading) {
  valuation::Stated& stated = entry.holding.stated;
  if (!may_be_issuers(entry.holding.symbol) || stated.names_other_security) return;
  stated.names_other_security = reading != Reading::kUnknown;
  stated.identity_question =
      fmt::format("by {}, this may be another security than the feed's {}. Give an alias by name, or {}",
                  in_quotes(text), entry.holding.symbol, remedy);
}

std::string ignoring(const Entry& entry, std::size_t column) {
  return fmt::format("--ignore-columns '{}'", entry.layout->to_ignore({column}));
}

/// A fund of bonds is classed under Bonds or Fixed Income too, but is seldom held in round thousands.
bool classes_as_bond(const Entry& entry, std::string_view text, bool is_type) {
  if (!labels_debt(text) || (mentions(text, {"fixed"}) && !mentions(text, {"income", "interest"})))
    return false;
  const double units = std::abs(entry.quantity->approximate());
  const bool is_class = mentions(text, {"bonds", "fixed", "treasuries", "gilts", "munis"});
  const bool has_issuer = mentions(text, {"corporate", "convertible"}) &&
                          (!is_class || units >= kLeastFaceValue || !entry.holding.name.empty());
  const bool is_round = units >= kLeastFaceValue && std::fmod(units, kLeastFaceValue / 2) == 0;
  const bool may_be_fund = !is_round && !has_issuer && !Name(entry.holding.name, entry).is_company() &&
                           !mentions(text, {"senior", "due"}) && !has_digit(text) && (!is_type || is_class);
  return !may_be_fund;
}

/// `by_class` says that the evidence is only a word for bonds, which their funds stand under too.
void note_contract(Entry& entry, bool by_class) {
  valuation::Stated& stated = entry.holding.stated;
  stated.may_be_fund = by_class && entry.holding.name.empty() && (stated.may_be_fund || !stated.is_contract);
  stated.is_contract = true;
}

bool mixes_classes(std::string_view text) {
  return mentions(text, {"stocks", "shares", "equities"}) ||
         (mentions(text, {"equity"}) && mentions(text, {"and"}));
}

/// A note may speak of a good call, of the future, or of the options that the shares came from.
bool classes_as_contract(const Entry& entry, std::size_t column) {
  const std::string_view cell = entry.cell(column);
  if (!labels_contract(cell)) return false;
  if (entry.layout->meaning(column) != Meaning::kRemark || has_digit(cell)) return true;
  const std::vector<std::string> words = words_of(cell);
  return !is_one_of(words[0], {"from", "exercised", "assigned"}) &&
         (words.size() == 1 || mentions(cell, {"option", "options", "warrants", "futures"}));
}

/// A share has no coupon, earns no interest and moves one for one with itself.
bool is_figure_of_contract(const Entry& entry, std::size_t column) {
  const std::string_view cell = entry.cell(column);
  const std::string_view heading = entry.layout->heading(column);
  if (cell.find_first_of("123456789") == std::string_view::npos) return false;
  if (heading == "delta")
    return !cell.ends_with('%') && (cell.starts_with("0") || cell.starts_with("-0") ||
                                    (cell.starts_with('-') && entry.quantity->positive()));
  return heading.starts_with("coupon") || heading.starts_with("kupon") || heading.starts_with("accruedint") ||
         is_one_of(heading, {"stückzinsen", "ytm", "ytm%", "yieldtomaturity", "cleanprice", "price%", "kurs%",
                             "kursin%"});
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
  const Reading reading = name.reading();
  if (reading == Reading::kShare || name.has_own_ticker(entry.holding.symbol)) return;
  // What has a symbol of its own is known for a contract by that, or by its class.
  if (reading == Reading::kContract && (name.is_debt() || may_be_issuers(entry.holding.symbol)))
    note_contract(entry, false);
  if (name.is_series_under_short_ticker()) entry.holding.stated.is_preferred_series = true;
  question(entry, entry.cell(column), ignoring(entry, column), reading);
}

void question_kind(Entry& entry, std::size_t column, bool has_two_kinds) {
  const std::string_view cell = entry.cell(column);
  const std::string& symbol = entry.holding.symbol;
  const bool by_figure = is_figure_of_contract(entry, column);
  if (!by_figure && (cell.size() < 3 || cell.size() > kLongestName || is_money(cell))) return;
  // A longer note may be a plan, and a class may have shares too.
  const bool is_note = entry.layout->meaning(column) == Meaning::kRemark;
  const bool is_about_line = is_note
                                 ? words_of(cell).size() <= 2 || cell.find('%') != std::string_view::npos ||
                                       mentions(cell, {"due", "exp", "strike", "these"}) ||
                                       (has_digit(cell) && mentions(cell, {"calls", "puts"}) &&
                                        !mentions(cell, {"sell", "selling", "write", "covered"}))
                                 : !mixes_classes(cell);
  const bool is_contract =
      by_figure ||
      (is_about_line && (classes_as_contract(entry, column) || (has_two_kinds && labels_debt(cell)) ||
                         classes_as_bond(entry, cell, entry.layout->heading(column).ends_with("type"))));
  const bool is_preferred = is_about_line && mentions(cell, {"preferred", "preference"}) &&
                            !Name(cell, entry).has_own_ticker(symbol);
  if (!is_contract && !is_preferred) return;
  // A fund is classed by what it holds, but there are options on funds too.
  if (Name(entry.holding.name, entry).is_fund() && !(is_note && labels_contract(cell))) return;
  if (is_contract)
    note_contract(entry,
                  !by_figure && !has_two_kinds && !has_digit(cell) && !labels_contract(cell) &&
                      !(entry.may_be_face_value() && mentions(cell, {"corporate", "convertible", "senior"})));
  question(entry, by_figure ? entry.layout->header.cell(column) : cell, ignoring(entry, column),
           labels_contract(cell) ? Reading::kContract : Reading::kUnknown);
}

void question_section(Entry& entry, std::string_view section) {
  if (!labels_section(section) || mixes_classes(section) || !classes_as_bond(entry, section, false) ||
      Name(entry.holding.name, entry).is_fund())
    return;
  note_contract(entry, true);
  question(entry, section, "delete that heading", Reading::kUnknown);
}

}  // namespace kestrel::holdings_file
