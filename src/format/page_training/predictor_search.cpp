#include "format/page_training/predictor_search.h"

#include <numeric>

namespace kestrel::page_training {
namespace {

/// Predictors are compared over this many rows at a time, so that luck in one row counts for little.
constexpr std::size_t kRowsPerBlock = 4;
constexpr double kLeastGainPerRow = 0.01;  ///< In levels, which are half bits.

struct Candidate {
  page_codec::Predictor predictor;
  std::optional<page_codec::Hint> hint;  ///< If there is one, the predictor is its guess.
  std::vector<std::uint16_t> misses;     ///< For each block, the sum of its residuals' levels.
};

Candidate sum_of(page_codec::Predictor::Term first, page_codec::Predictor::Term second = {},
                 page_codec::Predictor::Term third = {}) {
  return {{{first, second, third}}};
}

Candidate mean_of(int one, int other) { return {{{{{one, 1}, {other, 1}, {}}}, 1}}; }

Candidate guessed(page_codec::Hint::Kind kind, int first = 0, int second = 0) {
  return {{}, page_codec::Hint{kind, first, second}};
}

/// The first two are always kept: they are what a tree falls back on.
std::vector<Candidate> own_candidates(const Training& training) {
  const auto own = [&](int back) { return training.layout().number(training.column, back); };
  return {sum_of({}),
          sum_of({own(1), 1}),
          sum_of({own(2), 1}),
          sum_of({own(1), 2}, {own(2), -1}),
          sum_of({own(1), 1}, {own(2), 1}, {own(3), -1}),
          sum_of({own(2), 2}, {own(4), -1}),
          sum_of({own(1), 3}, {own(2), -3}, {own(3), 1}),
          {{{{{own(1), 3}, {own(3), -1}, {}}}, 1}},
          {{{{{own(1), 2}, {own(2), 1}, {own(3), 1}}}, 2}},
          mean_of(own(1), own(2)),
          sum_of({own(2), 3}, {own(4), -3}, {own(6), 1}),

          {{{{{own(2), 3}, {own(6), -1}, {}}}, 1}},
          mean_of(own(2), own(4)),
          guessed(page_codec::Hint::Kind::kMean),
          guessed(page_codec::Hint::Kind::kLastNonZero),
          guessed(page_codec::Hint::Kind::kGeometric),
          guessed(page_codec::Hint::Kind::kGeometricInPairs),
          guessed(page_codec::Hint::Kind::kHighest),
          guessed(page_codec::Hint::Kind::kLowest),
          guessed(page_codec::Hint::Kind::kSuccessor)};
}

void add_relatives(const Training& training, std::vector<Candidate>& candidates) {
  const page_codec::SheetShape layout = training.layout();
  const std::vector<int> others = training.earlier_ones(false);
  for (const int other : others) {
    const int one = layout.number(other);
    candidates.push_back(sum_of({one, 1}));
    for (const int back : {1, 2}) {
      for (const int sign : {1, -1}) {
        candidates.push_back(sum_of({layout.number(training.column, back), 1}, {one, sign},
                                    {layout.number(other, back), -sign}));
      }
    }
    candidates.push_back(guessed(page_codec::Hint::Kind::kScaled, other));
    candidates.push_back(guessed(page_codec::Hint::Kind::kScaledInPairs, other));
    candidates.push_back(guessed(page_codec::Hint::Kind::kTypicalGap, other));
    if (!training.instant()) candidates.push_back(guessed(page_codec::Hint::Kind::kInterpolated, other));
    for (const int third : others) {
      const int two = layout.number(third);
      if (third == other) continue;
      candidates.insert(candidates.end(), {sum_of({one, 1}, {two, -1}), sum_of({one, 2}, {two, -1})});
      if (third > other) continue;
      candidates.insert(candidates.end(), {sum_of({one, 1}, {two, 1}), mean_of(one, two),
                                           guessed(page_codec::Hint::Kind::kProduct, other, third)});
    }
  }
}

void measure(const Training& training, const page_codec::NumberModel& model, Candidate& candidate) {
  const page_codec::SheetShape layout = training.layout();
  std::size_t counted = 0;
  for (SamplePage& page : training.few_pages()) {
    page_codec::Guesser<1> guesser(candidate.hint.value_or(page_codec::Hint()), layout, model.column);
    for (int row = 0; row < page.sheet.rows(); ++row) {
      const auto* numbers = page.sheet.numbers(row);
      const auto* traits = page.sheet.traits(row) + layout.trait(model.column, 0);
      page_codec::Guesser<1>::Numbers predicted{{candidate.predictor(numbers)}};
      page_codec::Guesser<1>::Doubts doubt;
      if (candidate.hint) guesser.next(numbers, row, predicted, doubt);
      const std::int64_t number = numbers[layout.number(model.column)][0];
      if (traits[page_codec::kOutcome][0] == 0 || std::ranges::binary_search(model.favourites, number))
        continue;
      const std::uint64_t miss = bits::magnitude_of(wrapping_subtract(number, predicted[0]));
      if (counted++ % kRowsPerBlock == 0) candidate.misses.push_back(0);
      candidate.misses.back() +=
          page_codec::level_of(miss >> model.grids[traits[page_codec::kGrain][0]].bits());
    }
  }
}

void adopt(const Candidate& candidate, page_codec::NumberModel& model,
           std::vector<std::uint16_t>& least_misses) {
  model.predictors.push_back(candidate.predictor);
  if (candidate.hint) {
    model.predictors.back().terms[0] = {static_cast<int>(model.hints.size()), 1};
    model.hints.push_back(*candidate.hint);
  }
  std::ranges::transform(least_misses, candidate.misses, least_misses.begin(), std::ranges::min);
}

double gain_of(const Candidate& candidate, const std::vector<std::uint16_t>& least_misses) {
  int gain = 0;
  for (std::size_t block = 0; block < least_misses.size(); ++block) {
    gain += std::max(0, least_misses[block] - candidate.misses[block]);
  }
  return gain / static_cast<double>(kRowsPerBlock * least_misses.size() + 1);
}

}  // namespace

void choose_predictors(const Training& training, page_codec::NumberModel& model) {
  std::vector<Candidate> candidates = own_candidates(training);
  add_relatives(training, candidates);
  for (Candidate& candidate : candidates) measure(training, model, candidate);

  model.predictors.clear();
  model.hints.clear();
  std::vector<std::uint16_t> least_misses = candidates[0].misses;
  for (const std::size_t kept : {0, 1}) adopt(candidates[kept], model, least_misses);
  // A hint is worked out for every row, whether it is used there or not.
  const double hint_charge = training.instant() ? 0.6 : 0.05;
  while (model.predictors.size() < page_codec::NumberModel::kMaxPredictors) {
    const auto worth = [&](const Candidate& candidate) {
      if (candidate.hint && model.hints.size() == page_codec::kMaxHints) return 0.0;
      return gain_of(candidate, least_misses) - (candidate.hint ? hint_charge : 0);
    };
    const Candidate& best = *std::ranges::max_element(candidates, {}, worth);
    if (worth(best) < kLeastGainPerRow) break;
    adopt(best, model, least_misses);
  }
}

}  // namespace kestrel::page_training
