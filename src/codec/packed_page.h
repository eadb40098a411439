// A page's columns as fixed-width codes, which can be read and changed where they lie.
#pragma once

#include <span>

#include "record/column.h"

namespace kestrel {

/// Numbers become steps from a base, and text becomes an index into the page's own dictionary.
Bytes pack_columns(const ColumnRefs& columns);

class PackedPage {
 public:
  /// `bytes` must outlive this.
  explicit PackedPage(std::span<std::uint8_t> bytes);

  [[nodiscard]] std::size_t rows() const { return rows_; }
  [[nodiscard]] Value get(std::size_t column, std::size_t row) const;
  /// False if the value has no code, and the page must be packed afresh.
  bool set(std::size_t column, std::size_t row, const Value& value);

 private:
  struct Lane {
    bool textual = false;
    bool nullable = false;  ///< Code 0 stands for no value.
    std::size_t width = 0;
    std::uint64_t base = 0;
    std::uint64_t step = 1;
    ByteView dictionary;
    std::uint8_t* codes = nullptr;
  };

  std::size_t rows_ = 0;
  std::vector<Lane> lanes_;
};

}  // namespace kestrel
