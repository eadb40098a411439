// One page's values in one group, in fixed widths, so that a row can be read or changed where it lies.
#pragma once

#include <optional>

#include "base/record/bytes.h"
#include "base/record/column.h"
#include "format/page_codec/flat_values.h"

namespace kestrel::core {

/// Each column is just wide enough for its values and for some movement. A text is held as its place in a
/// short list.
class PlainRows {
 public:
  /// There is a column for each field, with a row for each slot up to some last one. Gives nothing if they
  /// have many different texts, or numbers that are very far apart.
  static std::optional<PlainRows> pack(std::span<const Column> columns);
  [[nodiscard]] std::vector<Column> unpack() const;

  void prefetch(std::size_t slot) const;
  /// Fills the cells from `first` on, which have no values.
  void read(std::size_t slot, page_codec::FlatValues& values, std::size_t first) const;
  void read(std::size_t slot, std::span<Value> row) const;
  /// Returns false if the row does not fit. That slot's values then mean nothing.
  [[nodiscard]] bool write(std::size_t slot, std::span<const Value> row);

  [[nodiscard]] std::size_t heap_bytes() const { return bytes_.capacity(); }

 private:
  struct Scale;

  [[nodiscard]] Scale scale(std::size_t column) const;
  [[nodiscard]] std::string_view texts() const;
  /// Visits the place and the number or text of each cell of a row that has a value.
  template <typename Visit>
  void each_value(std::size_t slot, const Visit& visit) const;

  Bytes bytes_;  ///< A scale for each column, the texts, and then the rows.
  std::uint16_t columns_ = 0;
  std::uint16_t slots_ = 0;
  std::uint16_t rows_start_ = 0;
  std::uint16_t row_bits_ = 0;
};

}  // namespace kestrel::core
