// Which parts of a sheet a column's model may refer to. Anything else would differ between the two ends.
#pragma once

#include <optional>

#include "format/page_codec/list_io.h"
#include "format/page_codec/sheet.h"

namespace kestrel::page_codec {

/// Each reading function throws FormatError for a reference to something that is not yet known.
class KnownCells {
 public:
  explicit KnownCells(const std::vector<bool>& textual)
      : textual_(textual), layout_{static_cast<int>(textual.size())}, earlier_(textual.size()) {}

  /// Moves on to the column that is named next.
  int read_next_column(Reader& in);
  [[nodiscard]] int column() const { return column_; }

  [[nodiscard]] int read_earlier_column(Reader& in, bool textual) const;
  /// An offset among the numbers, of which the first `guesses` local ones are known.
  [[nodiscard]] int read_number(Reader& in, std::size_t guesses) const;
  /// An offset among the traits, of which the first `local_traits` local ones are known.
  [[nodiscard]] TraitOffset read_trait(Reader& in, std::size_t local_traits) const;

 private:
  struct Shape {
    int per_row;
    int locals;
    int per_column;
  };
  /// The offset, and the column that it falls in unless it is local.
  [[nodiscard]] std::pair<int, std::optional<int>> read_offset(Reader& in, Shape shape,
                                                               std::size_t known_locals) const;

  const std::vector<bool>& textual_;
  SheetShape layout_;
  std::vector<bool> earlier_;
  int column_ = -1;
};

}  // namespace kestrel::page_codec
