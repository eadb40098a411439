#include "format/report_codec/number_column.h"

#include <cmath>
#include <numeric>

namespace kestrel::report_codec {
namespace {

constexpr std::size_t kSampledCells = 64;
constexpr std::size_t kReferencesTried = 8;
constexpr std::size_t kChoicesWeighed = 2;
constexpr std::size_t kFewestForACode = 8;
constexpr double kBitsForAReference = 4;
constexpr double kBitsForACode = 100;

/// How much neighbours differ: a quick stand-in for the bits that a series would take.
std::size_t roughness(const Series& numbers) {
  std::size_t bits = 0;
  std::int64_t before = 0;
  for (const std::int64_t number : numbers)
    bits += bits::width_of(bits::magnitude_of(wrapping_subtract(number, std::exchange(before, number))));
  return bits;
}

}  // namespace

std::array<std::vector<std::uint32_t>, 2> NumberColumn::places_by_set(const RowShape& shape,
                                                                      bool split) const {
  std::array<std::vector<std::uint32_t>, 2> places;
  places[0].resize(records_.size());
  if (!split) {
    std::iota(places[0].begin(), places[0].end(), 0);
    return places;
  }
  places[1].resize(records_.size());
  std::array<std::size_t, 2> counts{};
  for (std::uint32_t place = 0; place < records_.size(); ++place) {
    const std::size_t set = shape.close[records_[place]];
    places[set][counts[set]++] = place;
  }
  for (const std::size_t set : {0, 1}) places[set].resize(counts[set]);
  return places;
}

std::array<NumberColumn::Sample, 2> NumberColumn::take_samples(const RowShape& shape) const {
  std::size_t close = 0;
  for (const std::uint32_t record : records_) close += shape.close[record];
  const auto places = places_by_set(shape, std::min(close, records_.size() - close) >= kFewestForACode);
  std::array<Sample, 2> samples;
  for (const std::size_t set : {0, 1}) {
    const std::size_t all = places[set].size();
    samples[set].places.resize(std::min(all, kSampledCells));
    for (std::size_t at = 0; std::uint32_t & place : samples[set].places)
      place = places[set][all <= kSampledCells ? at++ : ++at * all / kSampledCells - 1];
    if (all > kSampledCells)
      samples[set].share = static_cast<double>(kSampledCells) / static_cast<double>(all);
  }
  return samples;
}

Series NumberColumn::residuals(const RowShape& shape, std::span<NumberColumn* const> earlier,
                               std::span<const std::uint32_t> places, const Series& sent,
                               std::size_t reference, bool& anchored) const {
  Series result(places.size());
  for (std::size_t at = 0; at < places.size(); ++at) result[at] = sent[places[at]];
  if (reference == kNoReference) return result;
  const NumberColumn& source = reference == kOwnLatest ? *this : *earlier[earlier.size() + 1 - reference];
  const Series& bases = reference == kOwnLatest ? sent : *source.sent_;
  std::size_t passed = 0;  // How many of the source's cells are decoded before this one.
  for (std::size_t at = 0; at < places.size(); ++at) {
    const std::uint32_t record = records_[places[at]];
    if (reference == kOwnLatest) {
      passed = places[at];
    } else {
      while (passed < source.records_.size() && source.records_[passed] <= record) ++passed;
    }
    const bool in_chunk = passed != 0 && shape.in_one_chunk(record, source.records_[passed - 1]);
    anchored = anchored || !in_chunk;
    result[at] = wrapping_subtract(result[at], bases[in_chunk ? passed - 1 : 0]);
  }
  return result;
}

NumberColumn::Choice NumberColumn::best_choice(const RowShape& shape, std::span<NumberColumn* const> earlier,
                                               const Sample& sample, const Series& sent) const {
  if (sample.places.empty()) return {};
  std::vector<std::pair<std::size_t, Choice>> trials;
  trials.reserve(kReferencesTried);
  const std::size_t references = plain_ ? 1 : earlier.size() + 2;
  for (std::size_t reference = 0; reference < references && trials.size() < kReferencesTried; ++reference) {
    if (reference > kOwnLatest && earlier[earlier.size() + 1 - reference] == nullptr) continue;
    bool anchored = false;
    Choice choice{reference, residuals(shape, earlier, sample.places, sent, reference, anchored)};
    if (reference != kNoReference) choice.bits = kBitsForAReference + 2 * bits::width_of(reference);
    if (anchored)
      choice.bits +=
          6 + bits::width_of(zigzag(wrapping_subtract(sent[sample.places[0]], choice.residuals[0])));
    // Roughness overrates numbers that fall in a few clusters, which only unreferenced ones are apt to do.
    trials.emplace_back(reference == kNoReference ? 0 : 1 + roughness(choice.residuals), std::move(choice));
  }
  std::ranges::sort(trials, {},
                    [](const auto& trial) { return std::pair(trial.first, trial.second.reference); });
  trials.resize(std::min(trials.size(), 1 + kChoicesWeighed));
  for (auto& [rough, choice] : trials)
    choice.bits += estimate_bits(choice.residuals, sample.share) / sample.share;
  return std::move(
      std::ranges::min_element(trials, {}, [](const auto& trial) { return trial.second.bits; })->second);
}

void NumberColumn::choose(const RowShape& shape, std::span<NumberColumn* const> earlier) {
  const std::array<Sample, 2> samples = take_samples(shape);
  std::array<Choice, 2> best = {Choice{.bits = INFINITY}};
  for (const Series* sent : {&values_, &differences_}) {
    if (sent->empty()) continue;
    std::array choices = {best_choice(shape, earlier, samples[0], *sent),
                          best_choice(shape, earlier, samples[1], *sent)};
    if (choices[0].bits + choices[1].bits >= best[0].bits + best[1].bits) continue;
    best = std::move(choices);
    sent_ = sent;
  }
  const std::size_t larger = std::pair(samples[1].places.size(), -samples[1].share) >
                                     std::pair(samples[0].places.size(), -samples[0].share)
                                 ? 1
                                 : 0;
  references_.fill(best[larger].reference);
  if (samples[1].places.empty()) return;

  // A second code must save more than it costs, and more than chance would in samples of this size.
  const Sample& smaller = samples[1 - larger];
  bool anchored = false;
  Series together = residuals(shape, earlier, smaller.places, *sent_, references_[larger], anchored);
  together.insert(together.end(), best[larger].residuals.begin(), best[larger].residuals.end());
  const double saving =
      estimate_bits(together, 0) - estimate_bits(best[0].residuals, 0) - estimate_bits(best[1].residuals, 0);
  split_ = saving > 2 * std::sqrt(together.size()) + kBitsForACode * smaller.share;
  if (split_) references_[1 - larger] = best[1 - larger].reference;
}

void NumberColumn::write(const RowShape& shape, std::span<NumberColumn* const> earlier, bool any_split,
                         bits::BitWriter& code, CodedColumn& cells) const {
  if (!plain_) code.bits(sent_ == &differences_ ? 1 : 0, 1);
  if (any_split) code.bits(split_ ? 1 : 0, 1);
  const auto places = places_by_set(shape, split_);
  std::array<Series, 2> numbers;
  std::array<std::optional<NumberEncoder>, 2> encoders;
  for (std::size_t set = 0; set < (split_ ? 2U : 1U); ++set) {
    const std::size_t reference = references_[set];
    bool anchored = false;
    numbers[set] = residuals(shape, earlier, places[set], *sent_, reference, anchored);
    if (!plain_) code.golomb(reference);
    if (reference != kNoReference) code.bits(anchored ? 1 : 0, 1);
    if (anchored)
      write_wide(
          code,
          zigzag((reference == kOwnLatest ? this : earlier[earlier.size() + 1 - reference])->sent_->front()));
    encoders[set].emplace(numbers[set]).write_short_code(code);
  }
  cells.reserve(records_.size());
  const auto add_cell = [&](std::uint64_t word, unsigned length) { cells.add_cell(word, length); };
  std::array<std::size_t, 2> next{};
  for (const std::uint32_t record : records_) {
    const std::size_t set = split_ ? shape.close[record] : 0;
    if (!encoders[set]->put(cells.out(), numbers[set][next[set]++], add_cell)) cells.end_cell();
  }
}

}  // namespace kestrel::report_codec
