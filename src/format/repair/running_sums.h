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

  /// Rows may wait in so many bytes, to be added to each sum together.
  void allow_waiting(std::size_t bytes) { most_waiting_bytes_ = bytes; }
  /// Call before any of its rows has been added.
  void open(const Sum& sum);
  /// Call once with each row, in any order.
  void add(std::uint64_t row, ByteView bytes);
  [[nodiscard]] bool has(const Sum& sum) const;
  /// The sum's terms from all the rows that have been added, if it has been running from its start.
  std::optional<Bytes> take(const Sum& sum);
  void drop(const Sum& sum) { remove(sum); }
  template <typename Unwanted>
  void drop_if(const Unwanted& unwanted) {
    for (Class& each : by_class_) {
      count_ -= std::erase_if(each.sums, [&](const Running& running) { return unwanted(running.sum); });
      each.shrink();
    }
  }
  /// It then takes only what its sums do.
  void free_waiting_rows();

  [[nodiscard]] std::size_t bytes_for_each() const { return row_bytes_ + kBytesPerSum; }
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  static constexpr std::size_t kBytesPerSum = 96;
  struct Running {
    Sum sum;
    Bytes total;
  };
  /// A row is in dozens of sums. So a few rows wait, and each sum is then read and written once for them all.
  struct Class {
    std::vector<Running> sums;
    std::vector<std::uint64_t> waiting;
    Bytes waiting_bytes;  ///< Those rows, end to end.

    void add_waiting_to(Running& running) const;
    void add_waiting();
    /// Frees what is too large for the sums that are left.
    void shrink();
  };

  Class& class_of(std::uint64_t row) { return by_class_[row & (by_class_.size() - 1)]; }
  std::optional<Running> remove(const Sum& sum);

  std::size_t row_bytes_;
  std::vector<Class> by_class_{1};
  std::size_t count_ = 0;
  std::size_t most_waiting_bytes_ = 0;
};

}  // namespace kestrel::repair
