// Gathers records' cells into columns, and codes each column in the way that suits this report.
#pragma once

#include "base/record/for_each.h"
#include "base/record/schema.h"
#include "format/report_codec/column_set.h"

namespace kestrel::report_codec {

/// The values handed in must outlive it.
class ColumnSetWriter {
 public:
  explicit ColumnSetWriter(const Schema& schema)
      : schema_(schema), columns_(schema.fields.size() * kCellKinds) {}

  void begin_record() { ++records_; }
  /// `previous` may be null. Throws FormatError if the value does not fit the schema.
  void add(FieldIndex field, const Value& value, bool relative, const Value* previous);

  /// Returns how much of an Allowance the reader will spend.
  std::size_t write(bits::BitWriter& out, const ForEach& for_each = nullptr);

 private:
  /// What a column of numbers sends, and what is taken from each number first.
  struct Coding {
    const Series* sent = nullptr;  ///< Its values or its differences.
    /// 0: nothing. 1: the column's own last number. More: the latest that the column `reference` - 1 back
    /// sent.
    std::size_t reference = 0;
  };
  struct CodedColumn {
    std::vector<std::uint32_t> records;  ///< Those that have a cell here.
    std::vector<std::string_view> texts;
    Series values;
    Series differences;
    Coding coding;
  };

  void write_masks(bits::BitWriter& out) const;
  void write_column(bits::BitWriter& out, std::size_t place) const;
  [[nodiscard]] Coding choose_coding(std::size_t place) const;
  [[nodiscard]] Series residuals(std::size_t place, const Coding& coding, std::size_t stride) const;

  const Schema& schema_;
  std::vector<CodedColumn> columns_;  ///< By field, then kind.
  std::vector<CodedColumn*> used_;
  std::uint32_t records_ = 0;
  std::size_t cells_ = 0;
};

}  // namespace kestrel::report_codec
