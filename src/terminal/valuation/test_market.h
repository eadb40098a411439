// For tests: a small market, and what a holdings file is worth in it.
#pragma once

#include <fmt/format.h>

#include <sstream>

#include "base/record/basics.h"
#include "terminal/valuation/valuation.h"

namespace kestrel::valuation {

inline constexpr std::string_view kRules =
    R"({"price": "last", "currency": "currency", "multiplier": "lot"})";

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
        "BTC 10 USD 1");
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

/// The totals, then each unvalued line with its reason. In `text`, " / " separates lines.
inline std::string worth(std::string text, const HoldingsOptions& options = {},
                         const std::string& aliases = "", std::string_view rules = kRules) try {
  for (std::size_t at = text.find(" / "); at != std::string::npos; at = text.find(" / "))
    text.replace(at, 3, "\n");
  const Portfolio portfolio =
      read_holdings(csv::whole_text(text), options, read_aliases(csv::whole_text(aliases)));
  const FeedInfo feed{1,
                      {{"last", FieldInfo::Type::kInt},
                       {"currency", FieldInfo::Type::kText},
                       {"lot", FieldInfo::Type::kInt},
                       {"name", FieldInfo::Type::kText}},
                      std::string(rules)};
  Answer answer{.fields = feed.fields};
  answer.stamp.time = std::chrono::sys_days(std::chrono::year(2025) / 6 / 15);
  for (const Holding& holding : portfolio.holdings) {
    if (holding.kind != Holding::Kind::kInstrument) continue;
    answer.records.emplace_back(quote(holding.key)).cells.emplace_back(name_in_feed(holding.key));
  }
  const Valuation valuation = value_portfolio(portfolio, pricing_rules(feed), answer);
  std::vector<std::string> parts;
  for (const Total& total : valuation.totals) parts.push_back(total.value.text() + " " + total.currency);
  for (const Position& position : valuation.positions) {
    if (!position.value)
      parts.push_back(fmt::format("line {}: {}", position.holding->line, position.problem));
  }
  return fmt::to_string(fmt::join(parts, "; "));
} catch (const InputError& error) {
  return std::string("refused: ") + error.what();
}

}  // namespace kestrel::valuation
