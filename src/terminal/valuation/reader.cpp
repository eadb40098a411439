#include "terminal/valuation/reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <memory_resource>
#include <unordered_set>
#include <utility>

#include "base/csv/line_pattern.h"
#include "base/record/basics.h"
#include "base/record/text.h"
#include "terminal/valuation/cells.h"
#include "terminal/valuation/checks.h"
#include "terminal/valuation/own_choices.h"

namespace kestrel::valuation {
namespace {

constexpr std::size_t kMostNews = 1000;
constexpr std::string_view kConflictOfChoices =
    "the choice on this line conflicts with that on one of its values or its title: change one";

/// What the layout's rules together do to a row.
struct Verdict {
  Effect effect = Effect::kCount;
  std::string currency;
  Amount factor = Amount(Decimal{1, 0});
  int minuses = 0;
  bool has_factor = false;
  bool has_two_factors = false;    ///< They may be one multiplier that was given twice.
  bool has_listed_factor = false;  ///< It may be one of prices, and not meant for cash.
  bool has_ruling_unit = false;
  bool may_be_left_out = false;

  [[nodiscard]] bool counts() const { return effect == Effect::kCount || effect == Effect::kMinus; }
  [[nodiscard]] bool is_cash() const { return effect == Effect::kCash || effect == Effect::kOwed; }

  /// The first rule that makes the row something other than a holding decides. Signs and factors add to it.
  void apply(const Rule& rule) {
    minuses += rule.effect == Effect::kMinus || rule.effect == Effect::kOwed ? 1 : 0;
    if (rule.effect == Effect::kTimes) {
      has_factor = true;
      factor *= Amount::parse(rule.argument).value_or(Amount());
    } else if (counts() && rule.effect != Effect::kCount) {
      effect = rule.effect;
      currency = rule.argument;
    }
  }

  /// A factor, as in 5k, is part of its own cell's quantity. Any other choice acts on the whole row.
  void apply_unit(const Rule& rule) {
    if (rule.effect == Effect::kTimes || rule.effect == Effect::kCount) return;
    apply(rule);
    has_ruling_unit = true;
  }

  /// An account that is left out takes its cash with it. A blank or a kind of figure names no account.
  void apply_listed(const Rule& rule, std::string_view value) {
    has_two_factors = has_two_factors || (rule.effect == Effect::kTimes && has_factor);
    apply(rule);
    has_listed_factor = has_listed_factor || rule.effect == Effect::kTimes;
    if (rule.effect != Effect::kSkip || !is_cash()) return;
    if (value.starts_with('<') || is_blank(value) || shape_of(value) == kZero) {
      may_be_left_out = true;
    } else {
      effect = Effect::kSkip;
    }
  }

  /// Whether other rules have undone the choice that was made on the row itself.
  [[nodiscard]] bool contradicts(const Rule& own) const {
    if (own.open || !own.holds_something()) return false;
    return effect == Effect::kSkip || effect == Effect::kTotal ||
           (own.effect == Effect::kCount && effect != Effect::kCount);
  }
};

/// A choice that holds for any amount stands also for those that were made at earlier amounts.
void note_met(std::set<RowIdentity>& met, const RowIdentity& found, const RowReading& use) {
  met.insert({found, use.group_key()});
  if (found.quantity.empty()) met.insert(found.with_any_amount());
}

class Reader {
 public:
  Reader(const Sheet& sheet, const Layout& layout, const Aliases& aliases, const std::string& portfolio)
      : sheet_(sheet), layout_(layout), aliases_(aliases), reading_{.portfolio = portfolio} {
    for (const auto& [wording, rule] : layout.lines) {
      if (is_pattern(wording)) patterns_.emplace_back(wording);
    }
  }

  Reading read() && {
    const std::vector<Place> places = places_in(sheet_, layout_);
    const DecimalMark mark = decimal_mark_in(sheet_, layout_, places);
    reading_.decimal_mark = mark.mark;
    reading_.shows_mark = mark.is_shown;
    reading_.rows.reserve(places.size());
    reading_.holdings.reserve(places.size());
    likes_.reserve(places.size());
    held_.reserve(places.size());
    for (index_ = 0; index_ < places.size(); ++index_) {
      RowReading& use = reading_.rows.emplace_back(RowReading{.place = places[index_]});
      enter_table();
      if (!use.place.is_header) identify(use);
    }
    identify_titles();
    count_rows_alike();
    for (index_ = 0; index_ < places.size(); ++index_) {
      enter_table();
      if (!places[index_].is_header) {
        read_row();
      } else if (filled_tables_.contains(table_) && !layout_.repeated_tables) {
        tell(News::Kind::kRepeatedTable, "the header comes again, so the rows below may repeat those above");
      }
      if (index_ == mark.unclear_row)
        tell(News::Kind::kDecimalMark, "a quantity can be read with either decimal mark");
    }
    if (std::cmp_greater(std::ranges::count(reading_.holdings, true, &Holding::has_quantity), kMaxHoldings))
      throw InputError(fmt::format("the file passes {} holdings", kMaxHoldings));
    look_for_choices_elsewhere();
    look_for_what_is_missing();
    return std::move(reading_);
  }

 private:
  inline static const Table kNoTable;

  [[nodiscard]] const Row& row() const { return sheet_.rows[index_]; }
  [[nodiscard]] std::string_view cell(Role role) const { return row().cell(table_->find(role)); }
  [[nodiscard]] std::optional<Figure> figure(Role role) const {
    return figure_in(cell(role), reading_.decimal_mark);
  }

  [[nodiscard]] std::pmr::string joined(std::string_view first, std::string_view second) {
    std::pmr::string both(&memory_);
    both.reserve(first.size() + 1 + second.size());
    both.append(first).append(1, '\n').append(second);
    return both;
  }

  void enter_table() {
    const std::optional<std::size_t> table = reading_.rows[index_].place.table;
    table_ = table ? &layout_.tables[*table] : &kNoTable;
  }

  void tell(News::Kind kind, std::string_view what) {
    if (++told_[kind] <= kMostNews || kind == News::Kind::kChangedRow)
      reading_.news.push_back({kind, index_, fmt::format("Line {}: {}.", row().line, what)});
  }

  /// A title's pattern must not take a holding. Where a listed first column tells kinds of rows apart, it
  /// may.
  [[nodiscard]] bool has_figures_of_holding(const RowReading& use) const {
    return use.quantity && (use.value || use.price) && table_->columns.front().role != Role::kListed;
  }

  const Rule* find_line_rule(RowReading& use) {
    auto found = layout_.lines.find(use.line_key);
    // An amount may fall to zero. One that was zero may not grow unseen.
    if (found == layout_.lines.end() && use.line_key.ends_with(kZero))
      found = layout_.lines.find(use.line_key.substr(0, use.line_key.size() - kZero.size()).append(kNumber));
    if (found == layout_.lines.end() && !patterns_.empty()) {
      const std::string text = folded(csv::line_text(row().cells));
      const auto pattern =
          std::ranges::find_if(patterns_, [&](const auto& one) { return one.matches(text); });
      if (pattern != patterns_.end()) found = layout_.lines.find(pattern->text());
      if (found != layout_.lines.end() && found->second.effect == Effect::kSkip &&
          has_figures_of_holding(use))
        return nullptr;
    }
    if (found == layout_.lines.end()) return nullptr;
    use.line_key = *met_lines_.insert(found->first).first;
    return &found->second;
  }

  bool is_of_another_day(const RowReading& use) {
    const std::string& wording = use.line_key;
    if (wording.find(kDate) == std::string::npos) return false;
    const auto is_alike = [](const std::string& one, const std::string& other) {
      return one == other || any_number_in(one);
    };
    return !std::ranges::equal(first_days_.emplace(wording, &row()).first->second->cells, row().cells,
                               is_alike);
  }

  [[nodiscard]] std::string whole_line() const { return folded(csv::line_text(row().cells)); }

  /// What a trade in a holding would change, and a move of its price would not.
  [[nodiscard]] std::string amount_shown(const Amount& quantity) const {
    const int value_sign = value_figure().value_or(Figure()).amount.sign();
    // Cash may have a quantity of zero, and its amount as its value.
    if (quantity.sign() == 0 && value_sign != 0) return whole_line();
    std::string shown = quantity.text();
    if (value_sign * quantity.sign() < 0) shown += " <value of the other sign>";
    for (std::size_t column = 0; column < table_->columns.size(); ++column) {
      if (cost_kind(table_->columns[column].means) != nullptr)
        shown.append(" at ").append(row().cell(column));
    }
    return shown;
  }

  void identify(RowReading& use) {
    if (table_->find(Role::kSymbol)) use.quantity = quantity_in(row(), *table_, reading_.decimal_mark);
    const bool is_holding = use.quantity && !is_blank(cell(Role::kSymbol));
    use.line_key = wording_of(row(), is_holding ? table_->find(Role::kSymbol) : std::nullopt);
    RowIdentity& key = is_holding ? use.identity.emplace() : use.line_identity;
    key = {std::string(is_holding ? cell(Role::kSymbol) : ""), use.line_key,
           is_holding ? amount_shown(*use.quantity) : whole_line()};
    key.portfolio = reading_.portfolio;
    key.earlier = likes_[joined(use.line_key, key.quantity)]++;
    // Lines of one wording on several days, such as an opening and a closing balance, have a choice each.
    if (is_of_another_day(use)) use.line_key.insert(0, kAnotherDay);
    if (!is_holding) key.wording = use.line_key;
  }

  void count_rows_alike() {
    using Counts = std::pmr::unordered_map<std::string_view, std::int64_t>;
    std::pmr::unordered_map<std::string_view, Counts> rows(&memory_);
    std::pmr::vector<const std::int64_t*> counts(&memory_);
    counts.reserve(reading_.rows.size());
    rows[""].reserve(reading_.rows.size());
    for (const RowReading& use : reading_.rows)
      counts.push_back(&++rows[use.own_key().title][use.own_key().wording]);
    for (std::size_t index = 0; RowReading & use : reading_.rows) use.others_alike = *counts[index++] - 1;
  }

  /// What a title means depends on the lines above it, and on which of them have holdings. What any other row
  /// means depends on its title.
  void identify_titles() {
    std::string outline;
    std::string title;
    for (std::size_t index = 0; index < reading_.rows.size(); ++index) {
      RowReading& use = reading_.rows[index];
      if (use.identity) end_of_holdings_ = index + 1;
      if (use.identity && !outline.ends_with('\n')) outline += '\n';
      use.is_title = !use.identity && !use.place.is_header && !has_number(sheet_.rows[index]);
      if (!use.is_title) (use.identity ? *use.identity : use.line_identity).title = title;
      if (use.identity || use.place.is_header || use.line_key == kNumber) continue;
      outline = fingerprint(outline.append(use.line_identity.wording));
      if (!use.is_title) continue;
      use.line_identity.portfolio = outline;
      title = use.line_identity.wording;
    }
    for (std::size_t index = end_of_holdings_; index < reading_.rows.size(); ++index) {
      RowReading& use = reading_.rows[index];
      const std::vector<std::string>& cells = sheet_.rows[index].cells;
      if (!use.is_title || std::ranges::count(cells, "") + 1 < std::ssize(cells)) continue;
      std::string footer = std::string(kFooter) + use.line_key;
      if (layout_.lines.contains(footer) || !layout_.lines.contains(use.line_key))
        use.line_key = std::move(footer);
    }
  }

  const Rule* find_rule(RowReading& use) {
    const auto found = own_choice_in(layout_.rows, use);
    if (found == layout_.rows.end()) return find_line_rule(use);
    note_met(met_rows_, found->first, use);
    met_lines_.insert(use.line_key);
    use.has_own_rule = true;
    // The checks are overruled only for the quantity that was shown.
    use.is_exempt = (found->second.effect == Effect::kCount || found->second.effect == Effect::kMinus) &&
                    !found->first.quantity.empty();
    return &found->second;
  }

  [[nodiscard]] bool reads_as_holding(const Table& table) const {
    return !is_blank(row().cell(table.find(Role::kSymbol))) &&
           quantity_in(row(), table, reading_.decimal_mark);
  }

  /// Whether a row of a table that is skipped belongs to it, and is no holding that was added below.
  [[nodiscard]] bool fits_skipped_table() {
    const std::size_t width = row().cells.size();
    const std::size_t columns = table_->columns.size();
    const auto would_hold = [&](const Table& other) {
      // Where the widths do not tell, the table's earlier rows may.
      const bool is_nearer = other.columns.size() < columns ? 2 * width <= other.columns.size() + columns
                                                            : unlike_holdings_.contains(table_);
      return is_nearer && reads_as_holding(other);
    };
    if (has_number(row()) &&
        std::ranges::none_of(layout_.tables, std::bind_front(&Reader::reads_as_holding, this)))
      unlike_holdings_.insert(table_);
    // A label and its amount may stand in any two columns.
    const std::size_t filled = width - std::ranges::count(row().cells, "");
    return width <= columns && 2 * width > columns && (filled > 2 || filled == columns) &&
           has_number(row()) && std::ranges::none_of(layout_.tables, would_hold);
  }

  /// Gives what the layout does not list.
  std::vector<std::string> apply_values(const RowReading& use, Verdict& verdict) {
    std::vector<std::string> unlisted;
    for (std::size_t number = 0; number < table_->columns.size(); ++number) {
      const Column& column = table_->columns[number];
      if (column.role != Role::kListed && !column.counts()) continue;
      const auto [key, rule] = listing_of(column, row().cell(number), use.quantity, reading_.decimal_mark);
      if (key.empty()) continue;
      if (rule != nullptr && column.counts()) verdict.apply_unit(*rule);
      if (rule != nullptr && !column.counts()) verdict.apply_listed(*rule, key);
      const bool is_other_date =
          key == kOneDate && use.identity &&
          dates_.emplace(&column, row().cell(number)).first->second != row().cell(number);
      if (rule == nullptr || is_other_date)
        unlisted.push_back(fmt::format(
            "{} is new under {}", in_quotes(row().cell(number)),
            column.header.empty() ? fmt::format("column {}", number + 1) : in_quotes(column.header)));
    }
    if (row().cells.size() > table_->columns.size())
      unlisted.emplace_back("it has more cells than its table");
    return unlisted;
  }

  void read_row() {
    RowReading& use = reading_.rows[index_];
    const bool holds_symbols = table_->find(Role::kSymbol).has_value();
    if (use.identity) filled_tables_.insert(table_);
    read_figures(use);
    const Rule* rule = find_rule(use);
    use.is_ruled = rule != nullptr;
    Verdict verdict;
    if (rule != nullptr) verdict.apply(*rule);
    use.is_in_section = section_ != Effect::kCount && (!use.is_title || index_ < end_of_holdings_);
    if (use.is_in_section)
      use.section_rule = section_ == Effect::kSkip ? Effect::kSkipBelow : Effect::kMinusBelow;
    use.may_be_subtitle = use.is_title && use.is_in_section && !section_has_rows_;
    if (rule != nullptr && !use.identity && take_title(*rule, use)) return;
    if (rule == nullptr && !holds_symbols && fits_skipped_table()) return;
    const std::vector<std::string> unlisted =
        holds_symbols ? apply_values(use, verdict) : std::vector<std::string>();
    use.may_be_left_out = verdict.may_be_left_out;
    if (section_ == Effect::kSkip && use.identity) verdict.effect = Effect::kSkip;
    if (use.identity && verdict.counts()) verdict.apply({section_});
    const bool is_contradicted = (rule != nullptr && use.has_own_rule && verdict.contradicts(*rule)) ||
                                 (verdict.counts() && verdict.has_two_factors) ||
                                 (verdict.has_ruling_unit && has_several_quantities());
    if (is_contradicted) verdict.effect = Effect::kUnclear;
    section_has_rows_ = section_has_rows_ || use.identity;
    if (verdict.counts() && !use.identity) {
      if (rule == nullptr) tell(News::Kind::kLine, in_quotes(csv::line_text(row().cells)) + " is new");
      verdict.effect = Effect::kUnclear;
    }
    if (verdict.counts()) {
      for (const std::string& what : unlisted) tell(News::Kind::kValue, what);
    }
    use.effect = Rule{verdict.effect}.effect_below() ? Effect::kUnclear : verdict.effect;
    if (use.effect != Effect::kSkip && use.effect != Effect::kTotal) add_holding(use, verdict);
    if (is_contradicted) reading_.holdings.back().doubt = kConflictOfChoices;
  }

  [[nodiscard]] bool has_several_quantities() const {
    std::size_t count = 0;
    for (std::size_t column = 0; column < table_->columns.size(); ++column) {
      if (table_->columns[column].counts() &&
          row().cell(column).find_first_of("123456789") != std::string::npos)
        ++count;
    }
    return count > 1;
  }

  /// A minus ignores the sign of a lone quantity, so it leaves open whether these are to be netted.
  [[nodiscard]] bool has_quantities_of_both_signs() const {
    std::set<int> signs;
    for (std::size_t column = 0; column < table_->columns.size(); ++column) {
      if (table_->columns[column].role != Role::kQuantity) continue;
      if (const auto found = figure_in(row().cell(column), reading_.decimal_mark))
        signs.insert(found->amount.sign());
    }
    return signs.contains(1) && signs.contains(-1);
  }

  [[nodiscard]] std::optional<Amount> full_quantity(const RowReading& use) const {
    const auto has_units = [](const Column& column) { return column.counts() && !column.values.empty(); };
    if (!use.quantity || std::ranges::none_of(table_->columns, has_units)) return use.quantity;
    return quantity_in(row(), *table_, reading_.decimal_mark, Units::kApplied);
  }

  /// Says whether it opens a section.
  bool take_title(const Rule& rule, const RowReading& use) {
    const std::optional<Effect> below = rule.effect_below();
    if (below || (rule.effect == Effect::kSkip && section_has_rows_ && use.is_title)) {
      section_ = below.value_or(Effect::kCount);
      section_has_rows_ = false;
    }
    return below.has_value();
  }

  [[nodiscard]] std::optional<Figure> value_figure() const {
    const std::optional<Figure> value = figure(Role::kValue);
    return value ? value : figure(Role::kConvertedValue);
  }

  /// Of a line whose amount is not in its column.
  [[nodiscard]] std::optional<Amount> only_number(bool in_any_column) const {
    std::optional<Amount> only;
    for (std::size_t column = 0; column < row().cells.size(); ++column) {
      const bool is_unread = column < table_->columns.size() && table_->columns[column].role >= Role::kListed;
      if (is_unread && !in_any_column) continue;
      const std::string& text = row().cells[column];
      const std::optional<Figure> found = figure_in(text, reading_.decimal_mark);
      if (!found || !any_number_in(text) || found->unit == "%") continue;
      if (only && *only != found->amount) return {};
      only = found->amount;
    }
    return only;
  }

  /// A line with fewer cells than its table may have its sum of money just before its empty value.
  [[nodiscard]] std::optional<Amount> shifted_value() const {
    const std::size_t column = table_->find(Role::kValue).value_or(0);
    if (column != row().cells.size() || row().width <= column || row().width >= table_->columns.size())
      return {};
    const std::optional<Figure> found = figure_in(row().cells.back(), reading_.decimal_mark);
    if (!found || currency_of_mark(found->unit).empty()) return {};
    return found->amount;
  }

  void read_figures(RowReading& use) const {
    if (const auto price = figure(Role::kPrice)) use.price = price->amount.approximate();
    if (const auto price = figure(Role::kPriceInHundredths)) use.price = price->amount.approximate() / 100;
    if (const auto value = value_figure()) use.value = value->amount.approximate();
    if (use.value || use.quantity || row().cells.size() > 2) return;
    if (const auto number = only_number(true)) use.value = number->approximate();
  }

  /// The user's file of aliases comes first. A name takes precedence, since one symbol may stand for two
  /// securities.
  const std::string* find_alias(RowReading& use, const Holding& holding) {
    const auto alias_in = [&](const Aliases& aliases) -> const std::string* {
      for (const std::string* spelling : {&holding.name, &holding.symbol}) {
        if (const auto found = aliases.find(*spelling); found != aliases.end()) return &found->second;
      }
      return nullptr;
    };
    const std::string* alias = alias_in(aliases_);
    const auto own = own_choice_in(layout_.row_aliases, use);
    const bool is_own = own != layout_.row_aliases.end();
    if (is_own) note_met(met_aliases_, own->first, use);
    use.is_aliased = alias != nullptr || is_own;
    if (alias != nullptr) return alias;
    alias = is_own ? &own->second : alias_in(layout_.aliases);
    use.has_saved_alias = alias != nullptr;
    // One that a layout has for every row says nothing of a security with another name than it knows.
    const std::set<std::string>& names = layout_.names_of(holding.symbol);
    use.is_aliased = is_own || (alias != nullptr && (names.empty() || names.contains(folded(holding.name))));
    return alias;
  }

  void add_holding(RowReading& use, Verdict verdict) {
    use.holding = reading_.holdings.size();
    Holding& holding = reading_.holdings.emplace_back(Holding{.line = row().line,
                                                              .symbol = std::string(cell(Role::kSymbol)),
                                                              .name = std::string(cell(Role::kName))});
    if (is_blank(holding.symbol) || (!use.identity && any_number_in(holding.symbol)))
      holding.symbol = *std::ranges::find_if_not(row().cells, &std::string::empty);
    if (is_blank(holding.name)) holding.name.clear();
    const std::string* alias = find_alias(use, holding);
    if (use.effect == Effect::kOwed) use.effect = Effect::kCash;
    if (alias != nullptr && alias->starts_with("cash:")) {
      use.effect = Effect::kCash;
      verdict.currency = currency_code(alias->substr(alias->find(':') + 1));
      if (!is_currency_code(verdict.currency))
        holding.doubt =
            fmt::format("its alias {} needs a currency's three letters, as in cash:EUR", in_quotes(*alias));
    }
    const std::optional<Amount> quantity =
        use.effect == Effect::kCash ? cash_amount(use, holding) : full_quantity(use);
    holding.has_quantity = quantity.has_value();
    holding.quantity = quantity.value_or(Amount());
    holding.quantity *= verdict.factor;
    use.factor = verdict.factor.approximate();
    use.minuses = verdict.minuses;
    if (verdict.minuses > 0 && holding.quantity.positive()) holding.quantity = -holding.quantity;
    if (verdict.minuses > 0 && !use.is_exempt && has_quantities_of_both_signs())
      holding.doubt = "it is negated, and its quantities have both signs";
    if (use.effect == Effect::kCash) {
      name_cash(holding, verdict.currency);
      if (verdict.has_listed_factor) holding.doubt = kConflictOfChoices;
      if (!use.has_own_rule && holding.quantity.sign() != 0 &&
          !cash_wordings_.insert(use.own_key().wording).second)
        tell(News::Kind::kChangedRow, "an earlier line of cash has the same words");
    } else if (use.effect == Effect::kUnclear) {
      holding.doubt = use.identity ? "it is not known what this line is"
                      : quantity   ? "no symbol"
                                   : "no quantity";
    } else {
      name_instrument(holding, alias);
    }
    if (!holding.doubt.empty()) holding.kind = Holding::Kind::kUnclear;
  }

  /// A figure under the prices can be an amount only where the line has no better column for it.
  [[nodiscard]] bool has_price_of_cash(const RowReading& use, bool is_labelled) const {
    const bool has_values = table_->find(Role::kValue) || table_->find(Role::kConvertedValue);
    return use.price == 1 || (use.price && has_values && !is_labelled);
  }

  std::optional<Amount> cash_amount(RowReading& use, Holding& holding) const {
    std::optional<Amount> amount = full_quantity(use);
    const std::optional<Figure> value = value_figure();
    if (value && (!amount || amount->sign() == 0)) amount = value->amount;
    // A label and its amount do not follow the table's columns.
    const bool is_labelled =
        row().width == 2 && table_->columns.size() > 2 && !any_number_in(row().cells.front());
    if (!amount && !has_price_of_cash(use, is_labelled))
      amount = only_number(is_labelled || use.price.has_value());
    if (!amount && !use.price) amount = shifted_value();
    if (!amount) holding.doubt = "the amount of cash is unclear";
    if (amount && !use.value) use.value = amount->approximate();
    return amount;
  }

  void name_cash(Holding& holding, const std::string& currency) const {
    holding.kind = Holding::Kind::kCash;
    holding.key = currency.empty() ? currency_code(cell(Role::kCurrency)) : currency;
    if (is_blank(holding.key)) holding.doubt = "cash in which currency? Choose one, such as 'cash USD'";
  }

  void name_instrument(Holding& holding, const std::string* alias) {
    constexpr std::string_view kKeyMark = "key:";
    holding.key =
        alias == nullptr ? holding.symbol : alias->substr(alias->starts_with(kKeyMark) ? kKeyMark.size() : 0);
    holding.means =
        alias != nullptr ? kMeansAlias : table_->columns[table_->find(Role::kSymbol).value()].means;
    if (alias != nullptr && is_currency(*alias))
      holding.doubt = fmt::format("is its alias cash or a security? Write cash:{0} or key:{0}", *alias);
    if (const auto multiplier = figure(Role::kMultiplier)) holding.multiplier = multiplier->amount;
    // A total shows that the file is whole only if it follows every security.
    for (const std::string& line : layout_.required) {
      if (!line.starts_with(kAnotherDay)) met_lines_.erase(line);
    }
    // Aliases by name tell two securities under one symbol apart.
    if (!held_.insert(joined(holding.symbol, holding.key)).second && !layout_.repeats)
      tell(News::Kind::kRepeat, in_quotes(holding.symbol) + " has several rows");
  }

  /// Tells of each row that `lacks` a choice of this kind, though one was made on its symbol or its words:
  /// for another file, or on a row of this portfolio that is gone. `kind` starts their subjects in the
  /// layout's asks.
  template <class Choice>
  void look_for_choices_elsewhere(const std::map<RowIdentity, Choice>& choices,
                                  const std::set<RowIdentity>& met, const std::string& kind,
                                  const auto& is_unusual, const auto& lacks) {
    if (choices.empty() && layout_.asks.empty()) return;
    std::set<std::string_view> own;
    std::set<std::string_view> changed;
    for (const auto& [key, choice] : choices) {
      if (key.portfolio == reading_.portfolio) own.insert(key.subject());
      if (is_unusual(key, choice) && !met.contains(key) && !met.contains(key.with_any_amount()))
        changed.insert(key.subject());
    }
    const auto is_asked = [&](const std::string& text) { return layout_.asks.contains(kind + text); };
    for (index_ = 0; index_ < reading_.rows.size(); ++index_) {
      const RowReading& use = reading_.rows[index_];
      const std::string& subject = use.own_key().subject();
      if (use.place.is_header || !lacks(use)) continue;
      if (changed.contains(subject)) {
        tell(News::Kind::kChangedRow,
             "a choice was made on " + in_quotes(subject) + ", whose row has changed");
      } else if (use.holding && use.identity && !use.is_ruled && !own.contains(subject) &&
                 (is_asked(subject) || is_asked(use.line_key) ||
                  is_asked(reading_.holdings[*use.holding].name))) {
        tell(News::Kind::kChangedRow, "the choice on " + in_quotes(subject) + " was made for another file");
      }
    }
  }

  void look_for_choices_elsewhere() {
    const auto is_unusual = [&](const RowIdentity& key, const Rule& rule) {
      const auto line = layout_.lines.find(key.wording);
      return rule != (line == layout_.lines.end() ? Rule() : line->second);
    };
    look_for_choices_elsewhere(layout_.rows, met_rows_, "", is_unusual,
                               [](const RowReading& use) { return !use.has_own_rule; });
    look_for_choices_elsewhere(
        layout_.row_aliases, met_aliases_, std::string(kAliasOf), [](const auto&...) { return true; },
        [](const RowReading& use) { return !use.has_own_rule && !use.is_aliased; });
  }

  void look_for_what_is_missing() {
    for (const std::string& line : layout_.required) {
      if (!met_lines_.contains(line))
        reading_.news.push_back(
            {News::Kind::kMissingLine, 0, "The line " + in_quotes(line) + " is missing."});
    }
    if (reading_.holdings.empty()) reading_.news.push_back({News::Kind::kFile, 0, "No row is a holding."});
  }

  const Sheet& sheet_;
  const Layout& layout_;
  const Aliases& aliases_;
  Reading reading_;
  std::vector<csv::LinePattern> patterns_;
  std::size_t index_ = 0;
  std::size_t end_of_holdings_ = 0;
  const Table* table_ = &kNoTable;
  Effect section_ = Effect::kCount;
  bool section_has_rows_ = false;
  std::pmr::monotonic_buffer_resource memory_;  ///< For the containers that have an entry for each row.
  std::pmr::unordered_map<std::pmr::string, std::int64_t> likes_{&memory_};
  std::unordered_map<std::string, const Row*> first_days_;
  std::pmr::unordered_set<std::pmr::string> held_{&memory_};
  std::map<const Column*, std::string_view> dates_;
  std::map<News::Kind, std::size_t> told_;
  std::set<std::string> met_lines_;
  std::unordered_set<std::string> cash_wordings_;
  std::set<RowIdentity> met_rows_;
  std::set<RowIdentity> met_aliases_;
  std::set<const Table*> filled_tables_;
  std::set<const Table*> unlike_holdings_;  ///< Skipped tables with a row that no other could take.
};

void finish_reading(const Sheet& sheet, const Layout& layout, Market& market, Reading& reading) {
  check_reading(sheet, layout, market, reading);
  tell_of_outgrown_choices(layout, sheet, reading);
  // A symbol that the feed lacks has no value, which says as much.
  std::erase_if(reading.news, [&](const News& news) {
    if (news.kind != News::Kind::kChangedRow || !reading.rows[news.row].holding) return false;
    const Holding& holding = reading.holdings[*reading.rows[news.row].holding];
    return holding.kind == Holding::Kind::kInstrument && market.knows(holding.key) &&
           !market.lists(holding.key);
  });
}

}  // namespace

const Rule* rule_of(const Layout& layout, const RowReading& use) {
  if (const auto own = own_choice_in(layout.rows, use); own != layout.rows.end()) return &own->second;
  const auto line = layout.lines.find(use.line_key);
  return line == layout.lines.end() ? nullptr : &line->second;
}

bool is_line_of_cash(const Layout& layout, const RowReading& use) {
  const Rule* rule = rule_of(layout, use);
  return rule != nullptr && rule->is_cash();
}

Reading read_by_layout(const Sheet& sheet, const Layout& layout, const Aliases& aliases, Market& market,
                       const std::string& portfolio) {
  Reading reading = Reader(sheet, layout, aliases, portfolio).read();
  finish_reading(sheet, layout, market, reading);
  return reading;
}

std::shared_ptr<const Reading> FileReader::read(const Layout& layout) {
  reading_.reset();
  UncheckedReading first = first_ != nullptr ? std::exchange(*first_, {}) : UncheckedReading();
  if (first.layout != layout) first.reading.reset();
  const std::shared_ptr<Reading> reading =
      first.reading ? first.reading
                    : std::make_shared<Reading>(Reader(sheet_, layout, aliases_, portfolio_).read());
  for (const Holding& holding : reading->holdings) {
    if (market_.knows_none() && holding.kind == Holding::Kind::kInstrument) market_.need(holding.key);
  }
  if (first_ != nullptr && market_.knows_none() && !market_.wanted().empty()) {
    *first_ = {layout, reading};
  } else {
    finish_reading(sheet_, layout, market_, *reading);
  }
  layout_ = layout;
  return reading_ = reading;
}

std::shared_ptr<const Reading> FileReader::read_rows(const Layout& layout) {
  const auto rules = [](const Layout& one) {
    return std::tie(one.tables, one.lines, one.rows, one.row_aliases, one.repeats, one.aliases, one.asks,
                    one.untried);
  };
  const auto mark = [](const Layout& one) {
    return std::tie(one.decimal_mark, one.separator, one.mark_is_firm);
  };
  const auto has_same_names = [&](const auto& alias) {
    return layout.names_of(alias.first) == layout_.names_of(alias.first);
  };
  const bool is_same = reading_ && rules(layout) == rules(layout_) &&
                       (reading_->shows_mark || mark(layout) == mark(layout_)) &&
                       std::ranges::all_of(layout.aliases, has_same_names);
  return is_same ? reading_ : read(layout);
}

}  // namespace kestrel::valuation
