#include "format/repair/bulk_decoder.h"

#include <cmath>

#include "format/wire/galois.h"

namespace kestrel::repair {
namespace {

using State = RowLog::State;

/// A row that has left the window is still solved if the later ones in its equations are. That has this many
/// more rows to happen in, and half of the window.
constexpr std::uint64_t kLeastGraceRows = 256;
/// A hole that is past mending has this part of a window in which to be sent again.
constexpr std::uint32_t kDoubtDivisor = 4;
/// A row counts as lost once about this many of its class have followed it, until it is solved for after all.
constexpr std::uint32_t kRowsForRepair = 200;
/// A long sum has several times the rows of a short one, and they are colder. So this few losses in each
/// class are left to the short sums, for as long as those reach them.
constexpr std::size_t kFewLosses = 4;
/// A few rows that the cache has let go are solved for again. A sum with more would cost more than it gave.
constexpr std::size_t kMostGoneRows = 4;
constexpr std::size_t kUsualTerms = 320;
/// The rows of a slow stream's extra sums only make mending quicker, so they get this part of a window's
/// room.
constexpr std::size_t kExtraRowsDivisor = 4;
/// A sum may be overtaken by so many rows.
constexpr std::uint64_t kOvertakingRows = 32;
/// Fewer long sums than this would seldom mend anything.
constexpr std::size_t kLeastLongSums = 16;

/// One row is probed for each so many that air, and so many probes are remembered.
constexpr std::uint64_t kRowsForEachProbe = 64;
constexpr double kProbesRemembered = 200;
/// A long sum has some hundreds of rows, so with this share of them gone most sums are spoilt.
constexpr double kMostGoneShare = 0.01;

std::uint64_t before(std::uint64_t row, std::uint64_t count) { return row - std::min(row, count); }

}  // namespace

void BulkDecoder::count_losses(const wire::BulkWindow& window, std::uint64_t end) {
  // What a fade took is counted at its end, so that it is not taken for loss that came later. The rows just
  // after a long one, or after power-on, are not counted, since no sum that starts before them is of use.
  const bool is_first = window_.reach == 0;
  const std::uint64_t skipped = before(window.next_row, rows_.end());
  const std::uint32_t mending =
      std::min(window.reach, std::max(window.rows / 6, kRowsForRepair * window.classes()));
  if (!is_first) rows_.count_to(skipped > 0 ? end : before(window.next_row, mending));
  if (is_first || skipped * 2 > std::size_t{window.sums} * window.classes()) rows_.count_from(end + mending);
  // A fade may be the uplink's, and be sent again. Lasting loss is not.
  if (skipped > 0 && !is_overwhelmed()) patient_until_ = window.next_row + window.reach / kDoubtDivisor;
  // A fade that is past mending says nothing of the weather after it.
  if (skipped > std::size_t{window.sums} * window.classes()) passed_ += skipped;
}

void BulkDecoder::follow(const wire::BulkWindow& window, std::uint64_t end, const DecoderRoom& room) {
  if (end < rows_.end()) return;
  count_losses(window, end);
  running_.allow_waiting(room.waiting_rows);
  const bool reshaped = window.reach != window_.reach || window.spacing != window_.spacing;
  // The rows of the last manifest may still be on their way.
  const std::uint64_t on_their_way =
      std::max(end - window.next_row, window_.reach == 0 ? 0 : rows_.end() - window_.next_row);
  window_ = window;
  const std::uint64_t passed =
      std::max(before(window.next_row, on_their_way), std::min(window.next_row, arrived_));
  const std::uint64_t start = before(passed, window.rows);
  const std::uint64_t first = before(start, window.rows / 2 + kLeastGraceRows);
  const std::uint64_t from = std::max(rows_.end(), start);
  const bool is_cached = choose_pins(passed, end, room);
  // With room to spare, pins serve late sums for as long as a cache could.
  rows_.advance(first, before(end, first) * rows_.row_bytes() < room.window ? first : start, end);
  first_missing_ = std::max(first_missing_, start);
  give_up_before(first);
  judge_losses(passed);

  // Only a late packet could still bring one that ends before the last run.
  const std::uint64_t late = before(passed, std::max(end - window.next_row, kLeastGraceRows));
  running_.drop_if([&](const Sum& sum) {
    const bool is_void = reshaped && sum.end() > window.next_row &&
                         (sum.end() % window.spacing != 0 || sum != Sum(window, sum.end(), 1));
    return sum.end() < late || !is_usable(sum) || is_void;
  });
  for (std::uint64_t row = window.next_row | (kRowsForEachProbe - 1); of_pages_ && row < end;
       row += kRowsForEachProbe)
    probe(before(passed, scramble(row, 0) % (window.rows + 1)));
  if (window.reach * rows_.row_bytes() <= room.window || unrun_end_ == end + short_rows()) return;
  start_running(from, !is_cached && room.running_long >= kLeastLongSums * running_.bytes_for_each(), room);
}

bool BulkDecoder::choose_pins(std::uint64_t passed, std::uint64_t end, const DecoderRoom& room) {
  const bool is_cached =
      of_pages_ && gone_share_ <= kMostGoneShare && window_.reach * rows_.row_bytes() <= room.in_cache;
  if (is_cached && rows_.is_in_cache() && short_rows() * rows_.row_bytes() <= room.short_reach)
    unrun_end_ = end + short_rows();
  pins_window_ = window_bytes() <= room.window;
  pins_short_rows_ = passed < unrun_end_;
  const std::uint64_t for_extra_sums =
      std::min<std::uint64_t>(Sum::kExtraReach, room.window / kExtraRowsDivisor / rows_.row_bytes());
  rows_.pin_newest(pins_window_       ? UINT64_MAX
                   : pins_short_rows_ ? short_rows() + kOvertakingRows
                   : of_pages_        ? 0
                                      : for_extra_sums);
  return is_cached;
}

std::size_t BulkDecoder::usual_pinned_bytes() const {
  if (pins_window_) return window_bytes() * 3 / 2;
  // Short sums mend nothing in such loss, and what it spoils would fill their room.
  return pins_short_rows_ && !is_overwhelmed() ? (short_rows() + kOvertakingRows) * rows_.row_bytes() : 0;
}

bool BulkDecoder::is_overwhelmed() const {
  return (lately_aired_ - lately_came_) * window_.reach > lately_aired_ * window_.sums * window_.classes();
}

void BulkDecoder::judge_losses(std::uint64_t passed) {
  // It remembers a window and a half. One that it has room to pin is little work, however much is missing.
  const std::size_t mendable = std::size_t{window_.sums} * window_.classes() * 3 / 2;
  const auto is_past_mending = [&](std::uint64_t end) {
    return !pins_window_ && rows_.missing() > mendable && rows_.missing(given_up_, end) > mendable;
  };
  // The rows may yet be sent again, and what it was solving for before them must not be lost meanwhile.
  if (!is_past_mending(doubted_)) doubted_ = is_past_mending(passed) ? passed : 0;
  if (doubted_ > 0 && passed >= patient_until_) give_up_before(doubted_);
  const auto aired = static_cast<double>(before(passed, std::exchange(passed_, std::max(passed_, passed))));
  const double kept = std::exp(-aired / (window_.reach * 1.5 + kLeastGraceRows));
  lately_aired_ = (lately_aired_ + aired) * kept;
  lately_came_ *= kept;
}

void BulkDecoder::give_up_before(std::uint64_t row) {
  given_up_ = std::max(given_up_, row);
  first_missing_ = std::max(first_missing_, row);
  for (auto& [name, system] : systems_) system.forget_before(row);
  std::erase_if(systems_, [](const auto& system) { return system.second.equations() == 0; });
}

void BulkDecoder::probe(std::uint64_t row) {
  if (row < given_up_ || rows_.state(row) == State::kMissing) return;
  const bool is_gone = rows_.state(row) == State::kGone;
  gone_share_ += ((is_gone ? 1 : 0) - gone_share_) / kProbesRemembered;
}

void BulkDecoder::start_running(std::uint64_t from, bool runs_long, const DecoderRoom& room) {
  // If they do not all fit, those that do are spread evenly.
  const std::size_t all_long = window_.reach / window_.spacing * running_.bytes_for_each() *
                               (Sum::kSumsForEachShort - 1) / Sum::kSumsForEachShort;
  const auto has_room = [&](const Sum& sum) {
    return running_.memory_bytes() < room.running &&
           (sum.is_short() || (runs_long && scramble(sum.end(), 0) % (all_long + 1) < room.running_long));
  };
  const std::uint32_t reach = runs_long ? window_.reach : short_rows();
  for (std::uint64_t end = (from / window_.spacing + 1) * window_.spacing; end < rows_.end() + reach;
       end += window_.spacing) {
    const Sum sum(window_, end, 1);
    if (sum.first() >= from && sum.first() < rows_.end() && has_room(sum)) running_.open(sum);
  }
}

void BulkDecoder::keep(std::uint64_t row, ByteView bytes, const FrameSink& sink) {
  const ByteView whole = rows_.add(row, bytes);
  running_.add(row, whole);
  // It may have been late, or be in systems from before and after a change of classes.
  const auto involves = [&](const auto& system) { return system.second.involves(row); };
  const Bytes copy = std::ranges::any_of(systems_, involves) ? Bytes(whole.begin(), whole.end()) : Bytes();
  rows_.give_frames(row, sink);
  for (auto& system : systems_) {
    if (!copy.empty() && involves(system))
      solve(system.second, std::array{LinearSystem::Term{{row}, 1}}, copy, sink);
  }
}

void BulkDecoder::take_row(std::uint64_t row, ByteView bytes, const FrameSink& sink) {
  if (bytes.size() > rows_.row_bytes() || row >= rows_.end() || rows_.state(row) != State::kMissing) return;
  arrived_ = std::max(arrived_, row);
  ++lately_came_;
  keep(row, bytes, sink);
}

void BulkDecoder::solve(LinearSystem& system, std::span<const LinearSystem::Term> terms, Bytes sum,
                        const FrameSink& sink) {
  for (auto& [unknown, bytes] : system.add(terms, std::move(sum))) {
    if (rows_.state(unknown.row) != State::kMissing) continue;
    if (const wire::Checksum solved = read_check(bytes); write_check(unknown.row, bytes) != solved) {
      // One end has a fault. The row stays missing, and later sums may still give it.
      ++rows_refused_;
      continue;
    }
    ++rows_recovered_;
    keep(unknown.row, ByteView(bytes).first(rows_.row_bytes()), sink);
  }
}

bool BulkDecoder::can_wait(const Sum& sum) const {
  if (sum.is_short() && pins_short_rows_) return false;
  if (short_of_time_ && of_pages_ && !pins_window_) return true;
  // In a slow stream the work is little and the wait would be long.
  return !pins_window_ && window_.class_bits > 0 && (pins_short_rows_ || running_.memory_bytes() > 0) &&
         before(arrived_, first_missing_) < Sum::short_reach(window_) << window_.class_bits &&
         rows_.missing(first_missing_, arrived_ + 1) <= kFewLosses << window_.class_bits;
}

bool BulkDecoder::is_usable(const Sum& sum) const {
  // A short one takes few of the rows that were given up, if any.
  return sum.first() >= (sum.is_short() ? rows_.first() : given_up_);
}

bool BulkDecoder::wants(const Sum& sum) {
  first_missing_ = rows_.first_missing(first_missing_);
  if (!sum.is_short() && sum.first() < doubted_) return false;
  return is_usable(sum) && sum.end() <= rows_.end() && rows_.lacks_term_of(sum, first_missing_);
}

bool BulkDecoder::passes_over(const Sum& sum) {
  if (wants(sum) && (running_.has(sum) || !can_wait(sum))) return false;
  running_.drop(sum);
  return true;
}

void BulkDecoder::take_sum(const Sum& sum, ByteView bytes, wire::Checksum checks, const FrameSink& sink) {
  if (bytes.size() != rows_.row_bytes() || passes_over(sum)) return;
  const std::optional<Bytes> running = running_.take(sum);
  Bytes rest;
  rest.reserve(bytes.size() + kCheckBytes);
  Writer(rest).raw(bytes);
  Writer(rest).fixed(checks);
  if (running) wire::add_multiple(1, *running, rest);
  std::vector<LinearSystem::Term> known;
  known.reserve(kUsualTerms);
  // A running sum has all that came before the first missing row.
  sum.each_term(running ? rows_.first_missing(sum.first()) : 0, [&](std::uint64_t row, std::uint8_t factor) {
    rows_.expect_use_of(row);
    known.push_back({{row}, factor});
  });
  std::vector<LinearSystem::Term> unknown;
  std::size_t gone = 0;
  std::erase_if(known, [&](const LinearSystem::Term& term) {
    const State state = rows_.state(term.first.row);
    if (running ? state == State::kMissing : state != State::kThere) unknown.push_back(term);
    gone += !running && state == State::kGone ? 1 : 0;
    return running || state != State::kThere;
  });
  if (gone > kMostGoneRows) return;
  rows_.add_up(known, rest);
  solve(systems_[{sum.class_bits(), sum.row_class()}], unknown, std::move(rest), sink);
}

void BulkDecoder::add_to(wire::ReceiverCounters& counters) const {
  counters.bulk_bytes += rows_.bytes_counted();
  counters.bulk_bytes_lost += rows_.bytes_lost();
  counters.rows_recovered += rows_recovered_;
  counters.rows_refused += rows_refused_;
}

std::size_t BulkDecoder::equation_bytes() const {
  std::size_t bytes = 0;
  for (const auto& [name, system] : systems_) bytes += system.memory_bytes();
  return bytes;
}

std::size_t BulkDecoder::solving_bytes() const { return rows_.pinned_bytes() + equation_bytes(); }

std::size_t BulkDecoder::memory_bytes() const {
  return rows_.memory_bytes() + equation_bytes() + running_.memory_bytes();
}

void BulkDecoder::give_up_beyond(std::size_t bytes) {
  if (solving_bytes() > bytes) drop_given_up();
  for (std::uint64_t kept = before(arrived_, given_up_); kept > 0 && solving_bytes() > bytes;) {
    kept = kept * 3 / 4;
    give_up_before(arrived_ - kept);
    drop_given_up();
  }
}

void BulkDecoder::stop_running_beyond(std::size_t bytes) {
  if (running_bytes() > bytes) running_.free_waiting_rows();
  std::size_t left = running_bytes();
  for (const bool short_too : {false, true}) {
    running_.drop_if([&](const Sum& sum) {
      if (left <= bytes || (sum.is_short() && !short_too)) return false;
      left -= running_.bytes_for_each();
      return true;
    });
  }
}

void BulkDecoder::forget_the_past() {
  stop_running_beyond(0);
  give_up_before(arrived_);
  // Sums can go on coming where no row does, and their equations then lie beyond the last row that has.
  if (equation_bytes() > wire::kLargeFrameBytes) systems_.clear();
  rows_.advance(given_up_, given_up_, rows_.end());
  rows_.forget_the_past();
}

}  // namespace kestrel::repair
