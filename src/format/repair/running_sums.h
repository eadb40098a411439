// Adds up a stream's rows as they pass, so that they need not be had again when their sum comes.
#pragma once

#include <optional>

#include "format/repair/sum_code.h"

namespace kestrel::repair {

/// Sums come at regular places, so a terminal knows their rows beforehand. Each takes one row of memory,
/// which is a small part of what its rows would.
class RunningSums {
 public:
  /// The size counts a row's check.
  explicit RunningSums(std::size_t row_bytes) : row_bytes_(row_bytes) {}

  /// Call before any of its rows has been added.
  void open(const Sum& sum);
  /// Call once with each row, in any order.
  void add(std::uint64_t row, ByteView bytes);
  [[nodiscard]] bool has(const Sum& sum) const;
  /// The sum's terms from all the rows that have been added, if it has been running from its start.
  std::optional<Bytes> take(const Sum& sum);
  template <typename Unwanted>
  void drop_if(const Unwanted& unwanted) {
    for (std::vector<Running>& sums : by_class_) {
      count_ -= std::erase_if(sums, [&](const Running& running) { return unwanted(running.sum); });
      if (sums.size() * 2 < sums.capacity()) sums.shrink_to_fit();
    }
  }

  [[nodiscard]] std::size_t bytes_for_each() const { return row_bytes_ + kBytesPerSum; }
  [[nodiscard]] std::size_t memory_bytes() const { return count_ * bytes_for_each(); }

 private:
  static constexpr std::size_t kBytesPerSum = 96;
  struct Running {
    Sum sum;
    Bytes total;
  };

  std::size_t row_bytes_;
  std::vector<std::vector<Running>> by_class_{1};
  std::size_t count_ = 0;
};

}  // namespace kestrel::repair
