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
/// A lesson is followed this often, and up to as often again, so that columns do not all renew theirs at
/// once.
constexpr unsigned kLeastUsesOfLesson = 24;

/// How much neighbours differ: a quick stand-in for the bits that a series would take.
std::size_t roughness(const Series& numbers) {
  std::size_t bits = 0;
  std::int64_t before = 0;
  for (const std::int64_t number : numbers)
    bits += bits::width_of(bits::magnitude_of(wrapping_subtract(number, std::exchange(before, number))));
  return bits;
}

}  // namespace

NumberColumn::NumberColumn(const RowShape& shape, ColumnName name, Cells cells, bool plain, Earlier earlier,
                           ColumnLesson* lesson)
    : shape_(shape), name_(name), cells_(cells), plain_(plain), lesson_(lesson) {
  if (lesson != nullptr && follow(*lesson, earlier)) {
    --lesson->uses_left;
    return;
  }
  choose(earlier);
  if (lesson != nullptr) *lesson = as_lesson(earlier);
}

bool NumberColumn::follow(const ColumnLesson& lesson, Earlier earlier) {
  const std::size_t count = cells_.records.size();
  if (lesson.uses_left == 0 || count > 2 * lesson.cells + kFewestForACode) return false;
  if (lesson.split && close_cells() % count == 0) return false;
  for (const std::size_t set : {0, 1}) {
    const std::optional<ColumnName> wanted = lesson.references[set];
    references_[set] = wanted ? kOwnLatest : kNoReference;
    if (!wanted || wanted == name_) continue;
    const auto source = std::ranges::find_if(
        earlier, [&](const NumberColumn* column) { return column != nullptr && column->name_ == wanted; });
    if (source == earlier.end()) return false;
    references_[set] += static_cast<std::size_t>(earlier.end() - source);
  }
  sends_differences_ = lesson.sends_differences;
  split_ = lesson.split;
  return true;
}

ColumnLesson NumberColumn::as_lesson(Earlier earlier) const {
  ColumnLesson lesson{cells_.records.size(), kLeastUsesOfLesson + name_ / 2 * 5 % kLeastUsesOfLesson,
                      sends_differences_, split_};
  for (const std::size_t set : {0, 1}) {
    if (references_[set] != kNoReference) lesson.references[set] = source_of(references_[set], earlier).name_;
  }
  return lesson;
}

std::size_t NumberColumn::close_cells() const {
  std::size_t close = 0;
  for (const std::uint32_t record : cells_.records) close += shape_.close[record];
  return close;
}

std::array<std::vector<std::uint32_t>, 2> NumberColumn::places_by_set(bool split) const {
  const std::size_t count = cells_.records.size();
  std::array<std::vector<std::uint32_t>, 2> places;
  places[0].resize(count);
  if (!split) {
    std::iota(places[0].begin(), places[0].end(), 0);
    return places;
  }
  places[1].resize(count);
  std::size_t close = 0;
  for (std::uint32_t place = 0; place < count; ++place) {
    places[0][place - close] = places[1][close] = place;
    close += shape_.close[cells_.records[place]];
  }
  places[0].resize(count - close);
  places[1].resize(close);
  return places;
}

std::array<NumberColumn::Sample, 2> NumberColumn::take_samples() const {
  const std::size_t close = close_cells();
  const auto places = places_by_set(std::min(close, cells_.records.size() - close) >= kFewestForACode);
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

std::vector<std::uint32_t> NumberColumn::cells_before(std::span<const std::uint32_t> places,
                                                      const NumberColumn& source) const {
  constexpr std::size_t kRecordsWorthASearch = 16;
  const std::span<const std::uint32_t> theirs = source.cells_.records;
  std::vector<std::uint32_t> counts(places.size());
  if (places.size() * kRecordsWorthASearch < shape_.close.size()) {
    for (std::size_t at = 0; at < places.size(); ++at) {
      const std::uint32_t record = cells_.records[places[at]];
      counts[at] = record < theirs.front() ? 0 : bits::last_not_above(theirs, record) + 1;
    }
    return counts;
  }
  std::vector<std::uint32_t> by_record(shape_.close.size());
  for (const std::uint32_t record : theirs) by_record[record] = 1;
  std::partial_sum(by_record.begin(), by_record.end(), by_record.begin());
  for (std::size_t at = 0; at < places.size(); ++at) counts[at] = by_record[cells_.records[places[at]]];
  return counts;
}

Series NumberColumn::residuals(Earlier earlier, std::span<const std::uint32_t> places, Numbers sent,
                               std::size_t reference, bool& anchored) const {
  Series result(places.size());
  if (reference == kNoReference) {
    for (std::size_t at = 0; at < places.size(); ++at) result[at] = sent[places[at]];
    return result;
  }
  const NumberColumn& source = source_of(reference, earlier);
  const Numbers bases = reference == kOwnLatest ? sent : source.sent();
  std::vector<std::uint32_t> counts;
  if (reference != kOwnLatest) counts = cells_before(places, source);
  const std::span<const std::uint32_t> passed = reference == kOwnLatest ? places : counts;
  std::uint32_t all_in_chunk = 1;
  for (std::size_t at = 0; at < places.size(); ++at) {
    const auto has_passed = static_cast<std::uint32_t>(passed[at] != 0);
    const std::uint32_t latest = passed[at] - has_passed;
    const std::uint32_t in_chunk =
        has_passed & static_cast<std::uint32_t>(
                         shape_.in_one_chunk(cells_.records[places[at]], source.cells_.records[latest]));
    all_in_chunk &= in_chunk;
    result[at] = wrapping_subtract(sent[places[at]], bases[latest & (0 - in_chunk)]);
  }
  anchored = anchored || all_in_chunk == 0;
  return result;
}

NumberColumn::Choice NumberColumn::best_choice(Earlier earlier, const Sample& sample, Numbers sent) const {
  if (sample.places.empty()) return {};
  std::vector<std::pair<std::size_t, Choice>> trials;
  trials.reserve(kReferencesTried);
  const std::size_t references = plain_ ? 1 : earlier.size() + 2;
  for (std::size_t reference = 0; reference < references && trials.size() < kReferencesTried; ++reference) {
    if (reference > kOwnLatest && earlier[earlier.size() + 1 - reference] == nullptr) continue;
    bool anchored = false;
    Choice choice{reference, residuals(earlier, sample.places, sent, reference, anchored)};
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

void NumberColumn::choose(Earlier earlier) {
  const std::array<Sample, 2> samples = take_samples();
  std::array<Choice, 2> best = {Choice{.bits = INFINITY}};
  for (const bool differences : {false, true}) {
    const Numbers numbers = differences ? cells_.differences : cells_.values;
    if (numbers.empty()) continue;
    std::array choices = {best_choice(earlier, samples[0], numbers),
                          best_choice(earlier, samples[1], numbers)};
    if (choices[0].bits + choices[1].bits >= best[0].bits + best[1].bits) continue;
    best = std::move(choices);
    sends_differences_ = differences;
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
  Series together = residuals(earlier, smaller.places, sent(), references_[larger], anchored);
  together.insert(together.end(), best[larger].residuals.begin(), best[larger].residuals.end());
  const double saving =
      estimate_bits(together, 0) - estimate_bits(best[0].residuals, 0) - estimate_bits(best[1].residuals, 0);
  split_ = saving > 2 * std::sqrt(together.size()) + kBitsForACode * smaller.share;
  if (split_) references_[1 - larger] = best[1 - larger].reference;
}

void NumberColumn::write(Earlier earlier, bool any_split, bits::BitWriter& code,
                         const CodedCells& cells) const {
  if (!plain_) code.bits(sends_differences_ ? 1 : 0, 1);
  if (any_split) code.bits(split_ ? 1 : 0, 1);
  const auto places = places_by_set(split_);
  // The long cells of both sets must be written in one order.
  std::map<std::uint32_t, bits::BitWriter> long_cells;
  for (std::size_t set = 0; set < (split_ ? 2U : 1U); ++set) {
    const std::size_t reference = references_[set];
    bool anchored = false;
    const Series numbers = residuals(earlier, places[set], sent(), reference, anchored);
    if (!plain_) code.golomb(reference);
    if (reference != kNoReference) code.bits(anchored ? 1 : 0, 1);
    if (anchored) write_wide(code, zigzag(source_of(reference, earlier).sent().front()));
    const NumberEncoder encoder(numbers, lesson_ != nullptr ? &lesson_->codes[set] : nullptr);
    encoder.write_short_code(code);
    const std::uint32_t* const place = places[set].data();
    encoder.put_all([cells, place](std::size_t at, std::uint64_t word,
                                   unsigned length) { cells.set(place[at], word, length); },
                    [&](std::size_t at) -> bits::BitWriter& { return long_cells[place[at]]; });
  }
  for (const auto& [place, coded] : long_cells) {
    cells.long_cells.out().append(coded);
    cells.long_cells.end_cell();
    cells.set_long(place);
  }
}

}  // namespace kestrel::report_codec
