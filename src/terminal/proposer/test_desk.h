// For tests: a small market, and a desk that values files in it and confirms their layouts.
#pragma once

#include <fmt/format.h>

#include <sstream>

#include "base/record/basics.h"
#include "terminal/proposer/proposer.h"
#include "terminal/valuation/valuation.h"

namespace kestrel::valuation {

/// Each has a key, a price, a currency and a multiplier.
inline Record quote(const std::string& key) {
  static const auto market = [] {
    std::istringstream list(
        "AAA 10 USD 1  BBB 20 USD 1  CCC 100 USD 1  EEE 5 EUR 1  JJJ 2500 JPY 1  000001 3 USD 1  "
        "TOTAL 50 USD 1  NA 7 USD 1  AAA240621C10 2 USD 100  BBB.WS 2 USD 1  BOND29 98 USD 1  "
        "JGB30 98 JPY 1  459200KC4 95 USD 1  DE0001102580 92 EUR 1  DE0007000001 100 EUR 1  "
        "AAPL 200 USD 1  MSFT 400 USD 1  IBM 100 USD 1  KO 60 USD 1  BAC 40 USD 1  T 20 USD 1  "
        "JPM 200 USD 1  TSM 150 USD 1  SPY 500 USD 1  BND 70 USD 1  TLT 90 USD 1  SGOV 100 USD 1  "
        "PFF 30 USD 1  SAP 200 EUR 1  ALV 300 EUR 1  ASML 700 EUR 1  SHEL 25 GBP 1  BHP 40 AUD 1  "
        "CBA 100 AUD 1  NESN 90 CHF 1  TCS 3500 INR 1  INFY 1500 INR 1  DE0007164600 200 EUR 1  "
        "REFEX 50 USD 1  MUNI 90 USD 1  OR 400 EUR 1  GLE 25 EUR 1  MUV 450 EUR 1  TEF 4 EUR 1  "
        "ORSTED 300 DKK 1  MAERSK 9000 DKK 1  ZWC 500 PLN 1  DE 400 USD 1  DIS 100 USD 1  THIFX 13 USD 1  "
        "BTC 10 USD 1  "
        "NVDA 121 USD 1  AMZN 182 USD 1  GOOGL 165 USD 1  TSLA 246 USD 1  JNJ 156 USD 1  "
        "XOM 114 USD 1  BRK.B 452 USD 1  VTI 275 USD 1  O 59 USD 1  GOLD 20 USD 1  "
        "SAP.DE 202 EUR 1  SIE.DE 172 EUR 1  ALV.DE 288 EUR 1  MC.PA 655 EUR 1  AIR.PA 135 EUR 1  "
        "TTE.PA 61 EUR 1  ASML.AS 743 EUR 1  ITX.MC 51 EUR 1  IBE.MC 14 EUR 1  ENEL.MI 7 EUR 1  "
        "ENI.MI 14 EUR 1  NESN.SW 86 CHF 1  NOVN.SW 99 CHF 1  SHEL.L 26 GBP 1  TSCO.L 4 GBP 1  "
        "AZN.L 118 GBP 1  7203 2650 JPY 1  6758 2840 JPY 1  9984 8720 JPY 1  PETR4 37 BRL 1  "
        "VALE3 60 BRL 1  ITUB4 35 BRL 1  RELIANCE 2940 INR 1  600519 1480 CNY 1  000858 132 CNY 1  "
        "601318 47 CNY 1");
    std::map<std::string, std::vector<Cell>> quotes;
    std::int64_t price = 0;
    std::int64_t multiplier = 0;
    for (std::string symbol, currency; list >> symbol >> price >> currency >> multiplier;)
      quotes[symbol] = {price, currency, multiplier};
    return quotes;
  }();
  const auto found = market.find(key);
  return found == market.end() ? Record{key} : Record{key, true, found->second};
}

inline std::string name_in_feed(const std::string& key) {
  const std::map<std::string, std::string> names = {{"IBM", "International Business Machines Corporation"},
                                                    {"AAA", "Treasury Alpha Estates"},
                                                    {"AAPL", "Apple Inc. - Common Stock"},
                                                    {"JPM", "BILL Holdings"},
                                                    {"T", "AT&T Inc."},
                                                    {"TSM", "Tau Fund Solutions"},
                                                    {"KO", "Coca-Cola"},
                                                    {"REFEX", "Refex Industries Limited"},
                                                    {"MUNI", "Mu Municipal Income Fund"},
                                                    {"BBB", "Beta Realty Trust"},
                                                    {"CCC", "Fidelity Gamma Services"},
                                                    {"BAC", "BANK OF AMERICA CORP"},
                                                    {"BND", "Vanguard Total Bond Market"},
                                                    {"TLT", "20+ Year Treasury Bond ETF"},
                                                    {"PFF", "iShares Preferred and Income Securities ETF"},
                                                    {"MSFT", "Microsoft Corporation - Common Stock"},
                                                    {"SAP", "SAP SE"},
                                                    {"ALV", "Allianz SE"},
                                                    {"NESN", "Nestlé S.A."},
                                                    {"NESN.SW", "Nestle SA"},
                                                    {"BHP", "BHP Group Limited"},
                                                    {"CBA", "Commonwealth Bank of Australia"},
                                                    {"TCS", "Tata Consultancy Services"},
                                                    {"INFY", "Infosys Limited"},
                                                    {"OR", "L'Oréal"},
                                                    {"GLE", "Société Générale"},
                                                    {"MUV", "Muenchener Rueckversicherungs-Gesellschaft AG"},
                                                    {"TEF", "Telefonica SA"},
                                                    {"ORSTED", "Ørsted A/S"},
                                                    {"MAERSK", "A.P. Møller - Mærsk A/S"},
                                                    {"ZWC", "Grupa Żywiec S.A."},
                                                    {"DE", "Deere & Company"},
                                                    {"DIS", "Walt Disney Company (The)"},
                                                    {"BTC", "Grayscale Bitcoin Mini Trust ETF"},
                                                    {"THIFX", "Thornburg Limited Term Inc"}};
  return names.contains(key) ? names.at(key) : "";
}

using Answers = std::map<std::string, std::string>;

struct Desk {
  std::string feed = "price currency";  ///< Its rules, which may also have multiplier and name, and "bonds"
                                        ///< if any key may be one.
  bool names_have_aired = true;
  HoldingsFile file;
  Valuation last;

  /// The totals, after "unconfirmed " or "partial " if they are so. In `text`, " / " separates lines.
  std::string value(std::string text, Answers answers = {}) {
    for (std::size_t at = text.find(" / "); at != std::string::npos; at = text.find(" / "))
      text.replace(at, 3, "\n");
    file.sheet = read_holdings(csv::whole_text(text));
    file.choices.answers = std::move(answers);
    return value_again();
  }

  /// The same after confirming, or else why that was refused.
  std::string confirm(const std::string& text, const Answers& answers = {}) {
    value(text);
    const std::string code = last.portfolio->code;
    if (std::string totals = value(text, answers); !last.unconfirmed()) return totals;
    const std::string obstacle =
        obstacle_to_confirming(*last.portfolio, code.empty() ? last.portfolio->code : code);
    if (!obstacle.empty()) return obstacle;
    for (SavedLayout& saved : layouts_to_save(layout_to_confirm(*last.portfolio), file.layouts)) {
      std::erase_if(file.layouts, [&](const SavedLayout& earlier) { return earlier.name == saved.name; });
      file.layouts.push_back(std::move(saved));
    }
    file.choices = {};
    return value_again();
  }

  /// The ids of the questions that block a confirmation.
  [[nodiscard]] std::vector<std::string> open() const {
    std::vector<std::string> ids;
    for (const Question& question : questions()) {
      if (question.blocks()) ids.push_back(question.id);
    }
    return ids;
  }

  [[nodiscard]] std::vector<Question> questions() const {
    return last.portfolio->review ? last.portfolio->review->questions : std::vector<Question>();
  }

  [[nodiscard]] PricingRules rules() const {
    const auto field = [&](const char* rule) { return feed.find(rule) == std::string::npos ? "" : rule; };
    return {.prices = {"price"},
            .currency = field("currency"),
            .multiplier = field("multiplier"),
            .name = field("name"),
            .default_multiplier = lists_only_shares() ? Amount::parse("1") : std::nullopt};
  }

  [[nodiscard]] Answer answer_for(const std::vector<std::string>& keys) const {
    Answer answer{.fields = {{"price"}, {"currency"}, {"multiplier"}, {names_have_aired ? "name" : "other"}}};
    for (const std::string& key : keys)
      answer.records.emplace_back(quote(key)).cells.emplace_back(name_in_feed(key));
    return answer;
  }

 private:
  /// Only then may its operator give one multiplier for all. It lists what the file holds.
  [[nodiscard]] bool lists_only_shares() const {
    const std::set<std::string> others{"AAA240621C10", "BOND29", "JGB30", "459200KC4", "DE0001102580"};
    const auto is_other = [&](const std::string& key) { return others.contains(key); };
    const auto has_other = [&](const Row& row) { return std::ranges::any_of(row.cells, is_other); };
    const auto names_other = [&](const auto& alias) { return is_other(alias.second); };
    return feed.find("multiplier") == std::string::npos && feed.find("bonds") == std::string::npos &&
           std::ranges::none_of(file.sheet.rows, has_other) &&
           std::ranges::none_of(file.aliases, names_other);
  }

  std::string value_again() {
    Market market(!rules().name.empty());
    std::shared_ptr<const Portfolio> portfolio;
    std::vector<std::string> keys;
    UncheckedReading first;
    do {
      learn_quotes(market, rules(), answer_for(keys));
      portfolio = std::make_shared<Portfolio>(settle(file, proposer::propose, market, &first));
      keys.assign(market.wanted().begin(), market.wanted().end());
      keys.insert(keys.end(), market.wished().begin(), market.wished().end());
    } while (!keys.empty());
    for (const Holding& holding : portfolio->holdings) {
      if (holding.kind == Holding::Kind::kInstrument) keys.push_back(holding.key);
    }
    last = value_portfolio(portfolio, rules(), answer_for(keys));
    std::vector<std::string> totals;
    for (const Total& total : last.totals)
      totals.push_back(total.value.text() + (total.currency.empty() ? "" : " " + total.currency));
    return fmt::format("{}{}",
                       last.unconfirmed() ? "unconfirmed "
                       : last.partial()   ? "partial "
                                          : "",
                       fmt::join(totals, "; "));
  }
};

/// All of its files are of one portfolio.
inline Desk named_desk() { return {.file = {.portfolio = "book"}}; }

}  // namespace kestrel::valuation
