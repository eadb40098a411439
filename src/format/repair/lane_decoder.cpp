#include "format/repair/lane_decoder.h"

#include "format/wire/galois.h"

namespace kestrel::repair {
namespace {

using State = LaneRows::State;

/// A row that has left the window is still solved if the later ones in its equations are. That has this many
/// more rows to happen in, and half of the window.
constexpr std::uint64_t kLeastGraceRows = 256;
/// Writing rows again from the cache costs many times what a running sum does. So this few losses in a class
/// are left to the running sums, while they are new.
constexpr std::size_t kFewLosses = 2;
/// A few pages that the cache has let go are solved for again. More are the start of a run, which would grow
/// faster than sums come, and spoil the equations that they entered.
constexpr std::size_t most_gone(std::size_t sums) { return std::max<std::size_t>(sums / 8, 6); }
/// A row counts as lost once about this many of its class have followed it, until it is solved for after all.
constexpr std::uint32_t kRowsForRepair = 200;

std::uint64_t before(std::uint64_t row, std::uint64_t count) { return row - std::min(row, count); }

}  // namespace

void LaneDecoder::follow(const wire::ManifestFrame::Window& window, std::uint64_t end, Instant now) {
  if (end < rows_.end()) return;
  const bool is_first = std::exchange(window_, window).rows == 0;
  probed_ = false;
  // What a fade took is counted at its end, so that it is not taken for loss that came later. The rows just
  // after a long one, or after power-on, are not counted, since no sum that starts before them is of use.
  const std::uint64_t skipped = before(window.next_row, rows_.end());
  const std::uint32_t mending =
      std::min(window.rows, std::max(window.rows / 6, kRowsForRepair * window.classes));
  if (!is_first) rows_.count_to(skipped > 0 ? end : before(window.next_row, mending));
  if (is_first || skipped * 2 > std::size_t{window.sums} * window.classes) rows_.count_from(end + mending);
  // The last run may still be on its way.
  const std::uint64_t start =
      before(std::max(before(window.next_row, end - window.next_row), std::min(window.next_row, arrived_)),
             window.rows);
  const std::uint64_t first = before(start, window.rows / 2 + kLeastGraceRows);
  forget_before(first);
  running_.forget_before(start);
  rows_.advance(first, start, end, now);
  first_missing_ = std::max(first_missing_, start);
  while (first_missing_ < end && rows_.state(first_missing_) != State::kMissing) ++first_missing_;
}

void LaneDecoder::expect(const RowSum& sum, std::uint16_t successor, const RecallPage& recall) {
  running_.close(sum);
  if (successor == 0) return;
  const std::uint64_t end = sum.window.end / rows_.row_bytes();
  // One row of each run shows whether those of a short sum can be had again.
  const std::uint64_t first = std::max(sum.window.first_row, before(end, window_.rows / 4));
  if (rows_.state(first) == State::kThere && !std::exchange(probed_, true) &&
      rows_.read(first, recall).empty())
    running_until_ = end + window_.rows;
  // Half of them are enough for the usual loss.
  const bool its_turn = !passed_over_.flip(sum.row_class)[sum.row_class];
  if (end < running_until_ || (rows_.lending() && sum.window.classes > 1 && its_turn))
    running_.open(lane_sum(sum.packet + successor, sum.window.classes, end, end, rows_.row_bytes()));
}

void LaneDecoder::forget_before(std::uint64_t row) {
  for (auto& [name, system] : systems_) system.forget_before(row);
  std::erase_if(systems_, [](const auto& system) { return system.second.equations() == 0; });
}

void LaneDecoder::keep(std::uint64_t row, Bytes bytes, const FrameSink& sink) {
  if (rows_.state(row) == State::kMissing) running_.add(row, bytes);
  // It may have been late, or be in systems from before and after a change of classes.
  const auto involves = [&](const auto& system) { return system.second.involves(row); };
  const Bytes copy = std::ranges::any_of(systems_, involves) ? bytes : Bytes();
  rows_.add(row, std::move(bytes), sink);
  for (auto& system : systems_) {
    if (!copy.empty() && involves(system))
      solve(system.second, std::array{LinearSystem::Term{{row, copy.size()}, 1}}, copy, sink);
  }
}

void LaneDecoder::take_row(std::uint64_t row, ByteView bytes, const FrameSink& sink) {
  arrived_ = std::max(arrived_, row);
  if (bytes.size() > rows_.row_bytes() || rows_.state(row) != State::kMissing) return;
  Bytes whole(bytes.begin(), bytes.end());
  whole.resize(rows_.row_bytes(), wire::kPadding);
  keep(row, std::move(whole), sink);
}

void LaneDecoder::solve(LinearSystem& system, std::span<const LinearSystem::Term> terms, Bytes sum,
                        const FrameSink& sink) {
  for (auto& [unknown, bytes] : system.add(terms, std::move(sum))) {
    if (rows_.state(unknown.row) == State::kThere) continue;
    if (rows_.state(unknown.row) == State::kMissing) ++rows_recovered_;
    keep(unknown.row, std::move(bytes), sink);
  }
}

bool LaneDecoder::is_worth_using(const RowSum& sum, bool running) const {
  const std::uint64_t end = sum.window.end / rows_.row_bytes();
  const std::uint64_t from = std::max(sum.window.first_row, first_missing_);
  std::size_t missing = 0;
  std::uint64_t oldest = end;
  for (std::uint64_t row = first_of_class(from, sum.row_class, sum.window.classes);
       row < end && missing <= window_.sums; row += sum.window.classes) {
    if (rows_.state(row) == State::kMissing && missing++ == 0) oldest = row;
  }
  // With one class the lane is slow, so that the work is little and the wait would be long.
  const bool can_wait = !running && rows_.lending() && sum.window.classes > 1 && missing <= kFewLosses &&
                        end - oldest < std::uint64_t{kRowsForRepair} / 2 * sum.window.classes;
  return missing > 0 && missing <= window_.sums && !can_wait;
}

void LaneDecoder::take_sum(const RowSum& sum, ByteView bytes, const FrameSink& sink) {
  std::optional<Bytes> running = running_.take(sum);
  // Of the rows before the first, it is not known which have been added.
  if (sum.window.first_row < rows_.first()) running.reset();
  if (bytes.size() != rows_.row_bytes() || !is_worth_using(sum, running.has_value())) return;
  Bytes rest(bytes.begin(), bytes.end());
  if (running) wire::add_multiple(1, *running, rest);
  std::vector<LinearSystem::Term> terms;
  std::size_t gone = 0;
  for (std::uint64_t row = first_of_class(sum.window.first_row, sum.row_class, sum.window.classes);
       row * bytes.size() < sum.window.end; row += sum.window.classes) {
    if (running && rows_.state(row) != State::kMissing) continue;
    const ByteView known = rows_.state(row) == State::kThere ? rows_.read(row, sink.recall) : ByteView();
    wire::add_multiple(coefficient(sum.packet, row), known, rest);
    if (known.empty()) terms.push_back({{row, bytes.size()}, coefficient(sum.packet, row)});
    if (rows_.state(row) != State::kUnwanted) continue;
    running_until_ = rows_.end() + window_.rows;
    if (++gone > most_gone(window_.sums)) return;
  }
  solve(systems_[{sum.window.classes, sum.row_class}], terms, std::move(rest), sink);
}

std::size_t LaneDecoder::equation_bytes() const {
  std::size_t bytes = 0;
  for (const auto& [name, system] : systems_) bytes += system.memory_bytes();
  return bytes;
}

void LaneDecoder::add_to(wire::ReceiverCounters& counters) const {
  counters.bulk_bytes += rows_.bytes_counted();
  counters.bulk_bytes_lost += rows_.bytes_lost();
  counters.rows_recovered += rows_recovered_;
}

bool LaneDecoder::is_overwhelmed() const {
  return rows_.missing(before(arrived_, window_.rows), arrived_) >
         std::size_t{window_.sums} * window_.classes;
}

void LaneDecoder::shed(std::size_t bytes) {
  // Running sums mend the most for their memory.
  if (running_.memory_bytes() > bytes) running_.forget_before(UINT64_MAX);
  bytes -= running_.memory_bytes();
  for (std::uint64_t kept = window_.rows; equation_bytes() > bytes / 4 * 3; kept = kept * 3 / 4)
    forget_before(before(rows_.end(), kept));
  rows_.shed(bytes - equation_bytes());
}

}  // namespace kestrel::repair
