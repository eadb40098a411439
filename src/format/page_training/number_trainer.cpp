#include "format/page_training/number_trainer.h"

#include <cmath>
#include <numeric>
#include <unordered_map>

#include "format/page_codec/segment.h"
#include "format/page_training/predictor_search.h"

namespace kestrel::page_training {
namespace {

using Numbers = std::vector<std::int64_t>;

Learner learner_of(const Training& training, page_codec::NumberModel& model) {
  return {{{&model.tree, training.traits(model.local_traits()), model.predictors.size()}},
          [&model](page_codec::SymbolWriter& out, SamplePage& page) {
            page_codec::write_numbers(out, model, page.sheet, page.columns);
          }};
}

/// The column's numbers in page order, less any that repeats the one before.
Numbers changing_numbers(std::span<SamplePage> pages, int column) {
  Numbers numbers;
  for (const SamplePage& page : pages) {
    const Column& cells = *page.columns[column];
    const std::size_t page_start = numbers.size();
    for (const std::size_t slot : page.sheet.slots) {
      const bool repeats = numbers.size() > page_start && numbers.back() == cells.numbers[slot];
      if (cells.present[slot] != 0 && !repeats) numbers.push_back(cells.numbers[slot]);
    }
  }
  return numbers;
}

std::int64_t median(Numbers numbers) {
  if (numbers.empty()) return 0;
  std::ranges::nth_element(numbers, numbers.begin() + std::ssize(numbers) / 2);
  return numbers[numbers.size() / 2];
}

/// A grid is a divisor that short runs of numbers share far more often than chance would have it.
std::vector<bits::Grid> find_grids(const Numbers& numbers) {
  constexpr std::size_t kRun = 5;
  std::map<std::int64_t, double> runs_by_divisor;
  for (std::size_t at = 0; at + kRun <= numbers.size(); ++at) {
    std::uint64_t divisor = 0;
    for (std::size_t next = at; next < at + kRun; ++next)
      divisor = std::gcd(divisor, bits::magnitude_of(numbers[next]));
    if (divisor <= INT64_MAX)
      ++runs_by_divisor[static_cast<std::int64_t>(std::max<std::uint64_t>(divisor, 1))];
  }
  std::map<std::int64_t, double> scores;
  for (const auto& [divisor, runs] : runs_by_divisor) {
    double by_chance = 0;
    for (const std::int64_t factor : {2, 3}) {
      const auto finer = runs_by_divisor.find(divisor / factor);
      if (divisor % factor == 0 && finer != runs_by_divisor.end())
        by_chance += finer->second * 2.5 / std::pow(factor, kRun);
    }
    if (divisor > 1 && runs > 2 * kRun) scores[divisor] = (runs - by_chance) * std::log2(divisor);
  }
  Numbers grids =
      best_scored(scores, page_codec::NumberModel::kMaxGrids - 1, 0.02 * static_cast<double>(numbers.size()));
  grids.push_back(1);
  std::ranges::sort(grids);
  return {grids.begin(), grids.end()};
}

Numbers find_favourites(const Numbers& numbers, std::size_t most, double least_share) {
  std::unordered_map<std::int64_t, std::size_t> counts;
  for (const std::int64_t number : numbers) ++counts[number];
  Numbers favourites =
      best_scored(counts, most, std::max(3.0, least_share * static_cast<double>(numbers.size())));
  std::ranges::sort(favourites);
  return favourites;
}

/// The offsets of the numbers that the column most often equals.
std::vector<int> find_echoes(const Training& training) {
  const page_codec::SheetShape layout = training.layout();
  std::vector<int> offsets = {layout.number(training.column, 1), layout.number(training.column, 2)};
  for (const int other : training.earlier_ones(false)) offsets.push_back(layout.number(other));
  std::map<int, std::size_t> counts;
  double rows = 0;
  for (SamplePage& page : training.few_pages()) {
    for (int row = 0; row < page.sheet.rows(); ++row) {
      if (page.columns[training.column]->present[page.sheet.slots[row]] == 0) continue;
      const auto* numbers = page.sheet.numbers(row);
      for (const int offset : offsets)
        counts[offset] += numbers[offset] == numbers[layout.number(training.column)] ? 1 : 0;
      ++rows;
    }
  }
  return best_scored(counts, page_codec::NumberModel::kMaxEchoes, 0.05 * rows + 1);
}

page_codec::NumberModel first_model(const Training& training, const Numbers& numbers) {
  const Numbers few_numbers = changing_numbers(training.few_pages(), training.column);
  page_codec::NumberModel model{.column = training.column, .seed = median(few_numbers), .grid_run = 4};
  model.grids = find_grids(
      Numbers(numbers.begin(), numbers.begin() + std::min<std::ptrdiff_t>(std::ssize(numbers), 20'000)));
  model.favourites = find_favourites(numbers, 1, 0.05);
  page_codec::SymbolWriter unused;
  const Learner learner = learner_of(training, model);
  for (SamplePage& page : training.few_pages()) learner.encode(unused, page);
  choose_predictors(training, model);
  return model;
}

void vary_grids(Contest<page_codec::NumberModel>& contest, const Training& training,
                const std::vector<page_codec::NumberModel>& trained) {
  const std::vector<bits::Grid> grids = contest.best().grids;
  if (grids.size() == 1) return;
  for (const std::size_t run : {1, 8})
    contest.vary([&](page_codec::NumberModel& model) { model.grid_run = run; });
  int tried = 0;
  for (const page_codec::NumberModel& leader : trained) {
    const bool shares_a_grid =
        std::ranges::find_first_of(grids.begin() + 1, grids.end(), leader.grids.begin(),
                                   leader.grids.end()) != grids.end();
    if (!shares_a_grid || std::ranges::count(training.earlier, leader.column) == 0 || ++tried > 2) continue;
    contest.vary([&](page_codec::NumberModel& model) {
      model.grids = leader.grids;
      model.grid_leader = leader.column;
      model.grid_run = 0;
    });
  }
  contest.vary([](page_codec::NumberModel& model) {
    model.grids = {bits::Grid()};
    model.grid_leader.reset();
  });
}

/// Drops the predictors that no leaf chose, and then the last hints if nothing uses them.
void drop_unused(page_codec::NumberModel& model) {
  std::vector<page_codec::Predictor> used;
  std::map<std::uint8_t, std::uint8_t> places;
  for (page_codec::ContextTree::Leaf& leaf : model.tree.leaves) {
    const auto [place, fresh] = places.try_emplace(leaf.choice, used.size());
    if (fresh) used.push_back(model.predictors[leaf.choice]);
    leaf.choice = place->second;
  }
  model.predictors = std::move(used);
  for (; !model.hints.empty(); model.hints.pop_back()) {
    const auto last = static_cast<int>(model.hints.size() - 1);
    const auto guesses = [&](const page_codec::Predictor& predictor) {
      return predictor.terms[0] == page_codec::Predictor::Term{last, 1};
    };
    const auto doubts = [&](const page_codec::ContextTree::Node& node) {
      return node.trait == page_codec::NumberModel::kFirstDoubtTrait + last;
    };
    if (std::ranges::any_of(model.predictors, guesses) || std::ranges::any_of(model.tree.nodes(), doubts))
      break;
  }
}

}  // namespace

double size_up_numbers(const Training& training) {
  page_codec::NumberModel model =
      first_model(training, changing_numbers(training.few_pages(), training.column));
  return try_out(training, learner_of(training, model));
}

page_codec::NumberModel train_numbers(const Training& training,
                                      const std::vector<page_codec::NumberModel>& trained) {
  const Numbers numbers = changing_numbers(training.pages, training.column);
  Contest<page_codec::NumberModel> contest(training, first_model(training, numbers), learner_of);
  const std::vector<int> echoes = find_echoes(training);
  if (!contest.best().favourites.empty())
    contest.vary([](page_codec::NumberModel& model) { model.favourites.clear(); }, 1);
  const Numbers favourites =
      find_favourites(numbers, std::min(page_codec::NumberModel::kMaxFavourites, training.bytes / 40), 0.001);
  if (!favourites.empty())
    contest.vary([&](page_codec::NumberModel& model) { model.favourites = favourites; }, 0.99);
  for (const int echo : echoes)
    contest.vary([&](page_codec::NumberModel& model) { model.echoes.push_back(echo); }, 0.99);
  vary_grids(contest, training, trained);
  if (!contest.best().grid_leader)
    contest.vary([](page_codec::NumberModel& model) { model.own_grids = true; }, 0.98);
  page_codec::NumberModel model = contest.finish();
  drop_unused(model);
  return model;
}

}  // namespace kestrel::page_training
