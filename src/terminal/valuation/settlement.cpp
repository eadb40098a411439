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

/// The reading to start from.
struct Start {
  Basis basis = Basis::kUnconfirmed;
  std::string name;
  Layout layout;
  std::shared_ptr<const Reading> reading = std::make_shared<Reading>();
  std::vector<std::string> news;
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
    known += layout.known.contains(row.cell(table.find(Role::kSymbol))) ? 1 : 0;
  }
  return rows > 0 && (2 * known > rows || layout.known.empty());
}

std::string fingerprint_of(const Layout& layout) { return fingerprint(to_toml(layout)); }

std::vector<const SavedLayout*> candidates_for(const HoldingsFile& file) {
  std::vector<const SavedLayout*> candidates;
  std::set<std::string> overruled;
  for (const SavedLayout& saved : file.layouts) {
    if (!concerns(saved.layout, file.sheet)) continue;
    candidates.push_back(&saved);
    overruled.insert(saved.layout.overrules.begin(), saved.layout.overrules.end());
  }
  const bool has_own = !std::ranges::all_of(candidates, &SavedLayout::is_shipped);
  std::erase_if(candidates, [&](const SavedLayout* saved) {
    return (has_own && saved->is_shipped) || overruled.contains(fingerprint_of(saved->layout));
  });
  return candidates;
}

/// The saved layout with the least news. It is settled if it has none, and no other disagrees.
Start saved_start(const HoldingsFile& file, FileReader& reader) {
  std::vector<Start> starts;
  for (const SavedLayout* saved : candidates_for(file))
    starts.push_back({Basis::kLayout, saved->name, saved->layout, reader.read(saved->layout)});
  if (starts.empty()) return {};
  std::ranges::stable_sort(starts, {}, [](const Start& start) { return start.reading->news.size(); });
  Start& best = starts.front();
  std::ranges::transform(best.reading->news, std::back_inserter(best.news), &News::text);
  std::set<std::string> overruled = {fingerprint_of(best.layout)};
  for (const Start& rival : std::span(starts).subspan(1)) {
    if (rival.reading->holdings == best.reading->holdings) continue;
    overruled.insert(fingerprint_of(rival.layout));
    best.news.push_back(fmt::format("The layout {} reads this file otherwise.", in_quotes(rival.name)));
  }
  best.layout.overrules.merge(overruled);
  if (!best.news.empty()) best.basis = Basis::kUnconfirmed;
  return std::move(best);
}

Start start_for(const HoldingsFile& file, FileReader& reader) {
  Start saved = saved_start(file, reader);
  std::optional<Layout> standard = saved.basis == Basis::kLayout ? std::nullopt : standard_layout(file.sheet);
  if (!standard) return saved;
  std::shared_ptr<const Reading> reading = reader.read(*standard);
  const bool has_saved = !saved.layout.tables.empty();
  const auto is_change = [](const News& news) {
    return news.kind == News::Kind::kChangedRow || news.kind == News::Kind::kMissingLine;
  };
  const bool is_disputed = has_saved && (saved.reading->holdings != reading->holdings ||
                                         std::ranges::any_of(saved.reading->news, is_change));
  if (!reading->news.empty() || is_disputed) return saved;
  // What is confirmed from here replaces the saved layout, so it must keep what that knew.
  return {Basis::kStandard, "", has_saved ? std::move(saved.layout) : std::move(*standard),
          std::move(reading)};
}

std::ptrdiff_t doubts_in(const Reading& reading) {
  return std::ranges::count_if(reading.holdings,
                               [](const Holding& holding) { return !holding.doubt.empty(); });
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
  const auto odd = [&](const RowReading& use) { return is_odd(use, reading, market); };
  std::size_t odd_left =
      std::min<std::size_t>(std::ranges::count_if(reading.rows, odd), kMostReviewRows * 9 / 10);
  std::size_t others_left = kMostReviewRows - odd_left;
  for (std::size_t index = 0; index < sheet.rows.size(); ++index) {
    const RowReading& use = reading.rows[index];
    std::size_t& left = odd(use) && odd_left > 0 ? odd_left : others_left;
    if (left == 0 || !(use.place.is_header || has_text(sheet.rows[index], sought))) continue;
    --left;
    review.rows.push_back({shortened(sheet.rows[index]), use.place.table, use_of(use)});
  }
  review.rows_left_out = sheet.rows.size() - review.rows.size();
  return review;
}

Portfolio portfolio_of(const Sheet& sheet, const Reading& reading) {
  Portfolio portfolio{.holdings = reading.holdings};
  std::ranges::stable_sort(portfolio.holdings, {}, &Holding::line);
  for (std::size_t index = 0; index < sheet.rows.size(); ++index) {
    const RowReading& use = reading.rows[index];
    if (use.place.table && !use.place.is_header && !use.holding)
      portfolio.skipped_lines.push_back(sheet.rows[index].line);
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

/// One code serves for whatever is answered, so that open questions and the code can be given in one step.
std::string code_of(const Proposal& proposal, const Start& start, Choices choices, const Proposer& propose,
                    FileReader& reader) {
  if (choices.answers.empty()) return fingerprint_of(proposal.layout);
  choices.answers.clear();
  return fingerprint_of(propose(reader, start.layout, choices).layout);
}

}  // namespace

Portfolio settle(const HoldingsFile& file, const Proposer& propose, Market& market) {
  market.forget_questions();
  FileReader reader(file.sheet, file.aliases, market);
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
    return std::tie(layout.tables, layout.aliases, layout.rows, layout.signs);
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
  if (!is_settled || file.wants_review || is_amiss(*preview, proposal, market))
    portfolio.review = review_of(file, *preview, std::move(proposal), market);
  return portfolio;
}

std::string obstacle_to_confirming(const Portfolio& portfolio, std::string_view code) {
  if (portfolio.basis != Basis::kUnconfirmed) return {};
  const Review& review = portfolio.review.value();
  if (review.waiting) return "the feed's names have not aired yet, and the file's are checked against them";
  if (code != portfolio.code)
    return "the code is of another reading than this one: the file has changed, or its layout was confirmed "
           "elsewhere";
  if (const auto open = std::ranges::find_if(review.questions, &Question::blocks);
      open != review.questions.end())
    return in_quotes(open->id) + " is still open";
  return portfolio.holdings.empty() ? "no row is a holding" : "";
}

Layout layout_to_confirm(const Portfolio& portfolio) {
  Layout layout = portfolio.review.value().layout;
  const auto is_open = [](const auto& entry) { return entry.second.open; };
  std::erase_if(layout.lines, is_open);
  std::erase_if(layout.rows, is_open);
  for (Table& table : layout.tables) {
    for (Column& column : table.columns) std::erase_if(column.values, is_open);
  }
  return parse_layout(to_toml(layout));
}

}  // namespace kestrel::valuation
