// Adds up a lane's rows as they pass, so that they need not be had again when their sum comes.
#pragma once

#include <map>
#include <optional>

#include "format/repair/window_code.h"

namespace kestrel::repair {

/// A manifest foretells where some later sums will start. Each of those takes one row of memory, which is a
/// small part of what its rows would.
class RunningSums {
 public:
  explicit RunningSums(std::size_t row_bytes) : row_bytes_(row_bytes) {}

  /// Call with a sum that has been foretold, whose end does not matter.
  void open(const RowSum& sum);
  /// Call when a manifest gives the sum itself. Later rows are no part of it.
  void close(const RowSum& sum);
  /// Call once with each row, in any order.
  void add(std::uint64_t row, ByteView bytes);
  /// The sum's terms from all the rows that have been added, if it has been running from its start.
  std::optional<Bytes> take(const RowSum& sum);
  /// Drops those that start before a row.
  void forget_before(std::uint64_t row);

  [[nodiscard]] std::size_t memory_bytes() const { return sums_.size() * (row_bytes_ + kBytesPerSum); }

 private:
  static constexpr std::size_t kBytesPerSum = 128;
  struct Running {
    RowSum sum;
    Bytes total;
  };

  std::size_t row_bytes_;
  std::uint64_t end_ = 0;                                           ///< Past every row that has been added.
  std::uint8_t classes_ = 1;                                        ///< Of them all.
  std::map<std::pair<std::uint8_t, std::uint64_t>, Running> sums_;  ///< By class and seed.
};

}  // namespace kestrel::repair
