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

std::uint64_t hash_of(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

bool is_sign(const Rule& rule) { return rule.effect == Effect::kCount || rule.effect == Effect::kMinus; }

std::string alias_subject(const std::string& spelling) { return std::string(kAliasOf) + spelling; }

/// A word gives only a sign, and a unit such as the k of 5k only a factor.
bool is_shared_value(const Column& column, const Rule& rule) {
  return is_sign(rule) || (column.counts() && rule.effect == Effect::kTimes);
}

/// A total is checked, and a title gives only a sign. Neither adds an amount or leaves one out.
bool is_shared_line(std::string_view wording, const Rule& rule) {
  return rule.effect == Effect::kTotal || rule.effect_below().value_or(Effect::kSkip) != Effect::kSkip ||
         (rule.effect == Effect::kSkip && !wording.ends_with(kNumber));
}

bool is_of_title(const RowIdentity& row) {
  return row.symbol.empty() && !row.wording.ends_with(kNumber) && !row.wording.ends_with(kZero);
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
        if (is_shared_value(column, rule) && !column.only_on.contains(value)) continue;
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

/// A choice that makes cash or a total of its rows is about those rows, and so is one on a word that no
/// security has.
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
  TextSets wordings;
  std::set<std::string> of_securities;
  for_each_value(layout, sheet, table, number,
                 [&](const std::string& value, std::size_t index, const auto& wording) {
                   if (!chosen.contains(value)) return;
                   wordings[value].insert(wording);
                   if (reading.rows[index].identity && !is_line_of_cash(layout, reading.rows[index]))
                     of_securities.insert(value);
                 });
  for (auto& [value, rows] : wordings) {
    const Rule& rule = chosen.at(value);
    column.only_on.erase(value);
    if (rule.is_cash() || rule.effect == Effect::kTotal || !of_securities.contains(value))
      column.only_on[value] = std::move(rows);
  }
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
  column.only_on.clear();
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
  for (const Row& row : sheet.rows) rows += hash_of(fmt::to_string(fmt::join(row.cells, "\n")));
  return fmt::format("file-{:016x}", rows);
}

bool is_named(std::string_view id) { return id.starts_with(kNamedPrefix); }

void mark_own_choices(Layout& layout, const Layout& base, const Sheet& sheet, const Reading& reading) {
  for (std::size_t table = 0; table < layout.tables.size(); ++table) {
    for (std::size_t number = 0; number < layout.tables[table].columns.size(); ++number)
      bind_values(layout, base, sheet, reading, table, number);
  }
  forget_owner(layout.asks, reading.portfolio);
  mark(layout, base, reading.portfolio);
}

bool has_own_choices(const Layout& layout, const std::string& portfolio) {
  return std::ranges::any_of(layout.asks,
                             [&](const auto& entry) { return entry.second.contains(portfolio); });
}

void disown_choices(Layout& layout) { mark(layout, {}, std::string(kNobody)); }

void drop_outgrown_values(Layout& layout, const Sheet& sheet) {
  for (std::size_t table = 0; table < layout.tables.size(); ++table) {
    for (std::size_t number = 0; number < layout.tables[table].columns.size(); ++number) {
      Column& column = layout.tables[table].columns[number];
      if (column.only_on.empty()) continue;
      std::set<std::string> outgrown;
      for_each_value(layout, sheet, table, number,
                     [&](const std::string& value, std::size_t, const auto& wording) {
                       const auto rows = column.only_on.find(value);
                       if (rows != column.only_on.end() && !rows->second.contains(wording))
                         outgrown.insert(value);
                     });
      for (const std::string& value : outgrown) {
        column.values.erase(value);
        column.only_on.erase(value);
      }
    }
  }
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
      if (old != nullptr && old->role == table.columns[number].role)
        table.columns[number].values.insert(old->values.begin(), old->values.end());
    }
  }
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
      if (ours->role != theirs.role)
        found.push_back(fmt::format("{} is {}", in_quotes(header), name_of(theirs.role)));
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
