#include "terminal/valuation/security_name.h"

#include <algorithm>
#include <ranges>
#include <regex>
#include <sstream>

#include "terminal/valuation/vocabulary.h"

namespace kestrel::holdings_file {
namespace {

bool is_like_funds_ticker(std::string_view symbol) { return symbol.size() == 5 && symbol.ends_with('x'); }

}  // namespace

Name::Name(std::string_view text, const Entry& entry)
    : text_(text.substr(0, kLongestName)),
      symbol_(squeezed(entry.holding.symbol)),
      words_(words_of(text_)),
      is_face_value_(entry.may_be_face_value()),
      is_numbered_(is_security_number(entry.holding.symbol)) {
  for (std::size_t at = 1; at < words_.size(); ++at) {
    if (is_legal_form(words_[at])) tail_ = at + 1;
  }
  says_fund_ = is_open_fund() || has({"fund", "funds", "fd", "fonds"});
  is_fund_ = says_fund_ || has({"index", "idx", "portfolio", "retirement", "aggregate", "lifestrategy"}) ||
             (has({"admiral"}) && words_[0] != "admiral") ||
             (tail_ == 0 && !words_.empty() &&
              (is_fund_brand(words_[0]) || spans_maturities() ||
               (is_fund_house(words_[0]) && !has({"chase", "frn", "mtn", "nt", "notes", "pfd"}))));
}

Reading Name::reading() const {
  Reading reading = has_terms() ? Reading::kContract : Reading::kShare;
  if (says_fund_ && ends_with_contract_on_fund(words_)) reading = Reading::kContract;
  if (has_unknown_remark()) reading = std::max(reading, Reading::kUnknown);
  // What is written on a share names it last.
  if (tail_ == 0 && !is_fund_ && words_.size() > 2 && words_.back() == symbol_ && words_[0][0] != symbol_[0])
    reading = std::max(reading, Reading::kUnknown);
  if (follows_symbol() || gears_issuer()) reading = std::max(reading, Reading::kOtherUnit);
  for (std::size_t at = 0; at < words_.size(); ++at) reading = std::max(reading, reading_of(at));
  return reading;
}

bool Name::is_surely_fund() const {
  if (!is_fund_) return false;
  if (is_open_fund() || is_fund_brand(words_[0]) || spans_maturities()) return true;
  // Fund houses and closed-end funds have bonds of their own.
  const bool may_be_bond = is_face_value_ || text_.find('%') != std::string_view::npos;
  if (has({"bond", "bonds", "debt", "treasury", "gilt", "income", "municipal", "yield", "aggregate"}))
    return !may_be_bond || says_fund_ || has({"trust"});
  // A company that serves funds has more words after that one.
  const auto fund = std::ranges::find(words_ | std::views::drop(1), "fund");
  return !may_be_bond && fund != words_.end() &&
         (fund + 1 == words_.end() || is_legal_form(fund[1]) || describes_share(fund[1]));
}

bool Name::is_open_fund() const {
  return is_like_funds_ticker(symbol_) || has({"etns", "etf", "etfs", "etn", "etp", "etc", "ucits", "sicav"});
}

bool Name::is_listed_debt_or_preferred() const {
  if (text_.find('%') != std::string_view::npos) return true;
  // A company's own name may start with any word, and a receipt's says what it stands for.
  const auto says_so = [](const std::string& word) {
    return is_one_of(word, {"due", "notes", "debentures", "pfd", "pref", "preferred", "preference"});
  };
  return !is_american_receipt() && !has({"ordinary", "common"}) &&
         (has_terms() || std::ranges::any_of(words_ | std::views::drop(1), says_so));
}

bool Name::is_debt() const {
  return text_.find('%') != std::string_view::npos || labels_debt(text_) || has({"due"}) ||
         (is_face_value_ && is_numbered_);
}

bool Name::says_not_long() const {
  if (words_.empty() || has({"long"})) return false;
  const bool is_remark =
      has({"position", "sale"}) || squeezed(text_.substr(text_.find_last_of("(-") + 1)) == "short";
  return is_one_of(words_.back(), {"closed", "borrowed", "watchlist"}) || has({"sold", "unvested"}) ||
         (has({"short"}) && is_remark) ||
         (labels_shorts(text_) && !is_fund_ &&
          (tail_ > 0 || words_.back() == "short" || words_[0] == "short"));
}

bool Name::has_own_ticker(const std::string& symbol) const {
  static const std::regex ending(R"(.+[-./ ](W|WS|WT|R|RT)([-./ ]?[A-C])?|[A-Z]{4}(W|WS|R)|.+[+^])");
  static const std::regex preferred(R"(.+([-/ ]PR?|\.PR|PR|[$^p])[-./ ]?[A-Z]?|[A-Z]{4}[MNOP])");
  return (has({"warrant", "warrants", "wt", "wts", "right", "rights", "rt", "rts"}) &&
          std::regex_match(symbol, ending)) ||
         (has({"pfd", "pref", "preferred", "preference"}) && std::regex_match(symbol, preferred));
}

bool Name::is_preferred_under_short_ticker() const {
  return symbol_.size() <= 3 && !has_digit(symbol_) && !is_fund_ && !is_american_receipt() &&
         has({"pfd", "pref", "preferred", "preference"});
}

bool Name::is_american_receipt() const {
  return !is_fund_ && !is_one_of(symbol_, {"adr", "ads"}) &&
         (has({"adr", "adrs", "ads", "gdr"}) || (has({"american"}) && has({"depositary", "depository"})));
}

bool Name::has(Choices words) const {
  return std::ranges::any_of(words_, [&](const std::string& word) { return is_one_of(word, words); });
}

bool Name::has_unknown_remark() const {
  const std::size_t start = text_.rfind('(');
  if (start == std::string_view::npos || is_fund_ || is_american_receipt() || has({"common", "ordinary"}))
    return false;
  const std::string_view remark = text_.substr(start + 1);
  return !remark.empty() && remark[0] >= 'a' && remark[0] <= 'z' &&
         remark.find(' ') != std::string_view::npos && !is_plain_note(remark) &&
         !std::ranges::all_of(words_of(remark), describes_share);
}

bool Name::spans_maturities() const {
  static const std::regex span(R"(\d(\+|-\d\d?) ?(year|yr|month))", std::regex::icase);
  if (is_face_value_ || words_[0] == symbol_) return false;
  return (has({"term"}) && has({"short", "intermediate", "long"}) && has({"bond"})) ||
         (has_digit(text_) && std::regex_search(text_.begin(), text_.end(), span));
}

bool Name::follows_symbol() const {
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

bool Name::gears_issuer() const {
  static const std::regex factor(R"(x\d\d?|\d\d?x)");
  if (is_fund_ || tail_ > 0 || symbol_.empty() || !has_digit(text_)) return false;
  const auto issuer = std::ranges::find(words_, symbol_[0], [](const std::string& word) { return word[0]; });
  return issuer != words_.begin() && issuer != words_.end() &&
         std::ranges::any_of(words_, [](const std::string& word) { return std::regex_match(word, factor); });
}

bool Name::is_issuers(std::size_t at) const {
  if (!is_one_of(words_[at], {"future", "forward", "option", "bill", "bond", "note", "fixed", "preferred",
                              "right", "turbo", "swap", "perpetual", "cvr"}))
    return false;
  if (at > 0) return at < tail_ && !has({"senior", "call", "put"});
  return words_.size() > 1 && words_[1] != symbol_ && !is_number(words_[1]) &&
         !is_one_of(words_[1], {"on", "auf", "sur", "due", "long", "short", "bull", "bear"});
}

Reading Name::reading_of(std::size_t at) const {
  const std::string& word = words_[at];
  if (word == symbol_) return Reading::kShare;
  if (word.starts_with("warrant") && !word.starts_with("warranty")) return Reading::kOtherUnit;
  if (names_wrapper(word) ||
      (word == "depositary" && at > 0 && is_one_of(words_[at - 1], {"canadian", "brazilian"})))
    return Reading::kOtherUnit;
  if (word.starts_with("optionsschein") || word.starts_with("bezugsrecht")) return Reading::kOtherUnit;
  const bool is_at_an_end = at == 0 || at + 1 == words_.size();
  if (is_at_an_end && is_one_of(word, {"call", "put", "calls", "puts"}) && !has({"covered"}))
    return Reading::kContract;
  if (is_issuers(at) || says_fund_) return Reading::kShare;
  if (labels_contract(word)) return is_fund_ && !has({"index"}) ? Reading::kShare : Reading::kContract;
  if (is_fund_) return Reading::kShare;
  if (labels_debt(word) || (word == "cd" && at > 0) ||
      is_one_of(word, {"unsecured", "subordinated", "perpetual", "at1"}))
    return Reading::kContract;
  const bool is_series_of_receipts =
      is_one_of(word, {"dep", "depositary"}) && has({"ser", "series"}) && !has({"american", "adr", "ads"});
  const bool is_award = word == "restricted" && has({"unit", "units", "award", "awards"});
  if (labels_other_security(word) || is_series_of_receipts || is_award) return Reading::kOtherUnit;
  return at < tail_ || has_plain_tail() || describes_share(word) ? Reading::kShare : Reading::kUnknown;
}

bool Name::has_plain_tail() const {
  // A second line is a comment, in which only the words that are known count.
  return tail_ == 0 || words_[tail_] == "of" || text_.find_first_of("\n\t<") != std::string_view::npos ||
         has({"common", "ordinary", "ord", "adr", "ads"}) || (has({"american"}) && has({"shares"}));
}

bool Name::has_terms() const {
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
  if (is_fund_) {
    return (is_dated && (has_strike || has({"call", "put"}))) ||
           (has_coupon && !says_fund_ && (is_dated || (is_face_value_ && !is_surely_fund())));
  }
  if (is_dated || has_coupon || (has_strike && words_.size() > 2 && is_number(words_[words_.size() - 2])))
    return true;
  std::size_t figures = 0;
  std::istringstream stream{std::string(text_)};
  std::string token;
  for (stream >> token; stream >> token;) {
    if (is_number_of_debt(token)) return true;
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

bool names_fund(std::string_view text, const valuation::Holding& holding) {
  // The name must say so itself: a company's ticker may look like a mutual fund's.
  const Name name(text,
                  {.holding = {.symbol = is_like_funds_ticker(squeezed(holding.key)) ? "" : holding.key},
                   .quantity = holding.quantity});
  return name.is_surely_fund() || name.is_listed_debt_or_preferred();
}

bool names_company(std::string_view text) {
  const std::vector<std::string> words = words_of(text);
  return !words.empty() && is_legal_form(words.back()) && words.back() != "inc" && !may_name_fund(text);
}

bool may_name_fund(std::string_view text) {
  const Name name(text, Entry());
  return name.is_fund() || name.reading() >= Reading::kOtherUnit ||
         (!name.is_company() && (labels_debt(text) || mentions(text, {"treasury", "trust", "credit"})));
}

}  // namespace kestrel::holdings_file
