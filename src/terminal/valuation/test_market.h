// For tests: a small market, and what a holdings file is worth in it.
#pragma once

#include <fmt/format.h>

#include "base/record/basics.h"
#include "terminal/valuation/valuation.h"

namespace kestrel::valuation {

inline constexpr std::string_view kRules =
    R"({"price": "last", "currency": "currency", "multiplier": "lot"})";

inline Record quote(const std::string& key) {
  const std::map<std::string, std::vector<Cell>> market = {
      {"AAA", {10, "USD", 1}},          {"BBB", {20, "USD", 1}},
      {"EEE", {5, "EUR", 1}},           {"000001", {3, "USD", 1}},
      {"TOTAL", {50, "USD", 1}},        {"AAA240621C10", {2, "USD", 100}},
      {"BOND29", {98, "USD", 1}},       {"NA", {7, "USD", 1}},
      {"JJJ", {2500, "JPY", 1}},        {"JGB30", {98, "JPY", 1}},
      {"CCC", {100, "USD", 1}},         {"BBB.WS", {2, "USD", 1}},
      {"459200KC4", {95, "USD", 1}},    {"DE0001102580", {92, "EUR", 1}},
      {"DE0007000001", {100, "EUR", 1}}};
  const auto found = market.find(key);
  return found == market.end() ? Record{key} : Record{key, true, found->second};
}

/// The totals, then each unvalued line with its reason. In `text`, " / " separates lines.
inline std::string worth(std::string text, const HoldingsOptions& options = {},
                         const std::string& aliases = "", std::string_view rules = kRules) try {
  for (std::size_t at = text.find(" / "); at != std::string::npos; at = text.find(" / "))
    text.replace(at, 3, "\n");
  const Portfolio portfolio =
      read_holdings(csv::whole_text(text), options, read_aliases(csv::whole_text(aliases)));
  const FeedInfo feed{
      1,
      {{"last", FieldInfo::Type::kInt}, {"currency", FieldInfo::Type::kText}, {"lot", FieldInfo::Type::kInt}},
      std::string(rules)};
  Answer answer{.fields = feed.fields};
  for (const Holding& holding : portfolio.holdings) {
    if (holding.kind == Holding::Kind::kInstrument) answer.records.push_back(quote(holding.key));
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
