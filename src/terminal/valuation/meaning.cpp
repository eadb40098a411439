#include "terminal/valuation/meaning.h"

#include <algorithm>

#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

/// Headers run words together, as CostBasis and Kaufdatum do. A short stem must be a word by itself.
bool has_stem(std::string_view cell, Choices stems) {
  constexpr std::size_t kShortest = 4;
  const std::string letters = squeezed(cell);
  return mentions(cell, stems) || std::ranges::any_of(stems, [&](std::string_view stem) {
           return stem.size() >= kShortest && letters.find(stem) != std::string::npos;
         });
}

bool names_holder(std::string_view cell) {
  std::string name = squeezed(cell);
  for (const std::string_view end : {"name", "number", "nummer", "num", "no", "nr", "id", "code", "type"}) {
    if (name.ends_with(end)) name.resize(name.size() - end.size());
  }
  return name.ends_with("account") ||
         is_one_of(
             name,
             {"acct",        "acc",         "heldat", "heldwith",     "heldin",    "ac",      "accountalias",
              "accountnick", "portfolio",   "broker", "brokerage",    "custodian", "bank",    "platform",
              "institution", "wallet",      "owner",  "holder",       "client",    "entity",  "fund",
              "strategy",    "sleeve",      "book",   "desk",         "trader",    "manager", "konto",
              "depot",       "lagerstelle", "compte", "portefeuille", "cuenta",    "cartera", "conto",
              "conta",       "rekening",    "口座"});
}

bool names_figure(std::string_view cell) {
  return cell.find_first_of("%$") != std::string_view::npos ||
         is_one_of(squeezed(cell), {"", "no", "nr", "id", "row", "line", "sno", "srno"}) ||
         has_stem(
             cell,
             {"price",    "value",  "val",      "amount",      "gain",    "loss",    "profit",  "pl",
              "pnl",      "p",      "return",   "change",      "chg",     "weight",  "percent", "pct",
              "yield",    "income", "dividend", "interest",    "accrued", "fee",     "fees",    "commission",
              "rate",     "per",    "days",     "outstanding", "size",    "average", "avg",     "exposure",
              "invested", "kurs",   "wert",     "betrag",      "gewinn",  "valeur",  "valor",   "prix",
              "cours",    "precio", "prezzo",   "waarde",      "koers"});
}

bool is_part_word(std::string_view word) { return is_one_of(word, {"share", "part", "portion", "anteil"}); }
bool is_percent_word(std::string_view word) { return is_one_of(word, {"percent", "percentage", "pct"}); }

}  // namespace

Meaning meaning_of(std::string_view header_cell) {
  const auto has = [&](Choices stems) { return has_stem(header_cell, stems); };
  if (names_holder(header_cell) && header_cell.find('%') == std::string_view::npos) return Meaning::kHolder;
  const bool is_time = has({"date", "datum", "time", "fecha"});
  const bool bought =
      has({"acqui", "purchase", "bought", "buy", "kauf", "erwerb", "anschaff", "achat", "compra", "aankoop",
           "opendate", "opentime", "opened", "entry", "grant", "vestdate", "vesting"}) &&
      !has({"verkauf", "sell", "type"});
  if (!is_time && (has({"cost", "paid", "einstand"}) || (bought && names_figure(header_cell))))
    return has({"average", "avg"}) ? Meaning::kFigure : Meaning::kCost;
  if (is_one_of(squeezed(header_cell), {"last", "ltp", "mark", "close", "closing", "kurswert"}) ||
      (!is_time && names_figure(header_cell) &&
       has({"market", "mkt", "mark", "current", "cur", "last", "clos"})))
    return Meaning::kMarket;
  if (names_state(header_cell) && has({"amount"})) return Meaning::kCount;
  if (!is_time && names_figure(header_cell)) return Meaning::kFigure;
  if (!is_time && (names_state(header_cell) ||
                   has({"quantit", "qty", "shares", "units", "contracts", "stück", "stk", "anzahl", "menge",
                        "bestand", "aantal", "cantidad"}) ||
                   is_one_of(squeezed(header_cell), {"filled", "executed"})))
    return Meaning::kCount;
  if (bought || has({"lot", "lotid", "taxlot", "tranche", "originating"})) return Meaning::kPurchase;
  return has({"holdingperiod", "covered", "wash"}) || names_note(header_cell) ||
                 mentions(header_cell, {"term"})
             ? Meaning::kRemark
             : Meaning::kUnknown;
}

bool names_note(std::string_view header_cell) {
  return has_stem(header_cell,
                  {"note", "comment", "memo", "remark", "notiz", "komment", "bemerkung", "opmerking"});
}

bool names_detail(std::string_view header_cell) {
  return has_stem(
             header_cell,
             {"isin",       "cusip",      "sedol",      "wkn",         "figi",      "ric",      "conid",
              "id",         "identifier", "ticket",     "ref",         "reference", "symbol",   "ticker",
              "name",       "nom",        "nombre",     "description", "company",   "issuer",   "titolo",
              "libellé",    "sector",     "sektor",     "secteur",     "settore",   "industry", "branche",
              "country",    "land",       "pays",       "region",      "location",  "standort", "exchange",
              "market",     "mercato",    "venue",      "currency",    "date",      "datum",    "time",
              "fecha",      "year",       "updated",    "rating",      "rank",      "style",    "theme",
              "tag",        "tags",       "beta",       "eps",         "pe",        "volume",   "high",
              "low",        "cap",        "duration",   "coupon",      "delta",     "gamma",    "theta",
              "vega",       "ytd",        "gewichtung", "allocation",  "reinvest",  "drip",     "phone",
              "zip",        "category",   "kategorie",  "group",       "stop",      "target",   "basis",
              "marginable", "taxable",    "frequency",  "trend"}) ||
         mentions(header_cell, {"tick"}) || names_attribute(header_cell);
}

bool names_attribute(std::string_view header_cell) {
  const std::vector<std::string> words = words_of(header_cell);
  if (words.empty() || mentions_positions(header_cell) ||
      mentions(header_cell, {"side", "long", "short", "direction", "trade"}))
    return false;
  // The words before these say whose opinion it is, or of what.
  return is_one_of(words.back(), {"rating", "ratings", "grade", "rank", "score", "conviction", "consensus",
                                  "recommendation", "freq", "frequency"}) ||
         is_one_of(squeezed(header_cell), {"isa", "sipp", "esg", "hedged", "currencyhedged", "washsale",
                                           "alert", "alerts", "board", "updown", "favorite", "favourite"});
}

bool names_price_or_value(std::string_view header_cell) {
  if (header_cell.find('%') != std::string_view::npos || header_cell.find("+/-") != std::string_view::npos)
    return false;
  const bool is_other = has_stem(
      header_cell, {"cost",     "gain",   "loss",     "profit",  "pl",      "pnl",      "p",      "return",
                    "change",   "chg",    "avg",      "average", "open",    "target",   "stop",   "limit",
                    "high",     "low",    "book",     "buy",     "sell",    "purchase", "par",    "face",
                    "dividend", "income", "interest", "accrued", "fee",     "date",     "time",   "ratio",
                    "earnings", "fx",     "exchange", "wechsel", "devisen", "gewinn",   "carico", "revient"});
  const bool is_market = has_stem(header_cell, {"market", "mercato"});
  return (!is_other ||
          (is_market && !has_stem(header_cell, {"change", "chg", "gain", "date", "time", "ratio"}))) &&
         has_stem(header_cell,
                  {"price", "value", "val", "amount", "notional", "exposure", "kurs", "wert", "betrag",
                   "valeur", "valor", "prix", "cours", "precio", "prezzo", "waarde", "koers"});
}

bool names_value(std::string_view header_cell) {
  return names_price_or_value(header_cell) &&
         !has_stem(header_cell,
                   {"price", "prix", "cours", "precio", "prezzo", "koers", "underlying", "strike"}) &&
         !squeezed(header_cell).ends_with("kurs");
}

bool names_cost(std::string_view header_cell) {
  return header_cell.find('%') == std::string_view::npos &&
         !has_stem(header_cell, {"date", "datum", "time", "yield", "volume", "vol", "gain", "method"}) &&
         (meaning_of(header_cell) == Meaning::kCost ||
          has_stem(header_cell, {"average", "avg", "book", "invested", "basis", "revient", "carico"}) ||
          squeezed(header_cell) == "openprice");
}

bool names_gain(std::string_view header_cell) {
  return !mentions(header_cell, {"day", "days", "daily", "today"}) &&
         header_cell.find('%') == std::string_view::npos &&
         has_stem(header_cell,
                  {"gain", "profit", "pl", "pnl", "l", "return", "realized", "realised", "gewinn"});
}

bool names_weight(std::string_view header_cell) {
  const bool is_share = header_cell.find('%') != std::string_view::npos ||
                        mentions(header_cell, {"percent", "percentage", "pct"});
  return (mentions(header_cell, {"weight", "weighting", "gewichtung", "allocation", "poids", "peso"}) ||
          (is_share && mentions(header_cell, {"portfolio", "account", "acct", "assets", "nav", "total"}))) &&
         !has_stem(header_cell, {"target", "model", "active", "change", "relative", "delta", "index",
                                 "benchmark", "gain", "return", "pl", "pnl", "l", "notional"});
}

bool names_stake(std::string_view header_cell) {
  const std::vector<std::string> words = words_of(header_cell);
  const auto owns = [](const std::string& word) {
    return is_one_of(word, {"my", "our", "your", "mine", "own", "owner", "owners", "ownership", "beneficial",
                            "stake", "mein"});
  };
  const bool is_percent = header_cell.find('%') != std::string_view::npos;
  return (std::ranges::any_of(words, owns) || (is_percent && mentions(header_cell, {"owned"}))) &&
         std::ranges::all_of(words,
                             [&](const std::string& word) {
                               return owns(word) || is_part_word(word) || is_percent_word(word) ||
                                      is_one_of(word, {"interest", "owned"});
                             }) &&
         !is_one_of(squeezed(header_cell), {"owner", "owners"});
}

bool names_part(std::string_view header_cell) {
  std::vector<std::string> words = words_of(header_cell);
  std::erase_if(words, [](const std::string& word) { return is_percent_word(word) || word == "in"; });
  return words.size() == 1 && is_part_word(words[0]);
}

bool names_quote(std::string_view header_cell) {
  return mentions(header_cell,
                  {"bid", "ask", "offer", "mid", "open", "close", "closing", "prevclose", "previousclose",
                   "last", "mark", "ltp", "nav", "vwap", "geld", "brief", "vortag"});
}

bool names_sign(std::string_view header_cell) {
  return mentions(header_cell, {"sign", "vorzeichen", "signe", "segno", "signo", "teken", "sinal", "dir"}) ||
         is_one_of(squeezed(header_cell), {"long", "islong"});
}

bool names_state(std::string_view header_cell) {
  return mentions(header_cell, {"lent"}) ||
         has_stem(header_cell,
                  {"avail",    "free",    "sellable", "tradable",  "settled",  "pledged",   "collateral",
                   "t1",       "loan",    "locked",   "frozen",    "staked",   "vested",    "restricted",
                   "reserved", "pending", "transit",  "verfügbar", "gesperrt", "disponible"});
}

}  // namespace kestrel::holdings_file
