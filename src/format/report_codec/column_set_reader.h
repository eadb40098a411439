// Reads a column set, which is some records of an earlier coding, and hands them out one at a time.
#pragma once

#include "base/record/schema.h"
#include "format/report_codec/allowance.h"
#include "format/report_codec/series.h"

namespace kestrel::report_codec {

class ColumnSetReader {
 public:
  /// Throws FormatError.
  ColumnSetReader(bits::BitReader& in, const Schema& schema, std::size_t records, Allowance& allowance);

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

 private:
  static constexpr std::size_t kCellKinds = 4;
  static constexpr std::size_t kColumnsPerMask = 24;
  static constexpr std::int64_t kNoBase = 0;

  struct CodedColumn {
    FieldIndex field = 0;
    bool cleared = false;
    bool relative = false;
    std::size_t count = 0;
    std::size_t next = 0;
    std::int64_t latest = 0;
    const std::int64_t* base = &kNoBase;
    Series residuals;
    std::vector<std::string> texts;
  };

  void read_columns(bits::BitReader& in, const Schema& schema);
  void read_masks(bits::BitReader& in, std::size_t records, Allowance& allowance);
  void read_numbers(bits::BitReader& in, std::size_t place);

  std::vector<CodedColumn> columns_;
  std::vector<Series> masks_;
  std::size_t record_ = 0;
};

}  // namespace kestrel::report_codec
