// How far a choice on one line reaches: to that row of that portfolio, or to every line of its wording.
#include <algorithm>

#include "base/csv/line_pattern.h"
#include "terminal/proposer/draft.h"
#include "terminal/proposer/words.h"
#include "terminal/valuation/cells.h"

namespace kestrel::proposer {
namespace {

using namespace valuation;

/// Whether the row or its header names the currency, or else the file has no other.
bool shows_currency(const Draft& draft, std::size_t index, const std::string& currency) {
  const RowReading& use = draft.reading->rows[index];
  const std::string named = currency_of_cash(draft.sheet.rows[index], draft.table_of(use), use);
  if (named == "$" && std::ranges::any_of(draft.currencies, [&](const std::string& one) {
        return one != currency && is_same_currency(named, one);
      }))
    return false;
  if (!named.empty()) return is_same_currency(named, currency);
  return std::ranges::all_of(draft.currencies,
                             [&](const std::string& one) { return one.empty() || one == currency; });
}

/// Whether it ends the file with the count of the rows, with or without a header and itself.
bool is_trailer(Draft& draft, std::size_t index) {
  const std::vector<RowReading>& rows = draft.reading->rows;
  if (index + 1 < rows.size() || is_listed(draft, index)) return false;
  const auto above =
      std::ranges::count_if(rows, [](const RowReading& use) { return use.identity.has_value(); }) - 1;
  const double more = rows[index].quantity.value().approximate() - static_cast<double>(above);
  return more == 0 || more == 1 || more == 2;
}

bool looks_like_cash(const Draft& draft, std::size_t index) {
  const Row& row = draft.sheet.rows[index];
  const std::string_view symbol = row.cell(draft.table_of(draft.reading->rows[index]).find(Role::kSymbol));
  return has_number(row) && (kCashWords.in(csv::line_text(row.cells)) || is_currency(symbol));
}

/// Whether a line with no quantity may have lost it, or its amount.
bool hides_holding(Draft& draft, std::size_t index) {
  const RowReading& use = draft.reading->rows[index];
  return has_lost_figure(draft.sheet.rows[index], draft.table_of(use)) ||
         (use.value.value_or(0) != 0 && use.price && is_listed(draft, index));
}

/// Whether the line would mean the same in anybody's portfolio.
bool suits_wording(Draft& draft, std::size_t index, const Rule& rule) {
  const RowReading& use = draft.reading->rows[index];
  const Row& row = draft.sheet.rows[index];
  // Any other such title may be a subtitle, which means something else in another section.
  if (rule.effect_below().value_or(Effect::kCount) != Effect::kCount)
    return heads_shorts(row.cells.front()) || kTradeWords.are(row.cells.front());
  if (!use.place.table) return true;
  const bool is_like_cash = looks_like_cash(draft, index);
  switch (rule.effect) {
    case Effect::kCash:
      // A debt may be written with its minus or without.
      if (kDebtWords.in(use.line_key) && use.value > 0) return false;
      return (is_like_cash || !use.identity || !is_listed(draft, index)) &&
             (rule.argument.empty() || shows_currency(draft, index, rule.argument));
    case Effect::kOwed:
      return !use.identity && kDebtWords.in(use.line_key) && shows_currency(draft, index, rule.argument);
    case Effect::kTotal:
      return kTotalWords.in(csv::line_text(row.cells)) || (!is_like_cash && !is_listed(draft, index));
    case Effect::kTimes:
      return use.identity && use.holding &&
             !doubt_of_multiplier(draft.reading->holdings[*use.holding], row, use, draft.market).empty();
    default:
      if (use.identity) return rule.effect == Effect::kSkip && !is_like_cash && is_trailer(draft, index);
      if (hides_holding(draft, index)) return false;
      // A balance of another day is told apart by its wording.
      return !is_like_cash || use.line_key.find(kDate) != std::string::npos;
  }
}

void forget_own_rule(Draft& draft, const RowReading& use) {
  for (const RowIdentity& key : own_keys_of(use)) draft.layout.rows.erase(key);
}

/// A confirmed choice on this line that no longer holds, since the titles or the quantities around it have
/// changed.
const Rule* lapsed_rule_of(const Draft& draft, const RowReading& use) {
  const RowIdentity& key = use.own_key();
  const auto& rows = draft.base.rows;
  for (auto saved = rows.lower_bound({key.symbol, key.wording});
       saved != rows.end() && saved->first.symbol == key.symbol && saved->first.wording == key.wording;
       ++saved) {
    const RowIdentity& row = saved->first;
    const bool is_same_row =
        row.quantity.empty() || (row.quantity == key.quantity && row.earlier == key.earlier);
    if (!use.identity || (is_same_row && row.portfolio == key.portfolio)) return &saved->second;
  }
  return nullptr;
}

/// A title, or a line of figures above a holding or its cash, such as a title with its sum.
bool may_end_section(const Draft& draft, std::size_t index, const Rule& rule) {
  const std::vector<RowReading>& rows = draft.reading->rows;
  std::size_t next = index + 1;
  if (rows[index].is_title) return true;
  if (rows[index].identity || rule.holds_something() || rows[index].line_key == kNumber) return false;
  while (next < rows.size() && !rows[next].identity && (rows[next].holding || rows[next].place.is_header))
    ++next;
  return next < rows.size() && rows[next].identity;
}

/// A title in a section may end it or belong to it, and its wording does not say which.
void reconcile_title(Draft& draft, std::size_t index, Rule rule) {
  const RowReading& use = draft.reading->rows[index];
  const bool is_answered = draft.used.contains(draft.line_id(index));
  // A choice on a line of figures is not bound to its place, so it must itself say what becomes of the
  // section.
  const bool is_silent = !use.is_title && rule.effect == Effect::kSkip;
  if (use.has_own_rule && !rule.open && !is_answered && !is_silent) return;
  if (is_silent) rule.effect = kBuyWords.in(use.line_key) ? Effect::kCountBelow : use.section_rule;
  rule.open = !is_answered;
  // Here skip means a subtitle, which is not what it meant where this title ended a section.
  if (use.may_be_subtitle && rule.effect == Effect::kSkip &&
      own_rule_of(draft.base, use) == draft.base.rows.end() &&
      (kBuyWords.in(use.line_key) || lapsed_rule_of(draft, use) != nullptr))
    rule = {.effect = Effect::kCountBelow, .open = true};
  set_own_rule(draft, index, {rule, "are the rows below it short, left out or counted?"});
}

/// Whether the line has a value in its column and no quantity, and is not called a total.
bool has_only_value(const Draft& draft, std::size_t index) {
  const RowReading& use = draft.reading->rows[index];
  return use.place.table && draft.sheet.rows[index].cells.size() > 2 && use.value.value_or(0) != 0 &&
         !use.quantity && !kTotalWords.in(use.line_key);
}

bool is_same_choice(const Rule& one, const Rule& other) { return one.text() == other.text(); }

}  // namespace

const Rule* rule_of(const Layout& layout, const RowReading& use) {
  if (const auto own = own_rule_of(layout, use); own != layout.rows.end()) return &own->second;
  const auto line = layout.lines.find(use.line_key);
  return line == layout.lines.end() ? nullptr : &line->second;
}

bool was_counted(const Layout& layout, const std::string& symbol, const RowIdentity* like) {
  for (auto saved = layout.rows.lower_bound({symbol});
       saved != layout.rows.end() && saved->first.symbol == symbol; ++saved) {
    const auto& [row, rule] = *saved;
    if ((rule.effect == Effect::kCount || rule.effect == Effect::kMinus) &&
        (like == nullptr || (row.wording == like->wording && row.quantity == like->quantity)))
      return true;
  }
  return false;
}

bool is_line_of_cash(const Layout& layout, const RowReading& use) {
  const Rule* rule = rule_of(layout, use);
  return rule != nullptr && (rule->effect == Effect::kCash || rule->effect == Effect::kOwed);
}

void set_own_rule(Draft& draft, std::size_t index, const Guess& guess) {
  const RowReading& use = draft.reading->rows[index];
  const bool is_amount = !use.identity || guess.rule.effect == Effect::kCash;
  forget_own_rule(draft, use);
  const RowIdentity key = is_amount && !use.shares_wording ? use.own_key().with_any_amount() : use.own_key();
  // Two portfolios may have the same symbols. Only a choice that changes no amount can safely hold for both.
  const bool changes_amount = use.identity ? guess.rule.effect != Effect::kCount
                                           : guess.rule.holds_something() || looks_like_cash(draft, index) ||
                                                 is_line_of_cash(draft.base, use);
  const bool needs_others = changes_amount || std::ranges::any_of(draft.base.rows, [&](const auto& saved) {
                              return saved.first.portfolio == key.portfolio &&
                                     saved.first.subject() == key.subject() && !saved.first.others.empty();
                            });
  draft.layout.rows[needs_others ? key : key.with_any_others()] = guess.rule;
  if (!guess.why.empty()) draft.reasons[draft.line_id(index)] = guess.why;
}

void set_rule(Draft& draft, std::size_t index, const Guess& guess) {
  if (!suits_wording(draft, index, guess.rule)) return set_own_rule(draft, index, guess);
  const RowReading& use = draft.reading->rows[index];
  forget_own_rule(draft, use);
  draft.layout.lines[use.line_key] = guess.rule;
  if (!guess.why.empty()) draft.reasons[draft.line_id(index)] = guess.why;
}

void reopen_row(Draft& draft, std::size_t index, const char* why) {
  const RowReading& use = draft.reading->rows[index];
  if (use.is_exempt || !draft.reading->holdings[use.holding.value()].doubt.empty()) return;
  const Rule* chosen = rule_of(draft.layout, use);
  Rule rule = chosen != nullptr ? *chosen : Rule{use.effect};
  rule.open = !draft.used.contains(draft.line_id(index));
  set_own_rule(draft, index, {rule, why});
}

void forget_changed_rows(Draft& draft) {
  if (draft.layout.rows.empty()) return;
  std::set<RowIdentity> met;
  std::set<std::string_view> subjects;
  for (const RowReading& use : draft.reading->rows) {
    if (use.place.is_header) continue;
    subjects.insert(use.own_key().subject());
    if (use.has_own_rule) met.insert(own_rule_of(draft.layout, use)->first);
  }
  std::erase_if(draft.layout.rows, [&](const auto& entry) {
    const RowIdentity& row = entry.first;
    // One that names the other rows' quantities may be another portfolio's.
    return (row.portfolio.empty() || row.portfolio == draft.reading->portfolio) && row.others.empty() &&
           entry.second.effect != Effect::kCount && subjects.contains(row.subject()) && !met.contains(row);
  });
}

void reopen_choices(Draft& draft) {
  const auto reopen = [&](std::size_t index, const char* why) {
    const RowReading& use = draft.reading->rows[index];
    const Rule* old = rule_of(draft.layout, use);
    const bool is_subtitle = use.is_title && index > 0 && draft.reading->rows[index - 1].is_title;
    if (const Rule* lapsed = lapsed_rule_of(draft, use); lapsed != nullptr && !is_subtitle) old = lapsed;
    Rule rule = old != nullptr ? *old : Rule{use.identity ? Effect::kCount : Effect::kUnclear};
    rule.open = true;
    // To count it overrules its checks, so one that fails must be seen.
    const std::string doubt = use.holding ? draft.reading->holdings[*use.holding].doubt : "";
    set_own_rule(draft, index, {rule, doubt.empty() ? why : doubt});
  };
  for (std::size_t index = 0; index < draft.reading->rows.size(); ++index) {
    const RowReading& use = draft.reading->rows[index];
    // Patterns, and a wording that counts or negates, are written only by hand and for every file.
    if (!use.is_ruled || use.has_own_rule || is_pattern(use.line_key)) continue;
    const Rule& rule = draft.layout.lines.at(use.line_key);
    if (rule.effect != Effect::kCount && rule.effect != Effect::kMinus && !suits_wording(draft, index, rule))
      reopen(index, "this choice may have been made for another row");
  }
  for (const News& news : draft.reading->news) {
    if (news.kind == News::Kind::kChangedRow)
      reopen(news.row, "it or its portfolio has changed since a choice was made on it");
  }
}

void take_line_answers(Draft& draft) {
  const std::vector<RowReading>& rows = draft.reading->rows;
  std::map<std::size_t, Rule> answers;
  std::map<std::string_view, Rule> shared;  // By wording, while all of its lines agree.
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const std::string* answer = draft.answer(draft.line_id(index));
    if (answer != nullptr && !rows[index].place.is_header && *answer != "header")
      shared.emplace(rows[index].line_key, answers[index] = parse_rule(*answer));
  }
  std::set<std::string_view> chosen_before;
  for (const auto& [row, rule] : draft.base.rows) chosen_before.insert(row.subject());
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const auto wording = shared.find(rows[index].line_key);
    if (wording == shared.end()) continue;
    const Rule* rule = answers.contains(index) ? &answers.at(index) : rule_of(draft.layout, rows[index]);
    // One owner's choice to leave an amount out is not another's.
    const Rule* saved = rule_of(draft.base, rows[index]);
    const bool drops_amount = wording->second.effect == Effect::kSkip &&
                              (saved == nullptr || saved->effect != Effect::kSkip) &&
                              has_only_value(draft, index);
    if (rule == nullptr || (drops_amount && !rows[index].shares_wording) ||
        !is_same_choice(*rule, wording->second) || chosen_before.contains(rows[index].own_key().subject()))
      shared.erase(wording);
  }
  for (const auto& [index, rule] : answers)
    (shared.contains(rows[index].line_key) ? set_rule : set_own_rule)(draft, index, {rule});
}

void reconcile_rows(Draft& draft) {
  draft.reread();
  for (std::size_t index = 0; index < draft.reading->rows.size(); ++index) {
    const RowReading& use = draft.reading->rows[index];
    if (!use.is_ruled) continue;
    const Rule rule = *rule_of(draft.layout, use);
    const bool is_left_out = use.effect == Effect::kSkip && rule.holds_something();
    if (use.is_in_section && may_end_section(draft, index, rule)) {
      reconcile_title(draft, index, rule);
    } else if (rule.open && rule.effect == Effect::kCount && use.effect == Effect::kMinus) {
      set_own_rule(draft, index, {{.effect = Effect::kMinus, .open = true}});
    } else if (is_left_out && draft.used.contains(draft.line_id(index))) {
      set_own_rule(draft, index, {rule});
    } else if (is_left_out && use.has_own_rule) {
      set_own_rule(draft, index, {{.effect = Effect::kSkip, .open = true}});
    } else if (use.effect == Effect::kCash && use.is_in_section && !use.has_own_rule) {
      const bool is_open = !draft.used.contains(draft.line_id(index));
      set_own_rule(draft, index,
                   {{rule.effect, rule.argument, is_open}, "does the title above apply to this cash?"});
    } else if (use.effect == Effect::kCash && use.may_be_left_out && (rule.open || !use.has_own_rule)) {
      const bool is_open = !draft.used.contains(draft.line_id(index));
      const bool is_filtered = is_open && !draft.choices.only.empty();
      set_own_rule(draft, index,
                   {is_filtered ? Rule{Effect::kSkip, "", true} : Rule{rule.effect, rule.argument, is_open},
                    "securities that are marked as it is are left out. Is this cash?"});
    }
  }
}

}  // namespace kestrel::proposer
