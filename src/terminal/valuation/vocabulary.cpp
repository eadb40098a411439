#include "terminal/valuation/vocabulary.h"

#include <algorithm>
#include <regex>
#include <set>
#include <sstream>

#include "terminal/valuation/meaning.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

using Words = std::set<std::string, std::less<>>;

Words words_in(const std::string& list) {
  const std::vector<std::string> words = words_of(list);
  return {words.begin(), words.end()};
}

constexpr const char* kJoiners =
    "a an and as at by for from in of on per since the to vs with am der des im pro seit und vom von zum zur "
    "au de du en et la le les al del di el il het op van ";

constexpr const char* kTimes =
    "date dates time timestamp day days daily today todays week weeks wk month months monthly year years yr "
    "annual annualized annualised quarter quarterly ytd mtd qtd ttm period asof updated update utc gmt et "
    "est "
    "edt cet pm datum zeit uhrzeit tag tages jahr heute stand stichtag jour veille fecha data dag ";

const Words& header_words() {
  static const Words words = words_in(
      std::string(kJoiners) + kTimes +
      // Prices and values.
      "price prices px value val amount amt market mkt mark marked current cur curr last latest close "
      "closing "
      "previous prev prior open opening high low range bid ask mid nav ltp quote share unit net gross total "
      "base local currency ccy fx exchange rate notional exposure position holding holdings held present "
      "ending "
      "estimated equity kurs wert betrag markt aktuell aktuelle aktueller akt letzter schluss gesamt devisen "
      "wechsel währung stück valeur valorisation prix cours dernier montant devise unitaire valor precio "
      "importe actual último mercado valore prezzo mercato controvalore cambio waarde koers slot lokale "
      "huidige "
      // Costs and lots.
      "cost costs basis average avg adjusted adj original book paid invested investment purchase purchased "
      "buy bought acquired acquisition entry trade traded opened grant settle settlement lot "
      "lotid tax taxes tranche originating term covered wash fee fees commission commissions comm charges "
      "breakeven einstand kauf erwerb anschaffung preis kosten gebühren achat revient moyen compra coste "
      "medio carico aankoop "
      // Gains and income.
      "gain gains loss losses profit pl pnl gl unrealized unrealised unreal unrlzd fifo return returns "
      "change "
      "chg chng percent percentage pct dollar dollars performance yield income dividend dividends div divs "
      "ex "
      "pay payment next interest accrued accrual coupon distribution expense sec gewinn verlust veränderung "
      "entwicklung rendite prozent variation variación variazione "
      // Shares of the whole.
      "weight weighting allocation portfolio account acct assets target gewichtung poids peso "
      // What describes an instrument or a row.
      "no nr num number id row line sno srno sr isin cusip sedol wkn figi ric conid identifier ticket ref "
      "reference symbol ticker name long full description security instrument stock fund company issuer "
      "underlying sector sub gics industry country region location venue listing primary rating ratings "
      "reviewed review tick trend analyst morningstar esg risk score rank style theme tags "
      "category group beta eps pe ratio earnings "
      "volume vol cap capitalization sharesoutstanding duration delta gamma theta vega reinvest capital drip "
      "phone zip stop limit alert method asset code source frequency added modified created first website  "
      "url link marginable taxable note notes comment comments memo remark remarks "
      "nom nombre titolo "
      "libellé sektor secteur settore branche land pays standort kategorie notiz kommentar bemerkung "
      "bemerkungen opmerking");
  return words;
}

/// These say whose the holdings are, so capitalised words beside them are a name.
const Words& holder_words() {
  static const Words words = words_in(
      "account accounts acct portfolio portfolios holdings client customer owner holder name user adviser "
      "advisor broker brokerage bank custodian fund funds etf trust ira isa sipp plan pension inc ltd llc "
      "plc "
      "ag gmbh sa report statement export source for by depot konto kunde inhaber compte portefeuille cuenta "
      "cartera conto portafoglio rekening");
  return words;
}

const Words& title_words() {
  static const Words words = words_in(
      std::string(kJoiners) + kTimes +
      "vested filter filters applied none my our your all current open long position positions holding "
      "investment investments securities asset "
      "assets summary overview detail details list view table sheet snapshot valuation values prices data "
      "exported downloaded generated created printed run number no nr id type base currency page end ended "
      "ending close business personal family retirement savings trading main total options bonds futures "
      "mutual fixed income inception january february march april may june july august september october "
      "november december jan feb mar apr jun jul aug sep sept oct nov dec monday tuesday wednesday thursday "
      "friday saturday sunday mein meine bestand bestände übersicht aufstellung auszug vermögen wertpapier "
      "wertpapiere fonds aktien positionen offene nummer anleihen mon mes titres relevé ouvertes mi "
      "posiciones abiertas "
      "posición posizione posizioni aperte titoli mijn posities overzicht");
  return words;
}

/// None of these says that a line is gone, not yet there, somebody else's or in another unit.
const Words& note_words() {
  static const Words words = words_in(
      // Whence and why.
      "bought buying purchased added adding averaged accumulated accumulate acquired inherited inheritance "
      "espp employee employer work bonus vested ipo spinoff spin off rollover reinvested reinvesting enabled "
      "auto "
      "automatic recurring regular dca initial first second last recent old older new legacy original "
      "starter "
      "dip dips crash pullback rally breakout rebound recovery turnaround covid tip thesis research "
      "recommended mom mum dad father mother grandma grandpa grandmother grandfather uncle aunt parents "
      "college education house emergency rainy nest egg fun play money bet "
      // Plans and opinions.
      "hold holding keep keeping forever never always add more trim rebalance review revisit check monitor "
      "waiting thinking about trimming watch closely below above near around over under if when until after "
      "before next "
      "up down good great nice strong solid stable steady safe risky cheap expensive undervalued overvalued "
      "overweight underweight bullish favorite favourite best top big biggest largest small medium high low "
      "winner loser volatile quality moat conviction core satellite speculative defensive cyclical "
      "aggressive "
      "conservative passive tactical strategic swing momentum blend hedge diversifier diversification proxy "
      "blue chip aristocrat king payer payers pays paying grower compounder due results it its is this very "
      "but or "
      "ok checked verified confirmed reconciled harvest harvesting qualified free i me we so too still just "
      "really like love believe are should "
      "has have was all some much safety drop rise "
      // Sectors and regions.
      "tech technology information software hardware semiconductor semiconductors semis chips ai cloud "
      "internet "
      "electronics communication communications telecom media entertainment gaming services health care "
      "healthcare pharma pharmaceuticals biotech medical financial financials finance banks banking "
      "insurance "
      "payments consumer staples discretionary cyclicals retail food beverage beverages tobacco luxury "
      "energy oil "
      "gas solar renewable utilities utility industrial industrials aerospace defense defence automotive "
      "autos ev "
      "transport airlines materials basic mining metals gold silver chemicals property reits infrastructure "
      "commodities index broad world usa uk europe european asia japan china india canada intl em mega micro "
      "other misc general alternative alternatives intermediate government municipal inflation "
      "sparplan dividende langfristig gekauft halten");
  return words;
}

/// Words may be run together, as in CostBasis and Einstandskurs. A short one must stand alone.
bool is_made_of(std::string_view word, std::initializer_list<const Words*> lists) {
  constexpr std::size_t kShortestPart = 3;
  constexpr std::size_t kLongestWord = 48;
  const auto is_listed = [&](std::string_view part) {
    return std::ranges::any_of(lists, [&](const Words* list) { return list->contains(part); });
  };
  if (word.size() < 2 || has_digit(word) || is_listed(word) || is_common_currency(currency_code(word)) ||
      is_one_of(word, {"€", "£", "–", "—"}))
    return true;
  if (word.size() > kLongestWord) return false;
  std::vector<bool> starts(word.size() + 2);
  starts[0] = true;
  for (std::size_t from = 0; from < word.size(); ++from) {
    for (std::size_t end = from + kShortestPart; starts[from] && end <= word.size(); ++end) {
      if (!is_listed(word.substr(from, end - from))) continue;
      starts[end] = true;
      if (word.substr(end).starts_with('s')) starts[end + 1] = true;
    }
  }
  return starts[word.size()];
}

bool is_title_word(const std::string& word) {
  return is_made_of(word, {&title_words(), &holder_words()}) ||
         (word != "short" && labels_plain_holding(word));
}

/// A word such as "Unvested" says what state holdings are in, and is nobody's name.
bool has_unknown_state(std::string_view title) {
  static const Words harmless = words_in(
      "inherited managed directed registered limited united designated deferred qualified advantaged "
      "sheltered unrealized unrealised consolidated combined diversified balanced hedged weighted enhanced "
      "focused prepared produced requested issued listed traded detailed incorporated associated alfred "
      "mohamed mohammed");
  return std::ranges::any_of(words_of(title), [](const std::string& word) {
    return word.size() > 5 && word.ends_with("ed") && !harmless.contains(word) && !is_title_word(word) &&
           !header_words().contains(word);
  });
}

/// These are harmless in a header or a title, but not in a note.
bool may_turn_note(const std::string& word) {
  return labels_contract(word) || labels_debt(word) || labels_other_security(word) ||
         is_one_of(word, {"to", "no", "not", "none", "buy", "limit", "short", "grant", "closing", "close",
                          "underlying", "ex", "previous", "prior", "will", "then", "away"});
}

/// What was converted or rolled to an account, a plan or a class of shares is still held.
bool names_own_place(const std::string& word) {
  return word != "cash" && (is_title_word(word) || header_words().contains(word) || is_fund_house(word) ||
                            is_one_of(word, {"keep", "hold", "add", "more", "rollover", "class"}));
}

/// A note that tells of a purchase or of the company may have any other words. A name may follow "at".
bool has_plain_words(std::string_view note) {
  const bool has_subject = mentions(note, {"bought", "purchased", "inherited", "earnings", "pick", "thesis"});
  std::istringstream stream{std::string(note)};
  bool is_name = false;
  for (std::string last, token; stream >> token; last = token) {
    is_name = (is_name || is_one_of(last, {"at", "with", "from", "by", "in", "via"})) && token[0] >= 'A' &&
              token[0] <= 'Z';
    for (const std::string& word : words_of(token)) {
      const bool is_known = note_words().contains(word) || header_words().contains(word) ||
                            is_fund_house(word) || is_title_word(word);
      if (may_turn_note(word) || (!is_known && (has_unknown_state(word) || (!has_subject && !is_name))))
        return false;
    }
  }
  return true;
}

}  // namespace

bool is_plain_header(std::string_view header_cell) {
  const auto is_known = [&](const std::string& word) {
    return is_made_of(word, {&header_words()}) ||
           (word == "short" && mentions(header_cell, {"term", "name"}));
  };
  return header_words().contains(squeezed(header_cell)) || names_attribute(header_cell) ||
         std::ranges::all_of(words_of(header_cell), is_known);
}

bool is_plain_count(std::string_view header_cell) {
  static const Words words = words_in(
      "quantity quantities qty shares units contracts quantité quantità stk anzahl menge bestand aantal "
      "cantidad "
      "whole fractional short noncovered uncovered voting possible needed required suggested min max minimum "
      "maximum order orders filled executed owned received earned shared bonus reinvested contributed "
      "demat dp mtf pledge margin lock blocked hold chess sponsored authorised authorized eligible "
      "granted awarded allotted released accumulated deposited trades lots vortag depot creation float "
      "floating issued diluted sparplan aus davon bloqueada bloqueadas");
  // It may be an order that is pending, unless the header says what else is.
  if (words_of(header_cell).size() <= 2 && mentions(header_cell, {"pending"}) &&
      mentions(header_cell, {"qty", "quantity"}))
    return false;
  const bool is_plan = mentions(header_cell, {"sell", "trade", "trim"}) &&
                       mentions(header_cell, {"to", "buy"}) && !mentions(header_cell, {"date"});
  return is_plan || std::ranges::all_of(words_of(header_cell), [](std::string_view word) {
           if (word.ends_with("qty")) word.remove_suffix(3);
           return (is_made_of(word, {&words, &header_words()}) && word != "withheld") ||
                  (names_state(word) && word.find("unvested") == std::string::npos);
         });
}

bool is_unknown_event(std::string_view header_cell) {
  const std::vector<std::string> words = words_of(header_cell);
  return words.size() == 1 && (has_unknown_state(words[0]) || is_sold_word(words[0])) &&
         !is_plain_count(header_cell);
}

bool has_known_word(std::string_view header_cell) {
  static const Words rates = words_in(
      "margin req requirement maint maintenance initial haircut collateral ltv lvr belehnung franking "
      "franked "
      "payout hedge hedged upside downside confidence conviction probability progress growth discount");
  return std::ranges::any_of(words_of(header_cell), [](const std::string& word) {
    return is_made_of(word, {&rates, &header_words()});
  });
}

bool is_plain_title(std::string_view title) {
  std::size_t capitalised = 0;
  bool has_unknown = false;
  bool names_holder = false;
  std::istringstream stream{std::string(title)};
  for (std::string token; stream >> token;) {
    const std::vector<std::string> words = words_of(token);
    const bool is_account_number =
        std::ranges::count_if(token, [](char one) { return one >= '0' && one <= '9'; }) > 2 &&
        moment_in(title).find(token.substr(0, token.find_last_of("0123456789") + 1)) == std::string::npos &&
        !(token.size() == 4 && token.starts_with("20"));
    names_holder = names_holder || is_account_number || token.ends_with("'s") ||
                   std::ranges::any_of(words, [](const auto& word) { return holder_words().contains(word); });
    const bool has_capital = std::ranges::any_of(token, [](char one) { return one >= 'A' && one <= 'Z'; });
    capitalised += has_capital ? 1 : 0;
    if (std::ranges::all_of(words, is_title_word)) continue;
    if (!has_capital || mentions_positions(token) || has_unknown_state(token)) return false;
    has_unknown = true;
  }
  // Two capitalised words are a person or a firm, unless they say what sort of positions these are.
  return !has_unknown || names_holder ||
         (capitalised > 1 && !mentions_positions(title) &&
          !mentions(title, {"securities", "list", "stock", "stocks", "shares"}));
}

bool is_plain_remark(std::string_view text) {
  static const Words words = words_in(
      "quantity quantities qty are is shown rounded decimal decimals places reflect based subject may "
      "include includes fractional settled unsettled trades trade settlement change note reinvested "
      "dividends previous two three four negative short");
  return std::ranges::all_of(
      words_of(text), [](const std::string& word) { return words.contains(word) || is_title_word(word); });
}

bool is_plain_note(std::string_view text) {
  // Each of these says something else without the words beside it.
  static const std::regex phrases(
      R"(\b((gift(ed)?|transfer(red)?|moved|received) (from|in)|(from|exercised) (stock )?(options|rsus?)|rsus? vested|vested rsus?|)"
      R"(((sell(ing)?|writ(e|ing)) )?covered calls|good call|(do not|don't|never) sell|no dividends?|)"
      R"(sell (at|above|if|when)|short[- ]term|bond proxy|buy (and|&) hold|no (change|action|comment)s?|)"
      R"((available|held) for sale|to (hold|keep|add|review))\b|)"
      R"(\b(gift|from \w+)$)",
      std::regex::icase);
  constexpr std::size_t kLongestNote = 400;
  static const std::regex hard_space("\u00A0");
  if (has_plain_words(text)) return true;
  return text.size() <= kLongestNote &&
         has_plain_words(
             std::regex_replace(std::regex_replace(std::string(text), hard_space, " "), phrases, " "));
}

bool tells_of_event(std::string_view note) {
  static const Words harmless = words_in(
      "started initiated entered increased doubled topped trimmed reduced rebalanced raised lowered boosted "
      "scaled repurchased received awarded allotted upgraded downgraded rated ranked reported announced "
      "expected dropped rallied jumped gained peaked bottomed exposed leveraged");
  const std::vector<std::string> words = words_of(note);
  if (words.empty() || note_words().contains(words[0]) || harmless.contains(words[0])) return false;
  if (is_one_of(words[0],
                {"donated", "tendered", "redeemed", "disposed", "liquidated", "surrendered", "forfeited"}))
    return true;
  if (words.size() > 1 && words[1] == "to" &&
      !is_one_of(words[0], {"gifted", "given", "transferred", "sold"}) &&
      (words[0] == "renamed" || std::all_of(words.begin() + 2, words.end(), names_own_place)))
    return false;
  // Only whither or how much marks a parting: "Settled" and "Renamed in 2022" are none.
  return words.size() > 1 && is_one_of(words[1], {"to", "out", "of", "away", "all", "half", "some"}) &&
         (has_unknown_state(words[0]) || words[0] == "given") && !is_plain_note(note);
}

bool may_turn_line(std::string_view note) {
  const std::vector<std::string> words = words_of(note);
  // "Not rated" and "Up to date" say nothing of what is held.
  const auto is_joiner = [](const std::string& word) { return is_one_of(word, {"to", "no", "not", "none"}); };
  const auto denies = [&](const std::string& word, const std::string& next) {
    return is_joiner(word) && is_one_of(next, {"own", "owned", "mine", "ours", "held", "yet", "longer", "be",
                                               "purchase", "purchased", "bought"});
  };
  // A word of debt, such as "note", is judged with the line's class.
  const auto turns = [&](const std::string& word) {
    return !is_joiner(word) && !labels_debt(word) && may_turn_note(word);
  };
  return tells_of_event(note) ||
         ((std::ranges::any_of(words, turns) || std::ranges::adjacent_find(words, denies) != words.end()) &&
          !is_plain_note(note));
}

bool marks_notice(std::string_view word) {
  static const Words words = words_in(
      "price prices priced pricing quote quotes valued valuation valuations nav delayed cost costs gain "
      "gains "
      "yield yields return returns results performance interest accrued dividend dividends percent "
      "percentage "
      "percentages weights weightings fees commissions rate rates rounded rounding estimated estimates "
      "approximate indicative unaudited tax wash term currency converted minus negative parentheses brackets "
      "risk risks advice recommendation solicitation offer offered guarantee guaranteed insured insurance "
      "protection protected sipc fdic fscs finra member regulated authorised authorized registered trademark "
      "trademarks copyright reserved confidential information informational convenience purposes official "
      "accuracy accurate errors discrepancy discrepancies subject prospectus disclosures terms permission "
      "approval suitable fluctuate fall latest website lose well contact questions visit thank represents "
      "settlement pending "
      "carried clearing custody street updated records generated exported edit dollars figures distributed "
      "vary index sector sectors source data delay "
      "gewähr kurse kursdaten verzögert haftung anlageberatung cours indicatif indicatives precios "
      "cotizaciones informativo prezzi quotazioni koersen kurser");
  return words.contains(word);
}

bool is_legal_form(std::string_view word) {
  static const Words words = words_in(
      "inc incorporated corp corporation co company ltd limited plc llc lp ag se kgaa gmbh sa nv spa ab asa "
      "oyj");
  return words.contains(word);
}

bool describes_share(const std::string& word) {
  static const Words words = words_in(
      "iii class ser series new the del delaware maryland com cmn ord shs ordinaries npv par value nominal "
      "reg "
      "registered bearer "
      "capital voting vtg non subordinate sub restricted unit units partner partners partnership interest "
      "interests beneficial "
      "representing represents rep repr reps each one two three four five ten spon spons sponsored "
      "unsponsored unsp ads adrs "
      "american depository receipts registry york cdi holding holdings hldg hldgs group grp international "
      "intl company "
      "namens inhaber stamm vorzug vorzüge vzo stück nom nam naam namen vink vna ptn port fpo genussschein "
      "aktien "
      "aktie ordinaire "
      "ordinarie eur usd gbp gbx chf "
      "cad publ solicited unsolicited payer");
  // Some lists cut their names short.
  const auto next = words.lower_bound(word);
  return word.size() <= 2 || has_digit(word) || (next != words.end() && next->starts_with(word)) ||
         is_made_of(word, {&words, &header_words()}) || !home_currency(word).empty() ||
         labels_plain_holding(word);
}

bool introduces_par_value(const std::string& word) {
  const bool is_currency = is_common_currency(currency_code(word.substr(0, 3))) &&
                           (word.size() == 3 || has_digit(word.substr(3, 1)));
  return is_currency ||
         is_one_of(word, {"ord", "ordinary", "common", "com",  "stock",      "shares", "shs", "par",
                          "npv", "dl",       "eo",     "ls",   "sf",         "rs",     "re",  "fv",
                          "adr", "ads",      "gdr",    "each", "depositary", "rep"});
}

bool is_fund_house(std::string_view word) {
  static const Words words = words_in(
      "invesco schwab fidelity wisdomtree amundi nuveen franklin jpmorgan blackrock dodge janus bmo total");
  return words.contains(word) || is_fund_brand(word);
}

bool is_fund_brand(std::string_view word) {
  static const Words words = words_in(
      "vanguard ishares ishs ishsiii spdr pimco proshares direxion vaneck xtrackers lyxor dimensional dfa "
      "avantis ipath betashares");
  return words.contains(word);
}

bool names_wrapper(std::string_view word) {
  static const Words words =
      words_in("cedear cedears bdr bdrs drn cdr nvdr tokenized tokenised xstock xstocks dshare dshares");
  return words.contains(word);
}

}  // namespace kestrel::holdings_file
