// Whether a choice on one line is for that row, or for every line of its wording. valuation/own_choices.h
// says which portfolios it reaches.
#include <algorithm>

#include "base/csv/line_pattern.h"
#include "terminal/proposer/draft.h"
#include "terminal/proposer/words.h"
#include "terminal/valuation/cells.h"

namespace kestrel::proposer {
namespace {

using namespace valuation;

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

/// Whether every line of its wording would mean the same.
bool suits_wording(Draft& draft, std::size_t index, const Rule& rule) {
  const RowReading& use = draft.reading->rows[index];
  const Row& row = draft.sheet.rows[index];
  // Any other such title may be a subtitle, which means something else in another section.
  if (rule.effect_below().value_or(Effect::kCount) != Effect::kCount)
    return heads_shorts(row.cells.front()) || kTradeWords.are(row.cells.front());
  if (rule.holds_something()) return false;
  if (!use.place.table) return true;
  const bool is_like_cash = looks_like_cash(draft, index);
  if (rule.effect == Effect::kTotal)
    return kTotalWords.in(csv::line_text(row.cells)) || (!is_like_cash && !is_listed(draft, index));
  if (use.identity) return rule.effect == Effect::kSkip && !is_like_cash && is_trailer(draft, index);
  return !is_like_cash && !hides_holding(draft, index);
}

/// Gives each row alike the choice that they share for itself, so that one of them can have another.
template <class Choice>
void split_group(std::map<RowIdentity, Choice>& choices, const Reading& reading, const RowReading& use) {
  const auto group = choices.extract(use.group_key());
  if (group.empty() || use.others_alike == 0) return;
  for (const RowReading& other : reading.rows) {
    if (other.own_key().wording == group.key().wording && other.group_key() == group.key())
      choices.emplace(other.own_key(), group.mapped());
  }
}

template <class Choice>
void forget_own_choice(std::map<RowIdentity, Choice>& choices, const Reading& reading,
                       const RowReading& use) {
  split_group(choices, reading, use);
  choices.erase(use.own_key());
  if (use.others_alike > 0) return;
  // One that was made when the row had another quantity must not return with that.
  const RowIdentity any = use.group_key();
  auto saved = choices.lower_bound({any.symbol, any.wording});
  while (saved != choices.end() && saved->first.symbol == any.symbol && saved->first.wording == any.wording)
    saved = saved->first.with_any_amount() == any ? choices.erase(saved) : std::next(saved);
}

template <class Choice>
void set_own_choice(std::map<RowIdentity, Choice>& choices, const Reading& reading, const RowReading& use,
                    const Choice& choice) {
  forget_own_choice(choices, reading, use);
  if (use.identity || use.others_alike > 0) choices[use.own_key()] = choice;
  if (use.others_alike == 0) choices[use.group_key()] = choice;
}

template <class Choice>
void join_groups(std::map<RowIdentity, Choice>& choices, const Reading& reading) {
  std::map<RowIdentity, std::vector<Choice>> groups;
  for (const RowReading& use : reading.rows) {
    const auto own = use.others_alike > 0 ? own_choice_in(choices, use) : choices.end();
    if (own != choices.end()) groups[use.group_key()].push_back(own->second);
  }
  for (const auto& [key, made] : groups) {
    if (std::ranges::count(made, made.front()) > key.earlier) choices[key] = made.front();
  }
}

/// Forgets the choices on this portfolio's rows that have given way to others of their symbol or words.
template <class Choice>
void forget_changed(std::map<RowIdentity, Choice>& choices, const Reading& reading, const auto& may_lapse) {
  if (choices.empty()) return;
  std::set<RowIdentity> met;
  std::set<std::string_view> subjects;
  for (const RowReading& use : reading.rows) {
    if (use.place.is_header) continue;
    subjects.insert(use.own_key().subject());
    met.insert({use.own_key(), use.group_key()});
  }
  std::erase_if(choices, [&](const auto& entry) {
    const auto& [row, choice] = entry;
    return (row.portfolio.empty() || row.portfolio == reading.portfolio) && may_lapse(choice) &&
           subjects.contains(row.subject()) && !met.contains(row);
  });
}

bool has_confirmed_rule(const Draft& draft, const RowReading& use) {
  return own_choice_in(draft.base.rows, use) != draft.base.rows.end();
}

/// A minus or a factor would turn a row that is shown as cash into the security of that ticker.
Guess answer_on_line(const Draft& draft, std::size_t index, const Rule& answer) {
  const RowReading& use = draft.reading->rows[index];
  const Rule* shown = rule_of(draft.layout, use);
  const bool is_cash =
      shown != nullptr &&
      (shown->is_cash() || (shown->effect == Effect::kUnclear && looks_like_cash(draft, index)));
  if (!is_cash || (answer.effect != Effect::kMinus && answer.effect != Effect::kTimes)) return {answer};
  const Effect effect = shown->is_cash() && answer.effect == Effect::kMinus ? Effect::kOwed : shown->effect;
  return {{effect, shown->argument, true},
          "is it cash that is held or owed, and in which currency? If it is a security, give its key as its "
          "alias"};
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
  if (use.may_be_subtitle && rule.effect == Effect::kSkip && !has_confirmed_rule(draft, use) &&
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

/// A choice on a row of no quantity has changed nothing yet, and a security that was left out may have been
/// traded since.
bool holds_for_one_quantity(const Draft& draft, const RowReading& use, const Rule& rule) {
  const bool is_empty = use.quantity == Amount();
  return rule.effect == Effect::kMinus || (rule.effect == Effect::kTimes && is_empty) ||
         (rule.effect == Effect::kSkip && (is_empty || draft.market.lists(use.own_key().symbol)));
}

bool is_same_choice(const Rule& one, const Rule& other) { return one.text() == other.text(); }

}  // namespace

void set_own_rule(Draft& draft, std::size_t index, const Guess& guess) {
  set_own_choice(draft.layout.rows, *draft.reading, draft.reading->rows[index], guess.rule);
  if (!guess.why.empty()) draft.reasons[draft.line_id(index)] = guess.why;
}

void forget_own_rule(Draft& draft, std::size_t index) {
  forget_own_choice(draft.layout.rows, *draft.reading, draft.reading->rows[index]);
}

void join_choices_on_rows_alike(Draft& draft) {
  join_groups(draft.layout.rows, *draft.reading);
  join_groups(draft.layout.row_aliases, *draft.reading);
  for (const RowReading& use : draft.reading->rows) {
    const auto own = use.has_own_rule ? own_choice_in(draft.layout.rows, use) : draft.layout.rows.end();
    if (own == draft.layout.rows.end()) continue;
    // The file need not show these signs, so it cannot show whether they have turned. The amount is kept.
    if (own->second.effect == Effect::kOwed || own->second.makes_short())
      draft.layout.rows.emplace(use.own_key(), own->second);
    if (!use.identity || !holds_for_one_quantity(draft, use, own->second)) continue;
    draft.layout.rows.emplace(use.own_key(), own->second);
    draft.layout.rows.erase(use.group_key());
  }
}

void set_alias(Draft& draft, std::size_t index, const std::string& key) {
  const RowReading& use = draft.reading->rows[index];
  if (!key.empty()) return set_own_choice(draft.layout.row_aliases, *draft.reading, use, key);
  forget_own_choice(draft.layout.row_aliases, *draft.reading, use);
  const auto asked = draft.layout.asks.find(std::string(kAliasOf) + use.own_key().subject());
  if (asked != draft.layout.asks.end() && asked->second == std::set{draft.reading->portfolio})
    draft.layout.asks.erase(asked);
}

void set_rule(Draft& draft, std::size_t index, const Guess& guess) {
  if (!suits_wording(draft, index, guess.rule)) return set_own_rule(draft, index, guess);
  const RowReading& use = draft.reading->rows[index];
  forget_own_rule(draft, index);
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
  forget_changed(draft.layout.rows, *draft.reading,
                 [](const Rule& rule) { return rule.effect != Effect::kCount; });
  forget_changed(draft.layout.row_aliases, *draft.reading, [](const std::string&) { return true; });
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
    // Patterns, and a wording that holds something, are written only by hand and for every file.
    if (!use.is_ruled || use.has_own_rule || is_pattern(use.line_key)) continue;
    const Rule& rule = draft.layout.lines.at(use.line_key);
    if (!rule.holds_something() && !suits_wording(draft, index, rule))
      reopen(index, "this choice may have been made for another row");
  }
  for (const News& news : draft.reading->news) {
    if (news.kind == News::Kind::kChangedRow)
      reopen(news.row, "a choice was made on a row like it, which may not hold for this one");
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
    if (rule == nullptr || (drops_amount && rows[index].others_alike == 0) ||
        !is_same_choice(*rule, wording->second) || chosen_before.contains(rows[index].own_key().subject()))
      shared.erase(wording);
  }
  for (const auto& [index, rule] : answers)
    (shared.contains(rows[index].line_key) ? set_rule : set_own_rule)(draft, index,
                                                                      answer_on_line(draft, index, rule));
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
    } else if (rule.is_cash() && use.has_own_rule && !draft.used.contains(draft.line_id(index)) &&
               (is_left_out || use.effect == Effect::kUnclear)) {
      // One of its values leaves it out, and a guess that is still open is not saved.
      set_own_rule(draft, index, {{rule.effect, rule.argument, true}});
    } else if (is_left_out && use.has_own_rule) {
      set_own_rule(draft, index, {{.effect = Effect::kSkip, .open = true}});
    } else if (use.effect == Effect::kCash && use.is_in_section && !rule.open &&
               !has_confirmed_rule(draft, use)) {
      const bool is_open = !draft.used.contains(draft.line_id(index));
      set_own_rule(draft, index,
                   {{rule.effect, rule.argument, is_open}, "does the title above apply to this cash?"});
    } else if (use.effect == Effect::kCash && use.may_be_left_out &&
               (rule.open || !has_confirmed_rule(draft, use))) {
      const bool is_open = rule.open || !draft.used.contains(draft.line_id(index));
      const bool is_filtered = is_open && !draft.choices.only.empty();
      set_own_rule(draft, index,
                   {is_filtered ? Rule{Effect::kSkip, "", true} : Rule{rule.effect, rule.argument, is_open},
                    "securities that are marked as it is are left out. Is this cash?"});
    }
  }
}

}  // namespace kestrel::proposer
