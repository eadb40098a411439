#include "terminal/valuation/settlement.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "base/record/basics.h"
#include "base/record/text.h"
#include "terminal/valuation/cells.h"

namespace kestrel::valuation {
namespace {

constexpr std::size_t kMostReviewRows = 500;
constexpr std::size_t kMostReviewCells = 60;
constexpr std::size_t kLongestReviewCell = 200;
constexpr std::size_t kMostNewsTold = 20;
constexpr std::size_t kMostSkippedTold = 10;

/// The reading to start from.
struct Start {
  Basis basis = Basis::kUnconfirmed;
  std::string name;
  std::string fingerprint;  ///< Of the layout as it was saved.
  Layout layout;
  std::shared_ptr<const Reading> reading = std::make_shared<Reading>();
  std::vector<std::string> news;
  bool is_borrowed = false;  ///< It was confirmed for another portfolio.
};

/// A table with no header could be anybody's, so most of its symbols must be ones that were confirmed.
bool concerns(const Layout& layout, const Sheet& sheet) {
  const std::vector<Place> places = places_in(sheet, layout);
  std::size_t known = 0;
  std::size_t rows = 0;
  for (std::size_t index = 0; index < places.size(); ++index) {
    if (!places[index].table) continue;
    const Table& table = layout.tables[*places[index].table];
    const Row& row = sheet.rows[index];
    if (places[index].is_header && table.find(Role::kSymbol)) return true;
    if (table.has_header() || row.cells.size() < 2 || layout.lines.contains(wording_of(row))) continue;
    if (row.cells.size() > table.columns.size() ||
        (rows == 0 && !quantity_in(row, table, '.') && !has_number(row)))
      return false;
    ++rows;
    const std::string symbol(row.cell(table.find(Role::kSymbol)));
    known += layout.known.contains(symbol) || is_asked_symbol(layout, symbol) ? 1 : 0;
  }
  return rows > 0 && (2 * known > rows || (layout.known.empty() && layout.asks.empty()));
}

std::string fingerprint_of(const Layout& layout) { return fingerprint(to_toml(layout)); }

/// The layouts for every portfolio that concern the file, or else those of the one with this id.
SavedLayouts candidates_for(const HoldingsFile& file, const std::string& portfolio) {
  SavedLayouts candidates;
  std::set<std::string> overruled;
  for (const SavedLayout& saved : file.layouts) {
    const bool is_wanted = saved.is_given ? portfolio.empty() : saved.layout.portfolio == portfolio;
    if (!is_wanted || !concerns(saved.layout, file.sheet)) continue;
    Layout& layout = candidates.emplace_back(saved).layout;
    if (portfolio.empty() && !saved.is_given) layout = shared_part(std::move(layout));
    overruled.insert(layout.overrules.begin(), layout.overrules.end());
  }
  const bool has_own = !std::ranges::all_of(candidates, &SavedLayout::is_shipped);
  std::erase_if(candidates, [&](const SavedLayout& saved) {
    return (has_own && saved.is_shipped) || overruled.contains(fingerprint_of(saved.layout));
  });
  return candidates;
}

/// A portfolio keeps the reading that it confirmed. It is asked once if the columns have since been given
/// another meaning, since that may be a correction.
void hold_against_shared(Start& own, const SavedLayouts& shared) {
  const auto with_standard_costs = [](Layout layout) {
    for (Table& table : layout.tables) give_standard_costs(table, true);
    return layout;
  };
  for (const SavedLayout& saved : shared) {
    const std::string found = saved.is_shipped
                                  ? ""
                                  : differences(with_standard_costs({.tables = own.layout.tables}),
                                                with_standard_costs({.tables = saved.layout.tables}));
    if (!found.empty() && own.layout.overrules.insert(fingerprint(found)).second)
      own.news.push_back(fmt::format("In the layout that other files use, {}.", found));
  }
}

/// The portfolio's own layout, or else the shared one with the least news. It is settled if it has none, and
/// no other disagrees.
Start saved_start(const HoldingsFile& file, FileReader& reader) {
  const SavedLayouts shared = candidates_for(file, "");
  const SavedLayouts own = candidates_for(file, reader.portfolio());
  const SavedLayouts& candidates = own.empty() ? shared : own;
  TextSets asks;
  for (const SavedLayout& saved : candidates) {
    for (const auto& [subject, owners] : saved.layout.asks)
      asks[subject].insert(owners.begin(), owners.end());
  }
  std::vector<Start> starts;
  for (const SavedLayout& saved : candidates) {
    Start& start = starts.emplace_back(
        Start{Basis::kLayout, own.empty() ? saved.name : layout_name(shared_part(saved.layout)),
              fingerprint_of(saved.layout), saved.layout});
    start.is_borrowed = own.empty() && !saved.is_given;
    // The standard headers are everybody's, so one portfolio's choice on its costs reaches no other.
    for (Table& table : start.layout.tables) give_standard_costs(table, start.is_borrowed);
    start.layout.portfolio.clear();
    start.layout.asks = asks;
    drop_outgrown_values(start.layout, file.sheet, reader.portfolio());
    start.reading = reader.read(start.layout);
    if (drop_values_on_trial(start.layout, file.sheet, *start.reading))
      start.reading = reader.read(start.layout);
  }
  if (starts.empty()) return {};
  std::ranges::stable_sort(starts, {}, [](const Start& start) { return start.reading->news.size(); });
  Start& best = starts.front();
  std::ranges::transform(best.reading->news, std::back_inserter(best.news), &News::text);
  std::set<std::string> overruled = {best.fingerprint};
  for (const Start& rival : std::span(starts).subspan(1)) {
    if (rival.reading->holdings == best.reading->holdings) continue;
    overruled.insert(rival.fingerprint);
    best.news.push_back(fmt::format("The layout {} reads this file otherwise.", in_quotes(rival.name)));
  }
  best.layout.overrules.merge(overruled);
  if (!own.empty()) hold_against_shared(best, shared);
  if (!best.news.empty()) best.basis = Basis::kUnconfirmed;
  return std::move(best);
}

std::ptrdiff_t doubts_in(const Reading& reading) {
  return std::ranges::count_if(reading.holdings,
                               [](const Holding& holding) { return !holding.doubt.empty(); });
}

/// The standard headers are everybody's, so one portfolio cannot give them another meaning for the rest.
void hold_against_standard(Start& borrowed, const Layout& standard, FileReader& reader) {
  const bool borrows_mark = borrowed.layout.decimal_mark != 0;
  if (borrowed.layout.tables == standard.tables && !borrows_mark) return;
  const std::shared_ptr<const Reading> reading = reader.read(standard);
  const auto is_of_mark = [](const News& news) { return news.kind == News::Kind::kDecimalMark; };
  if (!std::ranges::all_of(reading->news, is_of_mark)) return;  // Only its header is standard.
  if (borrows_mark && !reading->news.empty()) {
    borrowed.layout.decimal_mark = 0;
    borrowed.reading = reader.read(borrowed.layout);
    borrowed.news.emplace_back("The decimal mark was chosen for another portfolio.");
  } else if (!std::ranges::equal(reading->holdings, borrowed.reading->holdings, {}, &Holding::quantity,
                                 &Holding::quantity)) {
    borrowed.news.emplace_back("The standard format reads this file otherwise.");
  } else if (doubts_in(*reading) > doubts_in(*borrowed.reading)) {
    borrowed.news.emplace_back("A row fails a check of the standard format, which the layout leaves out.");
  }
  if (!borrowed.news.empty()) borrowed.basis = Basis::kUnconfirmed;
}

Start start_for(const HoldingsFile& file, FileReader& reader) {
  Start saved = saved_start(file, reader);
  if (saved.basis == Basis::kLayout && !saved.is_borrowed) return saved;
  std::optional<Layout> standard = standard_layout(file.sheet);
  if (!standard) return saved;
  if (saved.basis == Basis::kLayout) {
    hold_against_standard(saved, *standard, reader);
    return saved;
  }
  std::shared_ptr<const Reading> reading = reader.read(*standard);
  const bool has_saved = !saved.layout.tables.empty();
  const auto is_change = [](const News& news) {
    return news.kind == News::Kind::kChangedRow || news.kind == News::Kind::kMissingLine ||
           news.kind == News::Kind::kColumn;
  };
  const bool is_disputed = has_saved && (saved.reading->holdings != reading->holdings ||
                                         std::ranges::any_of(saved.reading->news, is_change));
  if (!reading->news.empty() || is_disputed) return saved;
  // What is confirmed from here replaces the saved layout, so it must keep what that knew.
  return {Basis::kStandard, "", "", has_saved ? std::move(saved.layout) : std::move(*standard),
          std::move(reading)};
}

bool is_odd(const RowReading& use, const Reading& reading, const Market& market) {
  if (!use.holding || use.is_ruled) return true;
  const Holding& holding = reading.holdings[*use.holding];
  return !holding.doubt.empty() || (holding.kind == Holding::Kind::kInstrument && !market.lists(holding.key));
}

std::string_view use_of(const RowReading& use) {
  constexpr auto kUses = std::to_array<std::string_view>({"count", "minus", "skip", "cash", "total"});
  const auto effect = static_cast<std::size_t>(use.effect);
  return use.place.is_header ? "header" : effect < kUses.size() ? kUses.at(effect) : "unclear";
}

Row shortened(const Row& row) {
  Row copy{.line = row.line};
  for (const std::string& cell : std::span(row.cells).first(std::min(row.cells.size(), kMostReviewCells))) {
    std::size_t size = std::min(cell.size(), kLongestReviewCell);
    while (size < cell.size() && (cell[size] & 0xC0) == 0x80) --size;
    copy.cells.push_back(cell.substr(0, size));
  }
  return copy;
}

bool has_text(const Row& row, const std::string& text) {
  const auto has_it = [&](const std::string& cell) { return folded(cell).find(text) != std::string::npos; };
  return text.empty() || std::to_string(row.line) == text || std::ranges::any_of(row.cells, has_it);
}

Review review_of(const HoldingsFile& file, const Reading& reading, Proposal proposal, const Market& market) {
  const Sheet& sheet = file.sheet;
  const std::string sought = folded(file.sought);
  Review review{.line_choices = std::move(proposal.line_choices),
                .questions = std::move(proposal.questions),
                .unused = std::move(proposal.unused),
                .waiting = market.awaits_names(),
                .layout = std::move(proposal.layout)};
  review.layout_text = to_toml(review.layout);
  review.rows.reserve(std::min(sheet.rows.size(), kMostReviewRows));
  const std::vector<std::string> alias_ids = alias_ids_of(sheet, reading);
  const auto odd = [&](const RowReading& use) { return is_odd(use, reading, market); };
  std::size_t odd_left =
      std::min<std::size_t>(std::ranges::count_if(reading.rows, odd), kMostReviewRows * 9 / 10);
  std::size_t others_left = kMostReviewRows - odd_left;
  for (std::size_t index = 0; index < sheet.rows.size(); ++index) {
    const RowReading& use = reading.rows[index];
    std::size_t& left = odd(use) && odd_left > 0 ? odd_left : others_left;
    if (left == 0 || !(use.place.is_header || has_text(sheet.rows[index], sought))) continue;
    --left;
    review.rows.push_back({shortened(sheet.rows[index]), use.place.table, use_of(use), alias_ids[index]});
  }
  review.rows_left_out = sheet.rows.size() - review.rows.size();
  return review;
}

Portfolio portfolio_of(const Sheet& sheet, const Reading& reading) {
  Portfolio portfolio{.id = reading.portfolio, .holdings = reading.holdings};
  if (!std::ranges::is_sorted(portfolio.holdings, {}, &Holding::line))
    std::ranges::stable_sort(portfolio.holdings, {}, &Holding::line);
  for (std::size_t index = 0; index < sheet.rows.size(); ++index) {
    const RowReading& use = reading.rows[index];
    if (!use.place.table || use.place.is_header || use.holding) continue;
    portfolio.skipped_lines.push_back(sheet.rows[index].line);
    if (use.identity && use.effect == Effect::kSkip && portfolio.skipped_holdings.size() < kMostSkippedTold)
      portfolio.skipped_holdings.push_back(
          fmt::format("{} of {}", use.quantity.value().text(), use.identity->symbol));
  }
  return portfolio;
}

/// Whether a line has no value, or a choice no effect.
bool is_amiss(const Reading& reading, const Proposal& proposal, const Market& market) {
  const auto is_unknown = [&](const Holding& holding) {
    return holding.kind == Holding::Kind::kInstrument && !market.lists(holding.key);
  };
  return !proposal.unused.empty() || doubts_in(reading) > 0 ||
         std::ranges::any_of(reading.holdings, is_unknown);
}

/// Whether it is about a word that this layout does not list.
bool is_new_word(const Question& value, const Layout& layout) {
  const std::size_t table = value.table.value();
  const std::size_t column = value.column.value();
  if (value.assumed == Rule().text() && (value.text.starts_with('<') || any_number_in(value.text)))
    return false;
  return table >= layout.tables.size() || column >= layout.tables[table].columns.size() ||
         !layout.tables[table].columns[column].values.contains(folded(value.text));
}

/// Whether it shows a guess that needs no answer, and that the proposal `first` may have lacked.
bool is_silent_guess(const Question& question, const Proposal& first) {
  if (!question.is_new || question.open || question.kind == Question::Kind::kAlias) return false;
  if (question.kind == Question::Kind::kValue) return is_new_word(question, first.layout);
  return !question.assumed.empty() && question.assumed != name_of(Role::kListed);
}

/// One code serves for whatever is answered, so that open questions and the code can be given in one step.
/// But it covers no guess that only the answers have led to.
std::string code_of(const Proposal& proposal, const Start& start, const Choices& choices,
                    const Proposer& propose, FileReader& reader) {
  if (choices.answers.empty()) return fingerprint_of(proposal.layout);
  Choices unanswered = choices;
  unanswered.answers.clear();
  const Proposal first = propose(reader, start.layout, unanswered);
  std::set<std::pair<std::string_view, std::string_view>> shown;
  for (const Question& question : first.questions) shown.emplace(question.id, question.assumed);
  std::string text = to_toml(first.layout);
  for (const Question& question : proposal.questions) {
    if (is_silent_guess(question, first) && !choices.answers.contains(question.id) &&
        !shown.contains({question.id, question.assumed}))
      text += fmt::format("{}={}\n", question.id, question.assumed);
  }
  return fingerprint(text);
}

}  // namespace

Portfolio settle(const HoldingsFile& file, const Proposer& propose, Market& market, UncheckedReading* first) {
  market.forget_questions();
  FileReader reader(file.sheet, file.aliases, market, file.portfolio_id(), first);
  Start start = start_for(file, reader);
  if (!market.wanted().empty() && !start.layout.tables.empty())
    return portfolio_of(file.sheet, *start.reading);
  // A file with the standard headers may yet have prices in pence, or values in another currency.
  if (start.basis == Basis::kStandard && start.layout.overrules.empty() && doubts_in(*start.reading) > 0 &&
      doubts_in(*reader.read_rows(propose(reader, {}, {}).layout)) < doubts_in(*start.reading))
    start = {};

  Proposal proposal = propose(reader, start.layout, file.choices);
  const std::shared_ptr<const Reading> preview = reader.read_rows(proposal.layout);
  if (!market.wanted().empty()) return portfolio_of(file.sheet, *preview);
  if (file.is_strict && !proposal.unused.empty())
    throw InputError("the file raises no question " + in_quotes(proposal.unused.front()));
  const auto rules = [](const Layout& layout) {
    return std::tie(layout.tables, layout.row_aliases, layout.rows, layout.signs);
  };
  const bool is_unchanged = preview->holdings == start.reading->holdings &&
                            (file.choices.answers.empty() || rules(proposal.layout) == rules(start.layout));
  const bool is_settled = start.basis != Basis::kUnconfirmed && is_unchanged && !market.awaits_names() &&
                          std::ranges::none_of(proposal.questions, &Question::blocks);

  Portfolio portfolio = portfolio_of(file.sheet, is_settled ? *start.reading : *preview);
  portfolio.layout_name = start.name;
  if (is_settled) {
    portfolio.basis = start.basis;
  } else {
    portfolio.assumed = start.news;
    portfolio.assumed.resize(std::min(start.news.size(), kMostNewsTold));
    // A confirmation also keeps those that only the choices have made.
    for (const auto& [mismatch, text] : preview->mismatches) {
      if (!text.empty() && portfolio.assumed.size() < kMostNewsTold &&
          !start.layout.known.contains(mismatch) && std::ranges::count(portfolio.assumed, text) == 0)
        portfolio.assumed.push_back(text);
    }
    std::ranges::move(proposal.assumed, std::back_inserter(portfolio.assumed));
    portfolio.code = code_of(proposal, start, file.choices, propose, reader);
  }
  if (!is_settled || file.wants_review || is_amiss(*preview, proposal, market)) {
    mark_own_choices(proposal.layout, start.layout, file.sheet, *preview, market);
    if (!is_settled && !is_named(portfolio.id) && has_own_choices(proposal.layout, portfolio.id))
      portfolio.assumed.emplace_back(
          "The portfolio has no name, so its choices on rows hold for this file alone.");
    portfolio.review = review_of(file, *preview, std::move(proposal), market);
  }
  return portfolio;
}

std::vector<std::string> alias_ids_of(const Sheet& sheet, const Reading& reading) {
  std::unordered_map<std::string_view, std::size_t> rows;
  for (const RowReading& use : reading.rows) ++rows[use.own_key().symbol];
  std::vector<std::string> ids(reading.rows.size());
  for (std::size_t index = 0; index < ids.size(); ++index) {
    const RowReading& use = reading.rows[index];
    if (use.identity && rows[use.identity->symbol] == 1) {
      ids[index] = std::string(kAliasOf).append(use.identity->symbol);
    } else if (use.place.table && !use.place.is_header && !use.is_title) {
      ids[index] = fmt::format("{}line {}", kAliasOf, sheet.rows[index].line);
    }
  }
  return ids;
}

std::string obstacle_to_confirming(const Portfolio& portfolio, std::string_view code) {
  if (portfolio.basis != Basis::kUnconfirmed) return {};
  const Review& review = portfolio.review.value();
  if (review.waiting) return "the feed's names have not aired yet, and the file's are checked against them";
  if (code != portfolio.code)
    return "the code is of another reading than this one: the file has changed, a choice has led to another "
           "guess, "
           "or its layout was confirmed elsewhere";
  if (const auto open = std::ranges::find_if(review.questions, &Question::blocks);
      open != review.questions.end())
    return in_quotes(open->id) + " is still open";
  return portfolio.holdings.empty() ? "no row is a holding" : "";
}

Layout layout_to_confirm(const Portfolio& portfolio) {
  Layout layout = portfolio.review.value().layout;
  layout.portfolio = portfolio.id;
  const auto is_open = [](const auto& entry) { return entry.second.open; };
  std::erase_if(layout.lines, is_open);
  std::erase_if(layout.rows, is_open);
  for (Table& table : layout.tables) {
    for (Column& column : table.columns) std::erase_if(column.values, is_open);
  }
  return parse_layout(to_toml(layout));
}

}  // namespace kestrel::valuation
