#include "terminal/valuation/wording.h"

#include <algorithm>
#include <array>
#include <regex>

#include "base/csv/column_name.h"
#include "base/csv/header.h"

namespace kestrel::holdings_file {
namespace {

bool is_small(char character) { return character >= 'a' && character <= 'z'; }
bool is_capital(char character) { return character >= 'A' && character <= 'Z'; }
bool is_letter(char character) { return is_small(character) || is_capital(character); }

bool is_part_of_word(char character) {
  return is_letter(character) || (character >= '0' && character <= '9') ||
         static_cast<unsigned char>(character) > 0x7F;
}

bool is_contract_word(std::string_view word) {
  return is_one_of(
      word, {"option", "options", "opt",     "optstk", "optidx", "fop",     "call",     "calls",        "put",
             "puts",   "future",  "futures", "fut",    "futstk", "futidx",  "forward",  "forwards",     "fwd",
             "swap",   "swaps",   "cfd",     "cfds",   "leaps",  "warrant", "warrants", "optionsschein"});
}

struct CurrencyMark {
  std::size_t at = 0;
  std::size_t size = 0;
  std::string_view currency;
};

/// The longer of two signs that end alike comes first. The yen's sign is also the yuan's, so it names
/// neither.
constexpr auto kSigns = std::to_array<std::pair<std::string_view, std::string_view>>({{"US$", "USD"},
                                                                                      {"CA$", "CAD"},
                                                                                      {"AU$", "AUD"},
                                                                                      {"HK$", "HKD"},
                                                                                      {"NZ$", "NZD"},
                                                                                      {"C$", "CAD"},
                                                                                      {"A$", "AUD"},
                                                                                      {"S$", "SGD"},
                                                                                      {"R$", "BRL"},
                                                                                      {"$", "$"},
                                                                                      {"€", "EUR"},
                                                                                      {"£", "GBP"},
                                                                                      {"₹", "INR"},
                                                                                      {"₩", "KRW"},
                                                                                      {"¥", ""}});

std::optional<CurrencyMark> find_code(std::string_view text) {
  for (std::size_t at = 0; at + 3 <= text.size(); ++at) {
    if (!is_capital(text[at])) continue;
    const bool alone =
        (at == 0 || !is_letter(text[at - 1])) && (at + 3 == text.size() || !is_letter(text[at + 3]));
    if (alone && is_common_currency(text.substr(at, 3))) return CurrencyMark{at, 3, text.substr(at, 3)};
  }
  return {};
}

std::optional<CurrencyMark> find_currency(std::string_view text) {
  if (const auto code = find_code(text)) return code;
  for (const auto& [sign, currency] : kSigns) {
    if (const std::size_t at = text.find(sign); at != std::string_view::npos)
      return CurrencyMark{at, sign.size(), currency};
  }
  return {};
}

}  // namespace

bool is_sentence(std::string_view text) {
  std::size_t words = 1;
  std::size_t small_words = 0;
  for (std::size_t at = 1; at < text.size(); ++at) {
    if (text[at - 1] != ' ' || text[at] == ' ') continue;
    ++words;
    small_words += is_small(text[at]) ? 1 : 0;
  }
  if (words >= 12) return true;
  if (words < 4 || small_words == 0) return false;
  const bool has_prose =
      mentions(text, {"is", "are", "not", "please", "subject", "results", "prices", "data", "information",
                      "purposes", "provided", "delayed", "this", "sind", "ist", "ohne"});
  return small_words > 1 ? has_prose || text.ends_with('.') : has_prose && text.ends_with('.');
}

bool is_one_of(std::string_view text, Choices choices) {
  return std::ranges::find(choices, text) != choices.end();
}

std::vector<std::string> words_of(std::string_view text) {
  std::vector<std::string> words;
  bool within = false;
  for (const char character : csv::folded_name(text)) {
    const bool part = is_part_of_word(character);
    if (part && !within) words.emplace_back();
    if (part) words.back() += character;
    within = part;
  }
  return words;
}

std::string squeezed(std::string_view text) {
  std::string letters = csv::folded_name(text);
  std::erase_if(letters, [](char character) { return !is_part_of_word(character); });
  return letters;
}

bool mentions(std::string_view text, Choices words) {
  return std::ranges::any_of(words_of(text), [&](const std::string& word) { return is_one_of(word, words); });
}

bool is_blank(std::string_view cell) { return cell.empty() || csv::is_placeholder(cell); }

bool has_digit(std::string_view text) { return text.find_first_of("0123456789") != std::string_view::npos; }

bool is_zero(std::string_view text) { return text.find_first_not_of("0.,") == std::string_view::npos; }

bool is_zero_amount(std::string_view text) { return has_digit(text) && is_zero(without_currency(text)); }

bool looks_like_ticker(std::string_view text) {
  return std::ranges::any_of(text, is_capital) && std::ranges::none_of(text, is_small) &&
         text.find(' ') == std::string_view::npos && !text.starts_with('#');
}

bool is_security_number(const std::string& symbol) {
  static const std::regex number(R"([A-Z]{2}[A-Z0-9]{9}\d|[A-Z0-9]\d{2}[A-Z0-9]{5}\d)");
  return (symbol.size() == 9 || symbol.size() == 12) && std::regex_match(symbol, number);
}

bool is_number_of_debt(const std::string& number) {
  if (!is_security_number(number)) return false;
  const auto is_lettered = [&](std::size_t at) {
    return is_capital(number[at]) || is_capital(number[at + 1]);
  };
  if (number.size() == 9) return is_lettered(6) && !is_capital(number[0]);
  return number.starts_with("XS") ||
         ((number.starts_with("US") || number.starts_with("CA")) && is_lettered(8));
}

bool labels_total(std::string_view text) {
  const std::vector<std::string> words = words_of(text);
  const auto is_total = [](std::string_view word) {
    return is_one_of(word,
                     {"total", "totals", "subtotal", "subtotals", "sum", "summe", "zwischensumme", "gesamt",
                      "gesamtsumme", "gesamtwert", "totaal", "totale", "totalt", "totaux", "合計", "合计"});
  };
  return !words.empty() && (is_total(words.front()) || is_total(words.back()));
}

bool labels_whole(std::string_view text) {
  return is_one_of(squeezed(text), {"all", "allaccounts", "combined", "consolidated", "overall", "alle"});
}

bool labels_cash(std::string_view text) {
  return mentions(text, {"cash", "fcash", "sweep", "bargeld", "geldmarkt", "liquidität", "guthaben",
                         "liquidités", "efectivo"}) ||
         squeezed(text).find("moneymarket") != std::string::npos;
}

bool states_cash(std::string_view text) {
  constexpr std::size_t kMostWords = 8;
  return text.find_first_of("123456789") != std::string_view::npos && labels_cash(text) &&
         words_of(text).size() <= kMostWords;
}

bool labels_section(std::string_view text) {
  const std::vector<std::string> words = words_of(text);
  return !words.empty() && !looks_like_ticker(text) && std::ranges::all_of(words, csv::is_section_word);
}

bool ends_with_contract_on_fund(const std::vector<std::string>& words) {
  return words.size() > 1 && is_one_of(words[words.size() - 2], {"etf", "etfs", "fund", "funds", "trust"}) &&
         is_contract_word(words.back()) && words.back() != "swap";
}

bool labels_contract(std::string_view text) {
  const std::vector<std::string> words = words_of(text);
  if (std::ranges::none_of(words, is_contract_word)) return false;
  // "Stocks & Options" leaves it open.
  if (is_one_of(words[0], {"stocks", "equities"}) &&
      (words[1] == "and" || text.find_first_of("/&") != std::string_view::npos))
    return false;
  return !mentions(text, {"etf", "etfs", "fund", "funds"}) || ends_with_contract_on_fund(words) ||
         (is_contract_word(words[0]) && words[1] == "on");
}

bool labels_debt(std::string_view text) {
  const auto is_debt = [](const std::string& word) {
    return word.ends_with("anleihe") ||
           is_one_of(
               word,
               {"bond",     "bonds",      "note",        "notes",      "nt",           "nts",          "bill",
                "bills",    "fixed",      "debenture",   "debentures", "frn",          "mtn",          "perp",
                "anleihen", "obligation", "obligations", "obligatie",  "obbligazione", "obbligazioni", "bono",
                "bonos",    "treasuries", "gilts",       "munis",      "debt"});
  };
  return !mentions(text, {"etf", "etfs", "fund", "funds"}) && std::ranges::any_of(words_of(text), is_debt);
}

bool labels_other_security(std::string_view word) {
  return word.ends_with("zertifikat") ||
         is_one_of(word,
                   {"wt",          "wts",     "wrt",      "rt",    "rts",         "right",     "rights",
                    "droits",      "diritti", "derechos", "pfd",   "pref",        "preferred", "preference",
                    "convertible", "cvr",     "bsa",      "turbo", "certificate", "rsu",       "rsus"});
}

bool is_sold_word(std::string_view word) {
  return is_one_of(word, {"sold", "verkauft", "vendu", "vendido", "venduto", "verkocht"});
}

bool is_account_word(std::string_view word) {
  return is_one_of(word,
                   {"cash", "margin", "long", "short", "term", "individual", "joint", "taxable", "brokerage",
                    "traditional", "roth", "ira", "401k", "isa", "sipp", "tfsa", "rrsp", "pea"});
}

bool labels_plain_holding(std::string_view text) {
  if (mentions(text, {"etf", "etfs", "etc", "etn", "etp", "fund", "funds", "fonds", "reit", "trust"}))
    return !labels_contract(text);
  const std::vector<std::string> words = words_of(text);
  // A mark has no words, and none that is known.
  return words.empty() == text.empty() && std::ranges::all_of(words, [](const std::string& word) {
           return is_account_word(word) ||
                  is_one_of(word, {"equity", "equities", "eq", "stock", "stocks", "stk", "share", "shares",
                                   "sh", "common", "cs", "ordinary", "preferred"}) ||
                  is_one_of(word, {"adr", "gdr", "american", "depositary", "depository", "receipt",
                                   "receipts", "aktie", "aktien", "action", "actions", "azione", "azioni",
                                   "acciones", "aandelen"}) ||
                  is_one_of(word, {"us", "domestic", "foreign", "international", "global", "emerging",
                                   "developed", "markets"}) ||
                  is_one_of(word,
                            {"large", "mid", "small", "cap", "growth", "value", "core", "real", "estate"}) ||
                  is_one_of(word,
                            {"crypto", "cryptocurrency", "commodity", "money", "market", "mf", "and"}) ||
                  is_one_of(word, {"summary", "lot", "position", "holding", "open", "active", "held"});
         });
}

bool labels_unheld(std::string_view text) {
  constexpr std::size_t kMostWords = 8;
  return words_of(text).size() <= kMostWords &&
         !mentions(text, {"open", "end", "market", "markets", "unrealized", "unrealised"}) &&
         mentions(text,
                  {"closed", "sold", "realized", "realised", "watchlist", "watch", "pending", "expired",
                   "former", "geschlossene", "verkaufte", "clôturées", "fermées", "cerradas", "chiuse"});
}

bool labels_imagined(std::string_view text) {
  constexpr std::size_t kMostWords = 4;
  return words_of(text).size() <= kMostWords && !mentions(text, {"date", "retirement"}) &&
         mentions(text,
                  {"model", "paper", "demo", "simulated", "virtual", "hypothetical", "proposed", "planned",
                   "target", "benchmark", "wish", "wishlist", "ideas", "watching", "musterdepot"});
}

bool labels_shorts(std::string_view text) {
  return mentions(text, {"short", "shorts", "shrt", "written", "borrowed", "liabilities", "leerverkauf",
                         "leerverkäufe", "courtes", "vendeuses", "cortas", "corte", "korte"}) &&
         !mentions(text, {"long", "assets", "term", "duration", "maturity", "dated", "bond", "etf", "fund"});
}

bool mentions_positions(std::string_view text) {
  return std::ranges::any_of(words_of(text), [](const std::string& word) {
    return word.starts_with("posi") || word.starts_with("pozi") || word.starts_with("pozy") ||
           word.find("position") != std::string::npos;
  });
}

bool labels_activity(std::string_view text) {
  return mentions(text, {"trades", "transaction", "transactions", "orders", "executions", "fills", "activity",
                         "history", "dividends", "umsätze"});
}

bool is_remark(std::string_view text) {
  const std::vector<std::string> words = words_of(text);
  if (words.empty() || text.starts_with('#') || text.starts_with("©") || is_sentence(text)) return true;
  if (is_one_of(words.front(), {"disclaimer", "disclaimers", "disclosures", "footnotes", "generated",
                                "downloaded", "exported", "printed", "created", "copyright"})) {
    return true;
  }
  if (looks_like_ticker(text)) return false;
  const std::string start = words.front() + " " + (words.size() > 1 ? words[1] : "");
  const std::string_view label = text.substr(0, text.find(':'));
  return is_one_of(start, {"as of", "end of", "data as", "date downloaded", "report generated", "notes ",
                           "distributed by"}) ||
         (words.front() == "page" && has_digit(text)) ||
         (label != text &&
          mentions(label, {"note", "notes", "source", "date", "time", "account", "updated"}) &&
          !mentions(label, {"balance", "value"}));
}

std::string moment_in(std::string_view text) {
  static const std::regex moments(
      R"(\b((19|20)\d\d([-/.]\d\d?\b|\d{4}\b)([-/.]\d\d?)?|\d\d?[-/.]\w{1,3}[-/.](20)?\d\d|\d\d?:\d\d|)"
      R"((\d\d? )?(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}\.? \d+(,? \d{4})?|)"
      R"(q[1-4]|opening|closing|beginning|ending|today|yesterday|previous|prior)\b)",
      std::regex::icase);
  constexpr std::size_t kLongestTitle = 120;
  if (text.size() > kLongestTitle) return {};
  std::string moment;
  for (std::cregex_iterator match(text.begin(), text.end(), moments); match != std::cregex_iterator();
       ++match)
    moment += match->str() + " ";
  return moment;
}

std::string_view home_currency(std::string_view exchange) {
  const auto is = [words = words_of(exchange)](Choices names) {
    return !words.empty() && is_one_of(words[0], names);
  };
  if (is({"nyse", "xnys", "xnas", "nasdaqgs", "arca", "amex"}) || squeezed(exchange) == "nasdaq")
    return "USD";
  if (is({"lse", "lon", "xlon", "london"})) return "GBP";
  if (is({"xetra", "xetr", "etr", "ibis", "fra", "frankfurt", "euronext", "epa", "xpar", "paris", "ams",
          "xams", "amsterdam", "bit", "xmil", "milan", "bme", "xmad", "madrid"}))
    return "EUR";
  if (is({"tsx", "tsxv", "xtse", "toronto"})) return "CAD";
  if (is({"asx", "xasx"})) return "AUD";
  if (is({"six", "swx", "xswx"})) return "CHF";
  if (is({"hkex", "hkg", "sehk", "xhkg"})) return "HKD";
  if (is({"nse", "bse", "xnse"})) return "INR";
  if (is({"tyo", "xtks", "tokyo"})) return "JPY";
  return is({"jse", "xjse"}) ? "ZAR" : "";
}

bool is_common_currency(std::string_view text) {
  return is_one_of(text, {"USD", "EUR", "GBP", "JPY", "CHF", "CAD", "AUD", "NZD", "CNY", "HKD", "SGD", "INR",
                          "KRW", "MXN", "BRL", "SEK", "NOK", "DKK", "ZAR"});
}

std::string currency_code(std::string_view text) {
  if (text == "GBp") return "GBX";
  std::string code(text);
  if (text.size() == 3 && is_capital(text[0]) && is_capital(text[1]) && is_small(text[2])) return code;
  for (char& letter : code) letter = is_small(letter) ? static_cast<char>(letter - 'a' + 'A') : letter;
  return code;
}

std::string currency_in(std::string_view text) {
  const std::optional<CurrencyMark> mark = find_currency(text);
  if (!mark) return {};
  const std::optional<CurrencyMark> second = find_code(text.substr(mark->at + mark->size));
  return std::string(second && second->currency != mark->currency ? "" : mark->currency);
}

std::string without_currency(std::string_view text) {
  std::string rest(text);
  if (text.find_first_not_of("0123456789.,-") == std::string_view::npos) return rest;
  if (const std::optional<CurrencyMark> mark = find_currency(text)) {
    const std::size_t end = std::min(rest.find_first_not_of(' ', mark->at + mark->size), rest.size());
    rest.erase(mark->at, end - mark->at);
  }
  return std::string(csv::trimmed(rest));
}

std::string_view without_unit(std::string_view text) {
  const std::size_t end = text.find_last_of("0123456789)") + 1;
  const bool has_unit =
      end > 0 && end < text.size() &&
      is_one_of(squeezed(csv::trimmed(text.substr(end))),
                {"share",     "shares",   "shs",    "unit", "units", "pcs",     "pieces", "contract",
                 "contracts", "stück",    "stueck", "stk",  "st",    "anteile", "stuks",  "parts",
                 "titres",    "acciones", "azioni", "株",   "股",    "주"}) &&
      text.find('-', end) == std::string_view::npos;
  return has_unit ? text.substr(0, end) : text;
}

}  // namespace kestrel::holdings_file
