#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/csv/line_pattern.h"
#include "base/record/text.h"
#include "terminal/proposer/draft.h"
#include "terminal/proposer/near_matches.h"
#include "terminal/valuation/cells.h"

namespace kestrel::proposer {
namespace {

using namespace valuation;

/// Open questions beyond these come into view as the first are answered.
constexpr std::size_t kMostOpenOfAKind = 400;
constexpr std::size_t kMostSettledLines = 200;
constexpr std::size_t kMostSettledValues = 30;
constexpr std::size_t kMostValuesTold = 8;
constexpr std::size_t kMostSymbolsMatched = 50;
constexpr std::size_t kMostCashCurrencies = 6;
constexpr std::size_t kLongestQuestion = 200;

class Describer {
 public:
  explicit Describer(Draft& draft) : draft_(draft) {
    std::set<std::string> currencies;
    for (const RowReading& use : draft.reading->rows) {
      if (!use.holding) continue;
      gross_ += std::abs(use.worth);
      const Holding& holding = draft.reading->holdings[*use.holding];
      if (holding.kind == Holding::Kind::kCash) currencies.insert(holding.key);
      if (draft.market.lists(holding.key)) currencies.insert(draft.market.need(holding.key).currency);
    }
    currencies.erase("");
    if (currencies.empty()) currencies = {"EUR", "GBP", "USD"};
    for (const char* kind : {"cash ", "owed "}) {
      for (const std::string& currency : currencies | std::views::take(kMostCashCurrencies))
        cash_.push_back(kind + currency);
    }
  }

  Proposal describe() && {
    proposal_.line_choices =
        with_cash({"count", "minus", "skip"},
                  {"total", "header", "minus below", "skip below", "count below", "times 100", "times 0.01"});
    ask_about_file();
    for (std::size_t table = 0; table < draft_.layout.tables.size(); ++table) {
      const auto is_in = [&](const RowReading& use) { return use.place.table == table; };
      if (std::ranges::any_of(draft_.reading->rows, is_in)) ask_about_table(table);
    }
    for (std::size_t index = 0; index < draft_.reading->rows.size(); ++index) {
      if (draft_.reading->rows[index].place.is_header) continue;
      ask_about_line(index);
      ask_about_symbol(index);
    }
    for (const auto& [id, answer] : draft_.choices.answers) {
      if (!draft_.used.contains(id)) proposal_.unused.push_back(id);
    }
    proposal_.layout = std::move(draft_.layout);
    return std::move(proposal_);
  }

 private:
  [[nodiscard]] std::vector<std::string> with_cash(std::vector<std::string> before,
                                                   const std::vector<std::string>& after) const {
    before.insert(before.end(), cash_.begin(), cash_.end());
    before.insert(before.end(), after.begin(), after.end());
    return before;
  }

  void add(Question question) {
    if (const auto reason = draft_.reasons.find(question.id); reason != draft_.reasons.end() && question.open)
      question.why = reason->second;
    if (!question.assumed.empty() && std::ranges::count(question.choices, question.assumed) == 0)
      question.choices.push_back(question.assumed);
    if (question.text.size() > kLongestQuestion)
      question.text.resize(std::min(question.text.find(' ', kLongestQuestion), 2 * kLongestQuestion));
    proposal_.questions.push_back(std::move(question));
  }

  void ask_about_file() {
    if (draft_.mark_is_open || draft_.used.contains("decimal mark")) {
      add({.id = "decimal mark",
           .kind = Question::Kind::kFile,
           .text = "Which is the decimal mark?",
           .why = "a figure can be read with either",
           .choices = {".", ","},
           .assumed = {draft_.reading->decimal_mark},
           .open = draft_.mark_is_open,
           .is_new = true});
      proposal_.assumed.push_back(fmt::format("The decimal mark is '{}'.", draft_.reading->decimal_mark));
    }
    if (const bool is_answered = draft_.used.contains(kSpellingId); draft_.respelled > 0 || is_answered) {
      add({.id = kSpellingId,
           .kind = Question::Kind::kFile,
           .text = "The feed spells the symbols otherwise. Are its near matches taken?",
           .why = "a near match may be another security",
           .lines = draft_.respelled,
           .choices = {kNearMatches, kAsWritten},
           .assumed = is_answered ? draft_.choices.answers.at(kSpellingId) : kNearMatches,
           .open = !is_answered,
           .is_new = true});
      if (draft_.respelled > 0)
        proposal_.assumed.push_back(
            fmt::format("Symbols that are read as their near matches: {}.", draft_.respelled));
    }
    if (draft_.layout.repeats && !draft_.base.repeats) {
      add({.id = "repeats",
           .kind = Question::Kind::kFile,
           .text = "A symbol has several rows. Are they added up?",
           .why = "skip any that repeat others",
           .choices = {"add"},
           .assumed = "add",
           .open = draft_.layout.repeats->open,
           .is_new = true});
      proposal_.assumed.emplace_back("The rows of one symbol are added up.");
    }
    if (draft_.layout.repeated_tables && !draft_.base.repeated_tables) {
      add({.id = kRepeatedTablesId,
           .kind = Question::Kind::kFile,
           .text = "Several tables have one header. Are they added up?",
           .why = "one may be of another day, or break another down",
           .choices = {"add"},
           .assumed = "add",
           .open = draft_.layout.repeated_tables->open,
           .is_new = true});
      proposal_.assumed.emplace_back("The tables with one header are added up.");
    }
  }

  void ask_about_table(std::size_t table) {
    const std::vector<Column>& columns = draft_.layout.tables[table].columns;
    const bool holds_symbols = draft_.layout.tables[table].find(Role::kSymbol).has_value();
    std::vector<std::string> choices(kRoleNames.begin(), kRoleNames.end());
    choices.insert(choices.begin() + 1, draft_.market.meanings().begin(), draft_.market.meanings().end());
    for (const CostKind& kind : kCostKinds) choices.emplace(choices.end() - 2, kind.name);
    std::vector<std::string> roles;
    for (std::size_t number = 0; number < columns.size(); ++number) {
      const Column& column = columns[number];
      const Column* old =
          table < draft_.base.tables.size() && number < draft_.base.tables[table].columns.size()
              ? &draft_.base.tables[table].columns[number]
              : nullptr;
      const bool is_new = old == nullptr || old->role_text() != column.role_text();
      add({.id = draft_.column_id(table, number),
           .kind = Question::Kind::kColumn,
           .table = table,
           .column = number,
           .text = column.header,
           .why = column.open ? "what this column holds may change the total" : "",
           .choices = choices,
           .assumed = column.role_text(),
           .open = column.open,
           .is_new = is_new});
      if (is_new && column.role_text() != name_of(Role::kListed) && holds_symbols)
        roles.push_back(
            fmt::format("{} is {}", in_quotes(draft_.column_id(table, number)), column.role_text()));
    }
    if (!roles.empty()) proposal_.assumed.push_back(fmt::format("Columns: {}.", fmt::join(roles, ", ")));
    if (!holds_symbols && table >= draft_.base.tables.size())
      proposal_.assumed.push_back(
          fmt::format("The table that starts with {} is skipped.", in_quotes(columns.front().header)));
    for (std::size_t number = 0; number < columns.size() && holds_symbols; ++number) {
      if (!columns[number].values.empty()) ask_about_values(table, number);
    }
  }

  /// One for each value that the file has.
  [[nodiscard]] std::vector<Question> values_of(std::size_t table, std::size_t number) const {
    const Column& column = draft_.layout.tables[table].columns[number];
    const std::string prefix = draft_.column_id(table, number) + ":";
    const bool had_column =
        table < draft_.base.tables.size() && number < draft_.base.tables[table].columns.size();
    std::vector<Question> questions;
    std::map<std::string, std::size_t> places;
    for (std::size_t index = 0; index < draft_.reading->rows.size(); ++index) {
      const RowReading& use = draft_.reading->rows[index];
      if (use.place.table != table || !(use.identity || is_line_of_cash(draft_.layout, use))) continue;
      const std::string_view cell = draft_.sheet.rows[index].cell(number);
      const auto [key, rule] = listing_of(column, cell, use.quantity, draft_.reading->decimal_mark);
      if (rule == nullptr) continue;
      const auto [place, is_first] = places.emplace(key, questions.size());
      if (is_first) {
        const std::string text = key == folded(cell) ? std::string(cell) : key;
        const auto reason = draft_.reasons.find(prefix + key);
        questions.push_back(
            {.id = prefix + text,
             .kind = Question::Kind::kValue,
             .table = table,
             .column = number,
             .line = draft_.sheet.rows[index].line,
             .text = text,
             .why = reason == draft_.reasons.end() || !rule->open ? "" : reason->second,
             .lines = 0,
             .share = 0,
             .assumed = rule->text(),
             .open = rule->open,
             .is_new = !had_column || !draft_.base.tables[table].columns[number].values.contains(key)});
      }
      Question& question = questions[place->second];
      ++question.lines;
      question.share = question.share.value_or(0) + (gross_ > 0 ? std::abs(use.worth) / gross_ : 0);
    }
    return questions;
  }

  void ask_about_values(std::size_t table, std::size_t number) {
    std::vector<Question> questions = values_of(table, number);
    std::ranges::stable_sort(questions, std::greater(), [](const Question& one) {
      return std::tuple(one.open, one.assumed != "count", one.is_new);
    });
    const auto open = static_cast<std::size_t>(std::ranges::count(questions, true, &Question::open));
    const std::size_t all = questions.size();
    questions.resize(std::min({all, open + kMostSettledValues, kMostOpenOfAKind}));
    const bool has_sides = std::ranges::count(questions, "minus", &Question::assumed) > 0;
    std::vector<std::string> told;
    for (Question& question : questions) {
      const bool is_telling = question.open || question.assumed != "count" || !question.text.starts_with('<');
      if (question.is_new && is_telling && told.size() < kMostValuesTold)
        told.push_back(fmt::format("{} {} ({:.0f}%)", question.assumed, in_quotes(question.text),
                                   100 * question.share.value_or(0)));
      question.choices = {"count", "minus", "skip"};
      if (!has_sides) question.choices = with_cash(question.choices, {"total", "times 100", "times 0.01"});
      add(std::move(question));
    }
    if (!told.empty())
      proposal_.assumed.push_back(
          fmt::format("Under {}: {}{}.", in_quotes(draft_.column_id(table, number)), fmt::join(told, ", "),
                      all > kMostValuesTold ? fmt::format(", of {} values", all) : ""));
  }

  void ask_about_line(std::size_t index) {
    const RowReading& use = draft_.reading->rows[index];
    const Rule* rule = rule_of(draft_.layout, use);
    const Holding* holding = use.holding ? &draft_.reading->holdings[*use.holding] : nullptr;
    const bool is_unknown = holding != nullptr && holding->kind == Holding::Kind::kInstrument &&
                            !draft_.market.may_list(holding->key);
    const std::string why = is_unknown ? "not in the feed" : holding != nullptr ? holding->doubt : "";
    if (rule == nullptr && why.empty()) return;
    // One of its values or its title leaves it out.
    if (rule != nullptr && rule->holds_something() && use.effect == Effect::kSkip) return;
    const std::string id = draft_.line_id(index);
    const bool is_open = rule != nullptr && rule->open;
    // The lines of a wording share a guess, so one question asks whether it is right.
    const bool is_repeat = rule != nullptr && !use.has_own_rule && !wordings_.insert(use.line_key).second;
    if (is_repeat && (is_open || why.empty()) && !draft_.used.contains(id)) return;
    if ((is_open ? ++open_lines_ > kMostOpenOfAKind : ++settled_lines_ > kMostSettledLines)) return;
    const Rule* old = rule_of(draft_.base, use);
    const bool is_new = rule == nullptr || old == nullptr || *old != *rule;
    const Row& row = draft_.sheet.rows[index];
    std::vector<std::string> choices =
        use.identity ? with_cash({"count", "minus", "skip"}, {"total", "times 100", "times 0.01"})
        : has_number(row)
            ? with_cash({"skip"}, {"total"})
            : std::vector<std::string>{"skip", "minus below", "skip below", "count below", "header"};
    if (use.is_in_section && !use.identity && !use.is_title) choices.emplace_back("count below");
    // A line that fails a check has no choice yet, and blocks nothing: it is left out, and the total is
    // partial.
    add({.id = id,
         .table = use.place.table,
         .line = row.line,
         .text = csv::line_text(row.cells),
         .why = why,
         .share =
             gross_ > 0 && holding != nullptr ? std::optional(std::abs(use.worth) / gross_) : std::nullopt,
         .choices = std::move(choices),
         .assumed = rule != nullptr ? rule->text()
                    : is_unknown    ? "count"
                                    : "",
         .open = is_open,
         .is_new = is_new});
    if (rule != nullptr && is_new && rule->effect != Effect::kUnclear && ++lines_told_ <= 2 * kMostValuesTold)
      proposal_.assumed.push_back(
          fmt::format("Line {}, {}: {}.", row.line, in_quotes(csv::line_text(row.cells)), rule->text()));
  }

  void ask_about_symbol(std::size_t index) {
    const RowReading& use = draft_.reading->rows[index];
    if (!use.identity) return;
    // A row that is only guessed to be no holding may yet be one.
    const Rule* rule = rule_of(draft_.layout, use);
    if (!use.holding && (rule == nullptr || !rule->open)) return;
    std::optional<Holding> guessed;
    if (!use.holding)
      guessed = {
          .line = draft_.sheet.rows[index].line, .symbol = use.identity->symbol, .key = use.identity->symbol};
    const Holding& holding = use.holding ? draft_.reading->holdings[*use.holding] : *guessed;
    const auto alias = own_choice_in(draft_.layout.row_aliases, use);
    const bool is_aliased = alias != draft_.layout.row_aliases.end();
    const bool is_unknown =
        holding.kind == Holding::Kind::kInstrument && !draft_.market.may_list(holding.key);
    const bool is_doubted =
        !holding.doubt.empty() || (use.effect == Effect::kCount && !draft_.reasons.empty() &&
                                   draft_.reasons.contains(draft_.line_id(index)));
    if ((!is_aliased && !is_unknown && !is_doubted) || ++aliases_ > kMostOpenOfAKind) return;
    if (alias_ids_.empty()) alias_ids_ = alias_ids_of(draft_.sheet, *draft_.reading);
    Question question{.id = alias_ids_[index],
                      .kind = Question::Kind::kAlias,
                      .table = use.place.table,
                      .line = holding.line,
                      .text = holding.symbol,
                      .why = is_unknown ? "not in the feed" : holding.doubt,
                      .assumed = is_aliased ? alias->second : "",
                      .open = !is_aliased,
                      .is_new = own_choice_in(draft_.base.row_aliases, use) == draft_.base.row_aliases.end()};
    if ((is_unknown || is_aliased) && aliases_ <= kMostSymbolsMatched && !(is_aliased && !question.is_new)) {
      for (const std::string& spelling : other_spellings(holding.symbol)) {
        if (draft_.market.wish(spelling).listed) question.choices.push_back(spelling);
      }
    }
    add(std::move(question));
  }

  Draft& draft_;
  std::vector<std::string> alias_ids_;
  Proposal proposal_;
  double gross_ = 0;
  std::vector<std::string> cash_;
  std::set<std::string> wordings_;
  std::size_t aliases_ = 0;
  std::size_t open_lines_ = 0;
  std::size_t settled_lines_ = 0;
  std::size_t lines_told_ = 0;
};

}  // namespace

Proposal describe(Draft& draft) { return Describer(draft).describe(); }

}  // namespace kestrel::proposer
