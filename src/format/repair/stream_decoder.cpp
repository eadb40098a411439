#include "format/repair/stream_decoder.h"

#include "format/wire/galois.h"

namespace kestrel::repair {

void StreamDecoder::write(Position at, ByteView bytes) {
  const Position end = at + std::ssize(bytes);
  const Position from = first_missing(std::max(at, discarded_));
  if (from >= end) return;
  buffer_.write(from, bytes.subspan(from - at));
  present_.add(Stretch(from, end));
}

void StreamDecoder::copy_before(Position end, const StreamDecoder& other) {
  constexpr Position kBytesAtOnce = 64 * 1024;
  Bytes scratch;
  for (const Stretch& stretch : other.present_) {
    const Position to = std::min(stretch.upper(), end);
    for (Position at = stretch.lower(); at < to; at += kBytesAtOnce)
      write(at, other.buffer_.read(at, static_cast<std::size_t>(std::min(kBytesAtOnce, to - at)), scratch));
  }
}

Position StreamDecoder::first_missing(Position from) const {
  // Every packet asks, and seldom is there a hole.
  if (!present_.empty() && from >= present_.rbegin()->lower())
    return std::max(from, present_.rbegin()->upper());
  const auto found = present_.find(from);
  return found == present_.end() ? from : found->upper();
}

void StreamDecoder::discard_before(Position position) {
  if (position <= discarded_) return;
  present_.erase(Stretch(std::exchange(discarded_, position), position));
  buffer_.discard_before(position);
}

void StreamDecoder::forget(Position from, Position to) {
  present_.erase(Stretch(from, to));
  const auto later = present_.lower_bound(Stretch(from, to));
  buffer_.discard_between(later == present_.begin() ? discarded_ : std::prev(later)->upper(),
                          later == present_.end() ? to : later->lower());
}

bool StreamDecoder::needs(const wire::RepairWindow& window) const {
  const Position start = buffer_.row_start(window.first_row);
  const Position end = buffer_.position_of(window.end);
  // A late frame's window, or a new sender's, may start among rows that are gone. They are solved for too.
  const Position kept = std::max(start, discarded_);
  return kept - start <= (end - start) / 2 && first_missing(kept) < end;
}

std::size_t StreamDecoder::missing_prefix(std::uint64_t row, std::size_t bytes) const {
  const Position start = buffer_.row_start(row);
  const auto last = present_.find(start + static_cast<Position>(bytes) - 1);
  return last == present_.end() ? bytes
                                : static_cast<std::size_t>(std::max<Position>(last->lower() - start, 0));
}

void StreamDecoder::solve(LinearSystem& system, std::span<const LinearSystem::Term> terms, Bytes sum) {
  for (const auto& [unknown, row] : system.add(terms, std::move(sum))) {
    const Position start = buffer_.row_start(unknown.row);
    if (unknown.bytes < buffer_.row_bytes() || start < discarded_) {
      write(start, ByteView(row).first(unknown.bytes));
    } else {
      buffer_.write_row(unknown.row, row);
      present_.add(Stretch(start, start + std::ssize(row)));
    }
  }
}

void StreamDecoder::substitute(LinearSystem& system) {
  Bytes unused;
  for (const Unknown unknown : std::vector(system.unknowns())) {
    if (missing_prefix(unknown.row, unknown.bytes) != 0) continue;
    Bytes value(buffer_.row_bytes());
    wire::add_multiple(1, buffer_.read(buffer_.row_start(unknown.row), unknown.bytes, unused), value);
    solve(system, std::array{LinearSystem::Term{unknown, 1}}, std::move(value));
  }
}

std::vector<LinearSystem::Term> StreamDecoder::unknown_terms(const RowSum& sum) const {
  const std::size_t row_bytes = buffer_.row_bytes();
  std::vector<LinearSystem::Term> terms;
  const std::uint64_t first = row_at(first_missing(buffer_.row_start(sum.window.first_row)));
  sum.terms(row_bytes).each_term(first, [&](std::uint64_t row, std::uint8_t factor) {
    if (const std::size_t missing =
            missing_prefix(row, std::min<std::uint64_t>(row_bytes, sum.window.end - row * row_bytes)))
      terms.push_back({{row, missing}, factor});
  });
  return terms;
}

// The short sums and those of the classes would each have to outrun the loss alone, if they were never
// solved together.
LinearSystem& StreamDecoder::system_for(const RowSum& sum) {
  const Stretch window(buffer_.row_start(sum.window.first_row), buffer_.position_of(sum.window.end));
  const auto missing =
      static_cast<std::size_t>(boost::icl::length(window) - boost::icl::length(present_ & window));
  // A class lies within one class of each smaller count, so what was solved before the classes grew still
  // serves.
  for (const int fewer : {sum.window.classes / 4, sum.window.classes / 2}) {
    const auto begun = fewer > 1 ? systems_.find({fewer, sum.row_class % fewer}) : systems_.end();
    if (begun != systems_.end() && begun->second.equations() > 0) return begun->second;
  }
  LinearSystem& own = systems_[{sum.window.classes, sum.row_class}];
  return own.equations() == 0 && missing <= kMostJointRows * buffer_.row_bytes() ? systems_[{1, 0}] : own;
}

void StreamDecoder::add(const RowSum& sum, ByteView packet) {
  if (packet.size() != buffer_.row_bytes() || !needs(sum.window)) return;
  LinearSystem& system = system_for(sum);
  substitute(system);
  const std::vector<LinearSystem::Term> terms = unknown_terms(sum);
  if (terms.empty()) return;
  Bytes rest = sum_rows(buffer_, sum, [next = terms.begin(), &terms](std::uint64_t row, std::size_t) mutable {
    return next != terms.end() && next->first.row == row ? next++->first.bytes : 0;
  });
  wire::add_multiple(1, packet, rest);
  solve(system, terms, std::move(rest));
}

void StreamDecoder::forget_equations_before(Position position) {
  if (position < buffer_.position_of(0)) return;
  for (auto& [name, system] : systems_) system.forget_before(row_at(position));
}

bool StreamDecoder::may_solve(Position position, const wire::RepairWindow& window) const {
  if (position >= buffer_.row_start(window.first_row)) return true;
  if (position < buffer_.position_of(0)) return false;
  return std::ranges::any_of(systems_, [&](const auto& system) {
    return system.second.depends_only_on(row_at(position), window.first_row);
  });
}

std::size_t StreamDecoder::packets_lacking(Position from, Position to) const {
  if (from >= to) return 0;
  const Position missing = to - from - boost::icl::length(present_ & Stretch(from, to));
  std::size_t rows = (static_cast<std::size_t>(missing) + buffer_.row_bytes() - 1) / buffer_.row_bytes();
  for (const auto& [name, system] : systems_) rows -= std::min(rows, system.equations());
  return rows;
}

std::size_t StreamDecoder::equation_bytes() const {
  std::size_t bytes = 0;
  for (const auto& [name, system] : systems_) bytes += system.memory_bytes();
  return bytes;
}

}  // namespace kestrel::repair
