#include "terminal/valuation/own_choices.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "base/csv/row_reader.h"
#include "base/record/text.h"
#include "terminal/valuation/cells.h"

namespace kestrel::valuation {
namespace {

constexpr std::string_view kNamedPrefix = "named-";
constexpr std::string_view kNobody = "nobody";
/// Among the rows that a value holds only on: all whose quantity is zero or negative.
constexpr const char* kNotPositive = "<not positive>";

std::uint64_t hash_of(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

bool is_sign(const Rule& rule) { return rule.effect == Effect::kCount || rule.effect == Effect::kMinus; }

std::string alias_subject(const std::string& spelling) { return std::string(kAliasOf) + spelling; }

/// A word gives only a sign, and a unit such as the k of 5k only a factor.
bool is_shared_value(const Column& column, const std::string& value, const Rule& rule) {
  if (const auto rows = column.only_on.find(value); rows != column.only_on.end())
    return rows->second.contains(kNotPositive);
  return is_sign(rule) || (column.counts() && rule.effect == Effect::kTimes);
}

bool is_of_title(std::string_view wording) {
  return !wording.ends_with(kNumber) && !wording.ends_with(kZero);
}
bool is_of_title(const RowIdentity& row) { return row.symbol.empty() && is_of_title(row.wording); }

/// A total is checked, and a title gives only a sign. Neither adds an amount or leaves one out.
bool is_shared_line(std::string_view wording, const Rule& rule) {
  return rule.effect == Effect::kTotal || rule.effect_below().value_or(Effect::kSkip) != Effect::kSkip ||
         (rule.effect == Effect::kSkip && is_of_title(wording));
}

/// The one in the same place under the same headers, or null.
const Column* counterpart(const Layout& layout, const Table& table, std::size_t number) {
  for (const Table& other : layout.tables) {
    const auto header = [](const Column& column) { return folded(column.header); };
    if (std::ranges::equal(other.columns, table.columns, {}, header, header)) return &other.columns[number];
  }
  return nullptr;
}

bool is_declared(const Rules& rules, const std::string& key, const Rule& rule) {
  const auto found = rules.find(key);
  return found != rules.end() && found->second == rule;
}

void forget_owner(TextSets& asks, const std::string& owner) {
  for (auto& [subject, owners] : asks) owners.erase(owner);
  std::erase_if(asks, [](const auto& entry) { return entry.second.empty(); });
}

void mark(Layout& layout, const Layout& base, const std::string& owner) {
  for (const Table& table : layout.tables) {
    for (std::size_t number = 0; number < table.columns.size(); ++number) {
      const Column& column = table.columns[number];
      const Column* old = counterpart(base, table, number);
      for (const auto& [value, rule] : column.values) {
        if (is_shared_value(column, value, rule)) continue;
        const std::string subject = value_subject(column, value);
        if (old == nullptr || !is_declared(old->values, value, rule) || base.asks.contains(subject))
          layout.asks[subject].insert(owner);
      }
    }
  }
  for (const auto& [wording, rule] : layout.lines) {
    if (!is_shared_line(wording, rule) && !is_pattern(wording) &&
        (!is_declared(base.lines, wording, rule) || base.asks.contains(wording)))
      layout.asks[wording].insert(owner);
  }
  for (const auto& [row, rule] : layout.rows) {
    if (is_of_title(row) ? !is_shared_line(row.wording, rule) : rule.effect != Effect::kCount)
      layout.asks[row.subject()].insert(owner);
  }
  for (const auto& [row, key] : layout.row_aliases) layout.asks[alias_subject(row.subject())].insert(owner);
  for (const auto& [spelling, key] : layout.aliases) {
    if (!base.aliases.contains(spelling)) layout.asks[alias_subject(spelling)].insert(owner);
  }
}

/// Calls `visit` with each value that the column lists, its row's index and that row's wording.
void for_each_value(const Layout& layout, const Sheet& sheet, std::size_t table, std::size_t number,
                    const auto& visit) {
  const std::vector<Place> places = places_in(sheet, layout);
  const Column& column = layout.tables[table].columns[number];
  for (std::size_t index = 0; index < places.size(); ++index) {
    if (places[index].table != table || places[index].is_header) continue;
    const Row& row = sheet.rows[index];
    if (const auto [value, rule] = listing_of(column, row.cell(number), {}, '.'); rule != nullptr)
      visit(value, index, wording_of(row, layout.tables[table].find(Role::kSymbol)));
  }
}

bool is_security(const Layout& layout, const RowReading& use) {
  return use.identity && !is_line_of_cash(layout, use);
}

bool has_quantity(const RowReading& use) { return use.identity && use.quantity.value().sign() != 0; }

/// Whether it would be a long, but for the choices on its words and its title.
bool is_plain_long(const Layout& layout, const RowReading& use) {
  const Rule* rule = rule_of(layout, use);
  return use.identity && use.quantity.value().positive() &&
         (rule == nullptr || rule->effect == Effect::kCount || rule->effect == Effect::kTimes);
}

/// Whether a minus on its word or its title would have changed this row. It would not if another has already
/// skipped or negated it.
bool shows_count(const Layout& layout, const RowReading& use) {
  return is_plain_long(layout, use) && use.effect == Effect::kCount && use.factor > 0;
}

/// Whether the row's sign hangs on this sign of one of its words.
bool shows_sign(const Layout& layout, const RowReading& use, const Rule& sign) {
  if (sign.effect == Effect::kCount) return shows_count(layout, use);
  return is_plain_long(layout, use) && use.effect == Effect::kMinus && use.factor > 0 && use.minuses == 1;
}

/// How a layout lists a value among the untried.
std::string trial_of(const Column& column, const std::string& value) {
  return folded("<value> " + value_subject(column, value));
}

/// The same for a column's role.
std::string trial_of(const Table& table, std::size_t number) {
  const Column& column = table.columns[number];
  return folded(fmt::format("<column> {} {}: {}", number + 1, column.header, column.role_text()));
}

/// Whether a mistake in its role could pass unseen. Words are asked about as they come, and prices, values
/// and names are checked.
bool needs_trial(const Table& table, const Column& column) {
  return table.find(Role::kSymbol) &&
         (column.counts() || column.role == Role::kFree || column.role == Role::kMultiplier ||
          cost_kind(column.means) != nullptr);
}

/// Whether the column has a cell on which another role would have read a holding otherwise.
bool shows_role(const Layout& layout, const Sheet& sheet, const Reading& reading, std::size_t table,
                std::size_t number) {
  const std::vector<Column>& columns = layout.tables[table].columns;
  // A sale may be written with its minus, so that it counts alike whether it is added or taken off.
  const bool may_be_either =
      columns[number].role == Role::kSubtract ||
      (columns[number].counts() && std::ranges::count_if(columns, &Column::counts) > 1);
  for (std::size_t index = 0; index < sheet.rows.size(); ++index) {
    const RowReading& use = reading.rows[index];
    if (use.place.table != table || !use.holding || !reading.holdings[*use.holding].doubt.empty()) continue;
    const std::string_view cell = sheet.rows[index].cell(number);
    const std::string shape = is_blank(cell) ? std::string(kBlank) : shape_of(cell);
    if (shape != kBlank && shape != kZero && !(may_be_either && shape == kNegative)) return true;
  }
  return false;
}

void note_untried_columns(Layout& layout, const Layout& base, const Sheet& sheet, const Reading& reading) {
  for (std::size_t table = 0; table < layout.tables.size(); ++table) {
    const Table& whole = layout.tables[table];
    for (std::size_t number = 0; number < whole.columns.size(); ++number) {
      const Column* old = counterpart(base, whole, number);
      if (!needs_trial(whole, whole.columns[number])) continue;
      if (shows_role(layout, sheet, reading, table, number)) {
        layout.untried.erase(trial_of(whole, number));
      } else if (old == nullptr || old->role_text() != whole.columns[number].role_text()) {
        layout.untried.insert(trial_of(whole, number));
      }
    }
  }
}

void ask_again(Layout& layout, Column& column, const std::set<std::string>& values,
               const std::string& portfolio) {
  for (const std::string& value : values) {
    column.values.erase(value);
    column.only_on.erase(value);
    layout.untried.erase(trial_of(column, value));
    layout.asks[value_subject(column, value)].insert(portfolio);
  }
}

/// A choice that makes cash or a total of its rows is about those rows, and so is one on a word that no
/// security has. To count a word says nothing of positive quantities until it has been shown on one.
void bind_values(Layout& layout, const Layout& base, const Sheet& sheet, const Reading& reading,
                 std::size_t table, std::size_t number) {
  Column& column = layout.tables[table].columns[number];
  const Column* old = counterpart(base, layout.tables[table], number);
  Rules chosen = column.values;
  std::erase_if(chosen, [&](const auto& value) {
    return (old != nullptr && is_declared(old->values, value.first, value.second)) ||
           (value.first.starts_with('<') && value.second.effect == Effect::kCount);
  });
  if (chosen.empty()) return;
  struct Shown {
    std::set<std::string> wordings;
    std::set<std::string> unless_positive = {kNotPositive};
    bool has_security = false;
    bool has_long = false;
    bool has_two_minuses = false;
    bool shows_sign = false;
    bool has_quantity = false;
  };
  std::map<std::string, Shown> values;
  const auto note = [&](const std::string& value, std::size_t index, const std::string& wording) {
    if (!chosen.contains(value)) return;
    const RowReading& use = reading.rows[index];
    Shown& shown = values[value];
    shown.wordings.insert(wording);
    if (use.quantity && use.quantity->positive()) shown.unless_positive.insert(wording);
    shown.has_security = shown.has_security || is_security(layout, use);
    shown.has_long = shown.has_long || is_plain_long(layout, use);
    shown.has_quantity = shown.has_quantity || has_quantity(use);
    shown.has_two_minuses = shown.has_two_minuses || use.minuses > 1;
    shown.shows_sign = shown.shows_sign || shows_sign(layout, use, chosen.at(value));
  };
  for_each_value(layout, sheet, table, number, note);
  for (auto& [value, shown] : values) {
    const Rule& rule = chosen.at(value);
    column.only_on.erase(value);
    layout.untried.erase(trial_of(column, value));
    if (rule.is_cash() || rule.effect == Effect::kTotal || !shown.has_security) {
      column.only_on[value] = std::move(shown.wordings);
    } else if (rule.effect == Effect::kCount && !shown.has_long) {
      column.only_on[value] = std::move(shown.unless_positive);
    } else if (!shown.has_quantity ||
               (is_sign(rule) && (shown.has_long || shown.has_two_minuses) && !shown.shows_sign)) {
      layout.untried.insert(trial_of(column, value));
    }
  }
}

/// The rows below a title, up to the next that follows a holding.
struct Section {
  bool has_title = false;
  bool has_rows = false;
  bool has_security = false;
  bool has_long = false;
  bool shows_count = false;
  bool has_own_rows = false;  ///< No other title stands before the first.
  std::string_view next_title;

  /// Whether they show what this choice on the title does to a share.
  [[nodiscard]] bool shows(const Rule& rule) const {
    if (!has_rows) return true;
    if (rule.effect == Effect::kMinusBelow) return has_security;
    return rule.effect == Effect::kSkipBelow ? has_long : shows_count;
  }
  /// A title that stands just before another may be that of an empty section.
  [[nodiscard]] bool may_be_empty() const { return has_rows && !has_own_rows; }
  [[nodiscard]] bool tries(const Rule& rule) const { return has_rows && shows(rule) && !may_be_empty(); }
};

/// Calls `visit` with the index of each title that has a choice, that choice and its section.
void for_each_title(const Layout& layout, const Reading& reading, const auto& visit) {
  Section below;
  for (std::size_t index = reading.rows.size(); index-- > 0;) {
    const RowReading& use = reading.rows[index];
    if (use.identity) {
      if (below.has_title) below = {.next_title = below.next_title};
      below.has_rows = below.has_own_rows = true;
      below.has_security = below.has_security || is_security(layout, use);
      below.has_long = below.has_long || is_plain_long(layout, use);
      // The subtitle of a section of shorts has been shown to leave their sign alone.
      below.shows_count =
          below.shows_count || shows_count(layout, use) ||
          (use.section_rule == Effect::kMinusBelow && use.holding && is_plain_long(layout, use));
    } else if (use.is_title) {
      if (const Rule* rule = rule_of(layout, use)) visit(index, *rule, below);
      below.has_title = true;
      below.has_own_rows = false;
      below.next_title = use.own_key().wording;
    }
  }
}

std::string trial_prefix(const std::string& wording) { return folded(wording + ":"); }

/// How a layout lists it among the untried: by itself, and as it stands before the next title, since one
/// subtitle may serve several sections.
std::array<std::string, 2> trials_of(const RowReading& title, const Rule& rule, const Section& below) {
  const std::string trial = folded(title.own_key().wording + ": " + rule.text());
  return {trial, folded(fmt::format("{}, before {}", trial, below.next_title))};
}

bool had_rule(const Layout& base, const RowReading& use, const Rule& rule) {
  const Rule* old = rule_of(base, use);
  return old != nullptr && *old == rule;
}

void note_untried_titles(Layout& layout, const Layout& base, const Reading& reading) {
  std::set<std::string> tried;
  for_each_title(layout, reading, [&](std::size_t index, const Rule& rule, const Section& below) {
    const RowReading& use = reading.rows[index];
    const auto [trial, trial_in_place] = trials_of(use, rule, below);
    const bool is_new =
        !had_rule(base, use, rule) || (use.has_own_rule && own_choice_in(base.rows, use) == base.rows.end());
    if (below.tries(rule)) {
      tried.insert({trial, trial_in_place});
    } else if ((below.has_rows || use.has_own_rule || !use.line_key.starts_with(kFooter)) &&
               (is_new || base.untried.contains(trial))) {
      layout.untried.insert(trial);
      if (below.may_be_empty()) layout.untried.insert(trial_in_place);
    }
  });
  for (const std::string& trial : tried) layout.untried.erase(trial);
}

/// The shorts that were chosen on this portfolio's rows, and whose symbols the file no longer has.
std::vector<RowIdentity> closed_shorts(const Layout& layout, const Reading& reading) {
  std::vector<RowIdentity> shorts;
  for (const auto& [row, rule] : layout.rows) {
    if (rule.makes_short() && !row.symbol.empty() && row.portfolio == reading.portfolio &&
        row.quantity != kClosed)
      shorts.push_back(row);
  }
  if (shorts.empty()) return shorts;
  std::set<std::string_view> held;
  for (const RowReading& use : reading.rows) held.insert(use.own_key().symbol);
  std::erase_if(shorts, [&](const RowIdentity& row) { return held.contains(row.symbol); });
  return shorts;
}

/// The titles that the portfolio kept for itself at an earlier confirmation.
std::set<std::string> kept_titles(const Layout& base, const std::string& portfolio) {
  std::set<std::string> titles;
  const auto add = [&](const std::string& wording) {
    const auto asked = base.asks.find(wording);
    if (is_of_title(wording) && asked != base.asks.end() && asked->second.contains(portfolio))
      titles.insert(wording);
  };
  for (const auto& [wording, rule] : base.lines) add(wording);
  for (const auto& [row, rule] : base.rows) add(row.wording);
  return titles;
}

/// The holdings that were skipped as titles, for lack of a quantity.
std::set<std::string> unproven_titles(const Layout& layout, const Layout& base, const Sheet& sheet,
                                      const Reading& reading, const Market& market) {
  std::set<std::string> unproven = kept_titles(base, reading.portfolio);
  for_each_title(layout, reading, [&](std::size_t index, const Rule& rule, const Section& /*below*/) {
    const RowReading& use = reading.rows[index];
    if (had_rule(base, use, rule)) return;
    const auto symbols = use.place.table ? layout.tables[*use.place.table].find(Role::kSymbol) : std::nullopt;
    if (market.lists(std::string(sheet.rows[index].cell(symbols))))
      unproven.insert(use.has_own_rule ? use.own_key().wording : use.line_key);
  });
  return unproven;
}

void drop_asked_values(Column& column, const TextSets& asks) {
  const std::string prefix = value_subject(column, "");
  // One account's number must not pass as any number.
  bool has_asked_figure = false;
  for (auto asked = asks.lower_bound(prefix); asked != asks.end() && asked->first.starts_with(prefix);
       ++asked) {
    const std::string value = asked->first.substr(prefix.size());
    column.values.erase(value);
    has_asked_figure = has_asked_figure || shape_of(value) != value;
  }
  if (has_asked_figure)
    std::erase_if(column.values, [](const auto& value) { return value.first.starts_with('<'); });
  std::erase_if(column.only_on, [&](const auto& rows) { return !column.values.contains(rows.first); });
  for (auto& [value, rows] : column.only_on) rows = {kNotPositive};
}

}  // namespace

std::string value_subject(const Column& column, const std::string& value) {
  return folded(column.header) + ":" + value;
}

bool is_asked_symbol(const Layout& layout, const std::string& symbol) {
  return layout.asks.contains(symbol) || layout.asks.contains(alias_subject(symbol));
}

std::string portfolio_id(std::string_view name, const Sheet& sheet) {
  if (name = csv::trimmed(name); !name.empty()) return fmt::format("{}{:016x}", kNamedPrefix, hash_of(name));
  std::uint64_t rows = 0;
  for (std::string text; const Row& row : sheet.rows) {
    text.clear();
    for (const std::string& cell : row.cells) text.append(cell).push_back('\n');
    rows += hash_of(std::string_view(text).substr(0, text.size() - 1));
  }
  return fmt::format("file-{:016x}", rows);
}

bool is_named(std::string_view id) { return id.starts_with(kNamedPrefix); }

void mark_own_choices(Layout& layout, const Layout& base, const Sheet& sheet, const Reading& reading,
                      const Market& market) {
  for (std::size_t table = 0; table < layout.tables.size(); ++table) {
    for (std::size_t number = 0; number < layout.tables[table].columns.size(); ++number)
      bind_values(layout, base, sheet, reading, table, number);
  }
  note_untried_titles(layout, base, reading);
  note_untried_columns(layout, base, sheet, reading);
  for (RowIdentity row : closed_shorts(layout, reading)) {
    const Rule rule = layout.rows.extract(row).mapped();
    row.quantity = kClosed;
    layout.rows[row] = rule;
  }
  forget_owner(layout.asks, reading.portfolio);
  mark(layout, base, reading.portfolio);
  for (const std::string& title : unproven_titles(layout, base, sheet, reading, market))
    layout.asks[title].insert(reading.portfolio);
}

bool has_own_choices(const Layout& layout, const std::string& portfolio) {
  return std::ranges::any_of(layout.asks,
                             [&](const auto& entry) { return entry.second.contains(portfolio); });
}

void disown_choices(Layout& layout) { mark(layout, {}, std::string(kNobody)); }

void drop_outgrown_values(Layout& layout, const Sheet& sheet, const std::string& portfolio) {
  for (std::size_t table = 0; table < layout.tables.size(); ++table) {
    for (std::size_t number = 0; number < layout.tables[table].columns.size(); ++number) {
      Column& column = layout.tables[table].columns[number];
      if (column.only_on.empty()) continue;
      std::set<std::string> outgrown;
      const auto note = [&](const std::string& value, std::size_t index, const std::string& wording) {
        const auto rows = column.only_on.find(value);
        if (rows == column.only_on.end() || rows->second.contains(wording)) return;
        const auto is_positive = [&](char mark) {
          return quantity_in(sheet.rows[index], layout.tables[table], mark).value_or(Amount()).positive();
        };
        if (!rows->second.contains(kNotPositive) || is_positive('.') || is_positive(','))
          outgrown.insert(value);
      };
      for_each_value(layout, sheet, table, number, note);
      ask_again(layout, column, outgrown, portfolio);
    }
  }
}

bool drop_values_on_trial(Layout& layout, const Sheet& sheet, const Reading& reading) {
  const std::size_t before = layout.untried.size();
  for (std::size_t table = 0; table < layout.tables.size(); ++table) {
    for (std::size_t number = 0; number < layout.tables[table].columns.size(); ++number) {
      Column& column = layout.tables[table].columns[number];
      std::set<std::string> untried;
      for (const auto& [value, rule] : column.values) {
        if (layout.untried.contains(trial_of(column, value))) untried.insert(value);
      }
      if (untried.empty()) continue;
      std::set<std::string> on_trial;
      const auto note = [&](const std::string& value, std::size_t index, const std::string& /*wording*/) {
        if (!untried.contains(value)) return;
        const Rule& rule = column.values.at(value);
        const RowReading& use = reading.rows[index];
        if (is_sign(rule) ? shows_sign(layout, use, rule) : has_quantity(use)) on_trial.insert(value);
      };
      for_each_value(layout, sheet, table, number, note);
      ask_again(layout, column, on_trial, reading.portfolio);
    }
  }
  return layout.untried.size() != before;
}

std::vector<std::pair<std::size_t, std::size_t>> columns_on_trial(const Layout& layout, const Sheet& sheet,
                                                                  const Reading& reading) {
  std::vector<std::pair<std::size_t, std::size_t>> found;
  for (std::size_t table = 0; table < layout.tables.size() && !layout.untried.empty(); ++table) {
    for (std::size_t number = 0; number < layout.tables[table].columns.size(); ++number) {
      if (layout.untried.contains(trial_of(layout.tables[table], number)) &&
          shows_role(layout, sheet, reading, table, number))
        found.emplace_back(table, number);
    }
  }
  return found;
}

void tell_of_outgrown_choices(const Layout& layout, const Sheet& sheet, Reading& reading) {
  std::set<std::string> closed;
  for (const RowIdentity& row : closed_shorts(layout, reading)) closed.insert(row.symbol);
  for (const std::string& symbol : closed)
    reading.news.push_back(
        {News::Kind::kMissingLine, 0, "The short in " + in_quotes(symbol) + " is closed."});
  if (layout.untried.empty()) return;
  for (const auto& [table, number] : columns_on_trial(layout, sheet, reading))
    reading.news.push_back(
        {News::Kind::kColumn, 0,
         fmt::format("The role of column {} was chosen while that changed no row.", number + 1)});
  for_each_title(layout, reading, [&](std::size_t index, const Rule& rule, const Section& below) {
    const auto [trial, trial_in_place] = trials_of(reading.rows[index], rule, below);
    const bool is_untried = layout.untried.contains(trial);
    const bool is_in_place = layout.untried.contains(trial_in_place);
    // Another title than before may be the subtitle of its first rows.
    if (below.tries(rule) ? is_untried || is_in_place : below.may_be_empty() && is_untried && !is_in_place)
      reading.news.push_back(
          {News::Kind::kChangedRow, index,
           fmt::format("Line {}: the choice on this title was made over other kinds of rows.",
                       sheet.rows[index].line)});
  });
}

Layout shared_part(Layout layout) {
  std::set<std::string> chosen_symbols;
  for (const auto& [row, rule] : layout.rows) chosen_symbols.insert(row.symbol);
  layout.portfolio.clear();
  layout.row_aliases.clear();
  std::erase_if(layout.aliases,
                [&](const auto& alias) { return layout.asks.contains(alias_subject(alias.first)); });
  std::erase_if(layout.lines, [&](const auto& line) { return layout.asks.contains(line.first); });
  std::erase_if(layout.rows, [&](const auto& entry) {
    return !is_of_title(entry.first) || layout.asks.contains(entry.first.wording);
  });
  std::erase_if(layout.required, [](const std::string& line) { return line.starts_with(kAnotherDay); });
  std::erase_if(layout.signs, [](const std::string& sign) { return sign.starts_with(kSuppliedFor); });
  // A way in which a row differs from the feed was accepted for that row.
  std::erase_if(layout.known, [&](const auto& entry) {
    return is_asked_symbol(layout, entry.first) || chosen_symbols.contains(entry.first) ||
           entry.first.ends_with('>');
  });
  for (Table& table : layout.tables) {
    for (Column& column : table.columns) drop_asked_values(column, layout.asks);
  }
  return layout;
}

std::optional<Layout> shared_after(const Layout& own, const Layout& earlier) {
  Layout shared = shared_part(own);
  Layout others = shared_part(earlier);
  forget_owner(others.asks, own.portfolio);
  for (auto& [subject, owners] : others.asks) shared.asks[subject].merge(owners);
  for (Table& table : shared.tables) {
    for (std::size_t number = 0; number < table.columns.size(); ++number) {
      const Column* old = counterpart(others, table, number);
      Column& column = table.columns[number];
      others.untried.erase(trial_of(table, number));
      if (old == nullptr || old->role != column.role) continue;
      for (const auto& [value, rule] : old->values) {
        if (!column.values.emplace(value, rule).second) {
          others.untried.erase(trial_of(column, value));
        } else if (old->only_on.contains(value)) {
          column.only_on[value] = old->only_on.at(value);
        }
      }
    }
  }
  // What the portfolio knows of its own titles stands.
  std::erase_if(others.untried, [&](const std::string& trial) {
    const auto is_of = [&](const auto& line) { return trial.starts_with(trial_prefix(line.first)); };
    return std::ranges::any_of(shared.lines, is_of);
  });
  shared.untried.merge(others.untried);
  shared.lines.merge(others.lines);
  shared.rows.merge(others.rows);
  shared.known.merge(others.known);
  shared.sums.merge(others.sums);
  shared.overrules.merge(others.overrules);
  if (!std::ranges::any_of(shared.tables, &Table::has_header) && shared.known.empty() && shared.asks.empty())
    return {};
  return shared_part(std::move(shared));
}

std::string differences(const Layout& own, const Layout& shared) {
  std::vector<std::string> found;
  for (const Table& table : shared.tables) {
    for (std::size_t number = 0; number < table.columns.size(); ++number) {
      const Column& theirs = table.columns[number];
      const Column* ours = counterpart(own, table, number);
      if (ours == nullptr) continue;
      const std::string header = theirs.header.empty() ? fmt::format("column {}", number + 1) : theirs.header;
      if (ours->role_text() != theirs.role_text())
        found.push_back(fmt::format("{} is {}", in_quotes(header), theirs.role_text()));
      for (const auto& [value, rule] : theirs.values) {
        if (ours->values.contains(value) && !is_declared(ours->values, value, rule))
          found.push_back(
              fmt::format("{} is {}", in_quotes(fmt::format("{}:{}", header, value)), rule.text()));
      }
    }
  }
  return fmt::to_string(fmt::join(found, ", "));
}

}  // namespace kestrel::valuation
