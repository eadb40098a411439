// The bytes of one stream that a receiver has, and the repair of those that it lacks.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <boost/icl/right_open_interval.hpp>

#include "format/repair/linear_system.h"
#include "format/repair/window_code.h"

namespace kestrel::repair {

class StreamDecoder {
 public:
  StreamDecoder(std::size_t row_bytes, Position origin) : buffer_(row_bytes, origin) {}

  [[nodiscard]] const StreamBuffer& buffer() const { return buffer_; }
  void write(Position at, ByteView bytes);
  /// Takes what another has below `end`.
  void copy_before(Position end, const StreamDecoder& other);
  /// The first position from this one on whose byte is missing.
  [[nodiscard]] Position first_missing(Position from) const;
  /// Repair is slower while this is past its window's start, and of no use past the middle.
  void discard_before(Position position);
  /// These bytes count as missing again.
  void forget(Position from, Position to);

  /// Whether repair over this window has anything to give, and can be used.
  [[nodiscard]] bool needs(const wire::RepairWindow& window) const;
  void add(const RowSum& sum, ByteView packet);
  /// Whether the repair that has come, with what may yet come over this window, can bring the byte at a
  /// position.
  [[nodiscard]] bool may_solve(Position position, const wire::RepairWindow& window) const;
  /// About how many more packets it takes to fill every hole between two positions.
  [[nodiscard]] std::size_t packets_lacking(Position from, Position to) const;
  void forget_equations() { systems_.clear(); }
  /// Keeps only what they say of the rows from this position's on.
  void forget_equations_before(Position position);

  [[nodiscard]] std::size_t equation_bytes() const;
  [[nodiscard]] std::size_t memory_bytes() const { return buffer_.memory_bytes() + equation_bytes(); }

 private:
  using Stretch = boost::icl::right_open_interval<Position>;
  /// While no more rows than this are missing, all classes are solved together.
  static constexpr std::size_t kMostJointRows = 160;

  [[nodiscard]] std::uint64_t row_at(Position position) const {
    return static_cast<std::uint64_t>(position - buffer_.position_of(0)) / buffer_.row_bytes();
  }
  /// How many of a row's first `bytes` it takes to include every missing one.
  [[nodiscard]] std::size_t missing_prefix(std::uint64_t row, std::size_t bytes) const;
  /// The rows of a sum that are not known, newest first.
  [[nodiscard]] std::vector<LinearSystem::Term> unknown_terms(const RowSum& sum) const;
  LinearSystem& system_for(const RowSum& sum);
  void solve(LinearSystem& system, std::span<const LinearSystem::Term> terms, Bytes sum);
  /// Tells a system of its unknowns that have come some other way.
  void substitute(LinearSystem& system);

  StreamBuffer buffer_;
  boost::icl::interval_set<Position, std::less, Stretch> present_;
  Position discarded_ = std::numeric_limits<Position>::min();
  std::map<std::pair<std::uint8_t, std::uint8_t>, LinearSystem>
      systems_;  ///< By count of classes, and class.
};

}  // namespace kestrel::repair
