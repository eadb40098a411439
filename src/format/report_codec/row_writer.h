// Codes records' cells row by row, each column in the way that suits this report.
#pragma once

#include <memory>

#include "base/record/for_each.h"
#include "base/record/schema.h"
#include "format/report_codec/number_column.h"
#include "format/report_codec/text_column.h"

namespace kestrel::report_codec {

/// The values handed in must outlive it.
class RowWriter {
 public:
  RowWriter(const Schema& schema, std::size_t records_in_chunk)
      : schema_(schema), shape_{records_in_chunk}, by_kind_(schema.fields.size() * kMostColumnsOfField) {}

  /// Takes cells in the order of id, then field. `previous` may be null. Throws FormatError if the value does
  /// not fit the schema.
  void add(RecordId id, FieldIndex field, const Value& value, bool relative, const Value* previous);

  /// Call once, after at least one cell. Returns how much of an Allowance the reader will spend.
  std::size_t write(bits::BitWriter& out, const ForEach& for_each);

 private:
  enum class Kind : std::uint8_t {
    kCleared,
    kAbsolute,    ///< A text, or a number that replaces none that is known.
    kEither,      ///< A number that replaces a known one, so its column may carry values or differences.
    kDifference,  ///< An edit that was handed in as a difference or a mask.
  };
  /// The cells of one field and kind.
  struct Column {
    FieldIndex field = 0;
    Kind kind = Kind::kAbsolute;
    NumberColumn numbers;  ///< It knows the records of any kind of column.
    std::vector<std::string_view> texts;
    bits::BitWriter code;
    CodedColumn cells;
    std::size_t text_cells = 0;  ///< What its texts take of an Allowance.

    [[nodiscard]] bool has_numbers() const { return kind != Kind::kCleared && texts.empty(); }
  };

  void make_masks();
  /// Returns whether any column has a second code for the close records.
  bool code_columns(const ForEach& for_each);
  void code_texts(Column& column) const;
  void write_rows(bits::BitWriter& out);

  const Schema& schema_;
  RowShape shape_;
  std::vector<RecordId> ids_;
  std::vector<std::unique_ptr<Column>> by_kind_;  ///< By field, then kind.
  std::vector<Column*> columns_;                  ///< Those that have cells, in the same order.
  std::vector<Column*> cells_;
  std::vector<std::uint32_t> first_cells_;  ///< For each record.
  std::vector<Column> masks_;
  bool has_text_masks_ = false;
};

}  // namespace kestrel::report_codec
