// What the values of one field are like in a file's records.
#pragma once

#include <array>
#include <deque>

#include "base/record/schema.h"
#include "base/record/value.h"

namespace kestrel::importer {

enum class CellForm : std::uint8_t {
  kEmpty,
  kFigure,  ///< A number or a time, in a field of any type.
  kWords,
  kMarked,  ///< Text with the colon of a label, or the start of a comment.
};

CellForm form_of(const Value& value);
/// Text that stands where a source has no value, such as "-" or "#N/A".
bool is_stand_in(const Value& value);

class ColumnHabits {
 public:
  /// The field must outlive it.
  explicit ColumnHabits(const Field& field);

  /// Takes the records in the file's order.
  void add(const Value& value);

  [[nodiscard]] std::size_t count(CellForm form) const { return forms_[static_cast<std::size_t>(form)]; }
  [[nodiscard]] bool is_usually_filled() const;
  /// Most rows have words of their own here, as they have names and not exchanges.
  [[nodiscard]] bool tells_rows_apart() const;
  /// None of the last rows has this value.
  [[nodiscard]] bool is_new(const Value& value) const;
  /// It is a number with a fraction, which no count or date is.
  [[nodiscard]] bool is_fraction(const Value& value) const;
  /// It states this number of records, perhaps with the header and the trailer, where chance hardly would.
  [[nodiscard]] bool is_count(const Value& value, std::size_t records) const;
  /// It is the column's sum or its mean, where chance hardly would be.
  [[nodiscard]] bool is_summary(const Value& value) const;

 private:
  const Field& field_;
  std::int64_t one_ = 1;  ///< In the field's scale.
  std::size_t rows_ = 0;
  std::array<std::size_t, 4> forms_{};
  std::size_t codes_ = 0;  ///< The texts that have only digits.
  double sum_ = 0;
  double least_ = 0;
  double most_ = 0;
  std::deque<Value> last_;
};

}  // namespace kestrel::importer
