#include "terminal/valuation/unread_words.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/record/text.h"
#include "terminal/valuation/description.h"
#include "terminal/valuation/marks.h"
#include "terminal/valuation/vocabulary.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

using Columns = std::vector<std::size_t>;

bool names_pieces(std::string_view cell) { return is_number("1 " + std::string(cell)); }

/// A dividend is a style of share only beside another style. Elsewhere it is a payment.
bool holds_styles(const Lines& lines, std::size_t column) {
  return std::ranges::any_of(lines, [&](const Entry* entry) {
    return is_one_of(squeezed(entry->cell(column)), {"growth", "value", "core", "blend"});
  });
}

bool is_plain(std::string_view cell, bool among_styles) {
  return labels_plain_holding(cell) ||
         (among_styles &&
          is_one_of(squeezed(cell), {"dividend", "income", "blend", "speculative", "defensive", "index"}));
}

/// It starts with the symbol's first letter, and has its second.
bool resembles(std::string_view name, std::string_view symbol) {
  return name.size() > 2 && symbol.starts_with(name.front()) &&
         squeezed(name).find(squeezed(symbol.substr(1, 1))) != std::string::npos;
}

/// Names go one to one with the symbols. There are more of them than there are codes, or most start alike.
bool holds_names(const Lines& lines, std::size_t column) {
  constexpr std::size_t kMostCodes = 4;
  std::map<std::string_view, std::string_view> symbols;
  std::size_t alike = 0;
  for (const Entry* entry : lines) {
    const std::string_view cell = entry->cell(column);
    const std::string& symbol = entry->holding.symbol;
    const auto [known, added] = symbols.try_emplace(cell, symbol);
    if (cell.size() < 2 || known->second != symbol || !moment_in(cell).empty()) return false;
    if (added && resembles(cell, symbol)) ++alike;
  }
  return symbols.size() > kMostCodes || 2 * alike > symbols.size();
}

/// Programs write a side as 0, 1, -1 or 2.
bool is_small_code(std::string_view cell) {
  if (const std::size_t mark = cell.find_first_of(".,"); mark != std::string_view::npos) {
    if (!is_zero(cell.substr(mark))) return false;
    cell = cell.substr(0, mark);
    return is_one_of(cell, {"1", "-1", "+1"});
  }
  return is_one_of(cell, {"0", "1", "2", "-1", "+1", "(1)", "−1"});
}

/// Two or three short words, or four abbreviations, that divide the rows could be long and short, or bought
/// and sold.
bool holds_codes(const Lines& lines, std::size_t column) {
  const std::string_view header = lines[0]->layout->header.cell(column);
  std::set<std::string_view> codes;
  std::size_t longest = 0;
  for (const Entry* entry : lines) {
    const std::string_view cell = entry->cell(column);
    codes.insert(cell);
    longest = std::max(longest, cell.size());
    if (codes.size() > (longest > 3 ? 3U : 4U) ||
        (has_digit(cell) && (!is_small_code(cell) ||
                             (cell == "2" && mentions(header, {"risk", "tier", "level", "rank", "score"})))))
      return false;
  }
  if (codes.size() == 1)
    return is_one_of(*codes.begin(), {"S", "SS"}) || (*codes.begin() == "-1" && names_sign(header));
  const bool among_styles = holds_styles(lines, column);
  return !holds_names(lines, column) && std::ranges::any_of(codes, [&](std::string_view code) {
    return !code.empty() && (words_of(code).size() <= 3 || lines.size() > codes.size() + 1) &&
           !is_plain(code, among_styles) && !labels_contract(code) && !labels_debt(code) &&
           currency_in(code).empty() && !names_pieces(code);
  });
}

/// One word stands beside the negative quantities, and another beside the rest.
bool repeats_signs(const Lines& lines, std::size_t column) {
  std::set<std::string_view> shorts;
  std::set<std::string_view> longs;
  for (const Entry* entry : lines) (entry->quantity->sign() < 0 ? shorts : longs).insert(entry->cell(column));
  return shorts.size() == 1 && longs.size() == 1 && shorts != longs;
}

/// A spreadsheet adds up unsigned values as readily as signed ones, so a total does not excuse these.
bool looks_like_sides(const Lines& lines, std::size_t column) {
  const auto is_letter = [&](const Entry* entry) { return entry->cell(column).size() == 1; };
  return names_sign(lines[0]->layout->header.cell(column)) ||
         (std::ranges::all_of(lines, is_letter) && !holds_flags(lines, column));
}

/// Sides or a minus show that no side is hidden, but not that every row is held. A total that adds up
/// shows that.
void doubt_codes(std::span<const Entry> entries, const Lines& lines, Columns columns) {
  const ColumnMap& layout = *lines[0]->layout;
  const bool has_total = std::ranges::any_of(
      entries, [](const Entry& entry) { return entry.role == Entry::Role::kTotal && entry.value; });
  const bool has_sides = layout.side || std::ranges::any_of(lines, [](const Entry* entry) {
                           return entry->quantity->sign() < 0;
                         });
  const auto is_flag = [&](std::size_t column) {
    return !has_total && holds_flags(lines, column) && !repeats_signs(lines, column);
  };
  const auto may_be_side = [&](std::size_t column) {
    return !has_sides && holds_codes(lines, column) && (!has_total || looks_like_sides(lines, column));
  };
  std::erase_if(columns, [&](std::size_t column) { return !is_flag(column) && !may_be_side(column); });
  if (columns.empty()) return;
  const std::string reason = fmt::format(
      "the codes under {} may tell longs from shorts, or what is held. Choose rows with --only, or give "
      "--ignore-columns '{}'",
      layout.spell(columns, ", "), layout.to_ignore(columns));
  // Most exports that give gains have flags too, so there it takes a header that asks whether a row is held.
  const bool asks_if_held = std::ranges::any_of(columns, [&](std::size_t column) {
    return mentions(
        layout.header.cell(column),
        {"active", "open", "own", "owned", "held", "holding", "current", "live", "include", "included",
         "exclude", "archived", "deleted", "vested", "purchased", "bought", "aktiv", "offen"});
  });
  for (Entry* entry : lines) {
    if (asks_if_held || !entry->shows_side) entry->doubt(reason);
  }
}

/// An ISIN, an account's number or the like.
bool is_identifier(std::string_view cell) {
  constexpr std::size_t kShortest = 6;
  return cell.size() >= kShortest && has_digit(cell) && looks_like_ticker(cell) && moment_in(cell).empty() &&
         cell.find_first_of(".,:/") == std::string_view::npos;
}

bool is_understood(const Entry& entry, std::size_t column, bool among_styles) {
  const ColumnMap& layout = *entry.layout;
  const std::string_view cell = entry.cell(column);
  if (cell.empty() || is_plain(cell, among_styles)) return true;
  if (column == layout.asset_class || column == layout.type)
    return labels_contract(cell) || labels_debt(cell);
  if (column == layout.possible_side) return is_one_of(squeezed(cell), {"l", "b", "dr"});
  if (is_one_of(layout.heading(column), {"short", "isshort", "closed", "sold"}))
    return is_one_of(squeezed(cell), {"n", "no", "false"}) || is_money(cell);
  const bool is_comment = layout.header.cell(column).empty() && words_of(cell).size() > 2 && !has_digit(cell);
  // Numbers are held against the feed's price and value.
  return is_money(cell) || is_comment || is_identifier(cell) || is_common_currency(currency_code(cell)) ||
         without_currency(cell).empty() ||
         (names_pieces(cell) && !mentions(cell, {"contract", "contracts"})) ||
         (cell.ends_with('%') && is_zero(cell.substr(0, cell.size() - 1))) ||
         (layout.lists_trades &&
          is_one_of(squeezed(cell), {"market", "limit", "stop", "filled", "executed"}));
}

bool names_group(std::string_view header) {
  return mentions(header, {"category", "kategorie", "group", "tag", "tags"});
}

/// What is said of every line sets none apart.
bool is_uniform(const Lines& lines, std::size_t column) {
  return lines.size() > 1 && std::ranges::all_of(lines, [&](const Entry* entry) {
           return entry->cell(column) == lines[0]->cell(column);
         });
}

/// Owners write what they like in their notes and their groups, so the header vouches for none of it.
void note_free_text(const Lines& lines, std::size_t column, std::map<Entry*, Columns>& unread) {
  const ColumnMap& layout = *lines[0]->layout;
  const std::string_view header = layout.header.cell(column);
  const bool is_group = names_group(header) && words_of(header).size() == 1;
  if (layout.uses(column) || layout.meaning(column) == Meaning::kIgnored ||
      (!is_group && !names_note(header)))
    return;
  const auto is_name = [&](const Entry* entry) {
    return resembles(entry->cell(column), entry->holding.symbol);
  };
  if (is_uniform(lines, column) ? !may_turn_line(lines[0]->cell(column))
                                : lines.size() > 1 && std::ranges::all_of(lines, is_name))
    return;
  for (Entry* entry : lines) {
    const std::string_view cell = entry->cell(column);
    if (!is_group && tells_of_event(cell)) {
      // What has been given away has the same value.
      entry->doubt(fmt::format("by its note, it may no longer be held. If it is, give --ignore-columns '{}'",
                               layout.to_ignore({column})));
    }
    if (entry->holding.stated.implied_multiplier ||
        (is_group && (labels_debt(cell) || mentions(cell, {"preferred"}))))
      continue;
    if (!is_plain_note(cell)) unread[entry].push_back(column);
  }
}

/// A category or a group is no code, unless it is a letter or two, or a kind of contract.
bool describes_too_much(const Lines& lines, std::size_t column) {
  const ColumnMap& layout = *lines[0]->layout;
  if (!names_group(layout.header.cell(column))) return false;
  const auto is_letters = [&](const Entry* entry) { return entry->cell(column).size() <= 2; };
  const auto is_contract = [&](const Entry* entry) { return labels_contract(entry->cell(column)); };
  return std::ranges::all_of(lines, is_letters) || std::ranges::any_of(lines, is_contract);
}

/// A header vouches only for what it announces. One that announces amounts or dates says nothing of the codes
/// below it, and none explains what stands against Long.
bool belies_header(const Lines& lines, std::size_t column) {
  const ColumnMap& layout = *lines[0]->layout;
  const std::string_view header = layout.header.cell(column);
  const Meaning meaning = layout.meaning(column);
  const auto has = [&](std::string_view code) {
    return std::ranges::any_of(lines, [&](const Entry* entry) { return entry->cell(column) == code; });
  };
  const auto is_long = [&](const Entry* entry) { return squeezed(entry->cell(column)) == "long"; };
  if (meaning != Meaning::kRemark && meaning != Meaning::kHolder && !mentions(header, {"tax"}) &&
      (std::ranges::any_of(lines, is_long) ||
       (has("L") && has("S") && !mentions(header, {"cap", "style"}) && holds_codes(lines, column))))
    return true;
  if (meaning == Meaning::kHolder || meaning == Meaning::kRemark || names_detail(header) ||
      mentions(header, {"source", "method", "dividend", "dividends", "div"}) ||
      std::ranges::any_of(lines, [&](const Entry* entry) { return has_digit(entry->cell(column)); }))
    return false;
  return holds_flags(lines, column) || (meaning != Meaning::kPurchase && holds_codes(lines, column));
}

bool heads_descriptions(const ColumnMap& layout, std::size_t column) {
  const std::string_view header = layout.header.cell(column);
  const std::string letters = squeezed(header);
  return column == layout.name || (!layout.uses(column) && layout.meaning(column) == Meaning::kUnknown &&
                                   !mentions(header, {"type", "class", "id", "currency", "country", "sector",
                                                      "industry", "exchange"}) &&
                                   (letters.ends_with("name") || letters.ends_with("description") ||
                                    letters.ends_with("bezeichnung") ||
                                    mentions(header, {"company", "issuer", "security", "instrument", "desc",
                                                      "nom", "nombre", "titolo", "libellé"})));
}

/// An account on paper is a portfolio like any other, but it does not add to a real one.
void doubt_imagined(const Lines& lines, std::size_t column) {
  const auto is_imagined = [&](const Entry* entry) {
    return labels_imagined(entry->cell(column)) || squeezed(entry->cell(column)).starts_with("tobuy");
  };
  if (std::ranges::all_of(lines, is_imagined)) return;
  for (Entry* entry : lines) {
    if (!is_imagined(entry)) continue;
    entry->doubt(fmt::format("it may not be held. Choose rows with --only, or give --ignore-columns '{}'",
                             entry->layout->to_ignore({column})));
  }
}

/// Any text may say what a line is, even under a header that is understood.
void question_identities(const Lines& lines, std::size_t column) {
  const ColumnMap& layout = *lines[0]->layout;
  const Meaning meaning = layout.meaning(column);
  if (column == layout.key || column == layout.filter || meaning == Meaning::kIgnored ||
      layout.counts(column))
    return;
  if (meaning == Meaning::kHolder) {
    doubt_imagined(lines, column);
    // A strategy of covered calls holds the shares, and one of long calls does not.
    for (Entry* entry : lines) {
      if (is_one_of(squeezed(entry->cell(column)), {"longcall", "longput"}))
        question_kind(*entry, column, false);
    }
    return;
  }
  const auto is_text = [&](const Entry* entry) {
    return !is_money(entry->cell(column)) && entry->cell(column).find_first_of("0123456789") != 0;
  };
  const bool describes = heads_descriptions(layout, column) ||
                         (layout.is_unknown(column) && !layout.uses(column) &&
                          std::ranges::all_of(lines, is_text) && holds_names(lines, column));
  if (describes) {
    for (Entry* entry : lines) question_description(*entry, column);
    return;
  }
  std::map<std::string_view, std::set<bool>> kinds;
  if (column == layout.asset_class || column == layout.type) {
    for (const Entry* entry : lines) kinds[entry->holding.symbol].insert(labels_debt(entry->cell(column)));
  }
  for (Entry* entry : lines) {
    const auto found = kinds.find(entry->holding.symbol);
    question_kind(*entry, column, found != kinds.end() && found->second.size() > 1);
  }
}

}  // namespace

void question_words(std::span<const Entry> entries, const Lines& lines, std::size_t width) {
  const ColumnMap& layout = *lines[0]->layout;
  Columns coded;
  std::map<Entry*, Columns> unread;
  for (std::size_t column = 0; column < width; ++column) question_identities(lines, column);
  for (std::size_t column = 0; column < width; ++column) {
    const bool is_kind = (column == layout.asset_class || column == layout.type) && column != layout.side &&
                         column != layout.filter;
    const bool is_used =
        layout.uses(column) && (std::ranges::count(layout.rival_quantities, column) == 0 ||
                                layout.meaning(column) != Meaning::kCount || column == layout.filter);
    if (!is_kind && (is_used || layout.meaning(column) == Meaning::kIgnored ||
                     (layout.understands(column) && !layout.header.cell(column).empty() &&
                      !describes_too_much(lines, column) && !belies_header(lines, column)))) {
      note_free_text(lines, column, unread);
      continue;
    }
    const auto is_index = [](const Entry* entry) { return is_number(entry->cell(0)); };
    if (column == 0 && std::ranges::all_of(lines, is_index) &&
        (layout.header.cell(0).empty() ||
         (lines.size() == 2 && lines[0]->cell(0) == "1" && lines[1]->cell(0) == "2")))
      continue;
    if (column != layout.asset_class) coded.push_back(column);
    if (!is_kind && (repeats_signs(lines, column) || holds_names(lines, column))) continue;
    const bool among_styles = holds_styles(lines, column);
    const bool sets_kinds_apart = is_kind && !is_uniform(lines, column);
    for (Entry* entry : lines) {
      const bool has_value = entry->holding.stated.implied_multiplier.has_value();
      if ((has_value && !sets_kinds_apart) || is_understood(*entry, column, among_styles)) continue;
      if (has_value) {
        question_unknown_kind(*entry, column);
      } else {
        unread[entry].push_back(column);
      }
    }
  }
  for (const auto& [entry, columns] : unread) {
    entry->holding.stated.question = fmt::format(
        "{} is not understood. If the line is held, and is priced by the unit, give --ignore-columns '{}'",
        in_quotes(entry->cell(columns[0])), layout.to_ignore(columns));
  }
  doubt_codes(entries, lines, coded);
}

}  // namespace kestrel::holdings_file
