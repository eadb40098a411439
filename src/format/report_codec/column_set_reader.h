// Reads a column set's columns, and hands them out a record at a time.
#pragma once

#include <memory_resource>

#include "base/record/schema.h"
#include "format/report_codec/allowance.h"
#include "format/report_codec/column_set.h"

namespace kestrel::report_codec {

class ColumnSetReader {
 public:
  /// `memory` must outlive it. Throws FormatError.
  ColumnSetReader(bits::BitReader& in, const Schema& schema, std::size_t records, Allowance& allowance,
                  std::pmr::memory_resource& memory);

  [[nodiscard]] std::size_t cells() const { return cells_; }

  /// For each of the next record's cells, sets the Value& that `place(field, relative)` returns.
  template <typename Place>
  void read_record(const Place& place) {
    for (std::size_t word = 0; word < masks_.size(); ++word) {
      for (auto mask = static_cast<std::uint64_t>(masks_[word][record_]); mask != 0; mask &= mask - 1) {
        CodedColumn& column = columns_[word * kColumnsPerMask + std::countr_zero(mask)];
        Value& value = place(column.field, column.relative);
        if (!column.residuals.empty()) {
          column.latest = wrapping_add(*column.base, column.residuals[column.next++]);
          value = column.latest;
        } else if (column.cleared) {
          value = std::monostate();
        } else {
          value = std::move(column.texts[column.next++]);
        }
      }
    }
    ++record_;
  }

  /// Passes over the next record. A reader that was made for no records can pass over any number.
  void skip_record() {
    for (std::size_t word = 0; word < masks_.size(); ++word) {
      for (auto mask = static_cast<std::uint64_t>(masks_[word][record_]); mask != 0; mask &= mask - 1) {
        CodedColumn& column = columns_[word * kColumnsPerMask + std::countr_zero(mask)];
        if (!column.residuals.empty())
          column.latest = wrapping_add(*column.base, column.residuals[column.next]);
        ++column.next;
      }
    }
    ++record_;
  }

 private:
  static constexpr std::int64_t kNoBase = 0;

  struct CodedColumn {
    FieldIndex field = 0;
    bool cleared = false;
    bool relative = false;
    std::size_t count = 0;
    std::size_t next = 0;
    std::int64_t latest = 0;
    const std::int64_t* base = &kNoBase;
    std::span<const std::int64_t> residuals;
    std::vector<std::string> texts;
  };

  void read_columns(bits::BitReader& in, const Schema& schema);
  void read_masks(bits::BitReader& in, std::size_t records, Allowance& allowance);
  void read_numbers(bits::BitReader& in, std::size_t place);

  std::pmr::vector<CodedColumn> columns_;
  std::pmr::vector<std::pmr::vector<std::int64_t>> masks_;
  std::pmr::vector<std::pmr::vector<std::int64_t>> residuals_;
  std::size_t cells_ = 0;
  std::size_t record_ = 0;
};

}  // namespace kestrel::report_codec
