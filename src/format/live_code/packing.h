// Packs a record's fields at a fixed width, so that a report's mask is a change of the packed bits.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/record/changes.h"
#include "base/record/column.h"
#include "base/record/text_mask.h"

namespace kestrel::live_code {

/// How one field packs: a bit that says whether it has a value, a count, and a text's letters.
struct Cell {
  FieldIndex field = 0;
  bool optional = false;   ///< Otherwise the first bit is left out.
  std::int64_t least = 0;  ///< The count is a number, or a text's length, less this.
  unsigned count_bits = 0;
  std::optional<Alphabet> alphabet;  ///< Only a text has one.
  std::size_t letter_bits = 0;

  [[nodiscard]] std::size_t bits() const { return (optional ? 1 : 0) + count_bits + letter_bits; }
};

/// One row of some columns.
struct SampledValue {
  const Column* column = nullptr;
  std::size_t row = 0;
};

/// The narrowest cell that holds all of a field's sample, which must not be empty.
Cell fit_cell(FieldIndex field, std::span<const SampledValue> sample);

/// A record with no values packs as zeros. One with a value that its cell cannot hold is marked as spilled.
/// A spilled text still packs as many of its letters as there is room for, so that a mask in the cell's
/// alphabet has the same effect whatever the text, and can be applied by a terminal that does not know it.
class Packing {
 public:
  explicit Packing(std::vector<Cell> cells);
  /// Throws FormatError.
  static Packing read(Reader& in);
  void write(Writer& out) const;

  [[nodiscard]] const std::vector<Cell>& cells() const { return cells_; }
  [[nodiscard]] std::size_t record_bytes() const { return record_bytes_; }

  /// `columns` has one for each cell, and `record` must be zeros. Returns false if the record spills.
  bool pack(const ColumnRefs& columns, std::size_t row, std::span<std::uint8_t> record) const;
  /// A value for each cell, or nothing if the record has spilled. Throws FormatError.
  [[nodiscard]] std::optional<std::vector<Value>> unpack(ByteView record) const;

  enum class Effect : std::uint8_t {
    kNone,
    kKnown,    ///< The packed record is XORed with the change.
    kUnknown,  ///< It depends on the value that the edit meets.
  };
  /// What an edit does to a packed record.
  [[nodiscard]] Effect effect_of(const Edit& edit) const;
  /// If that is known, it replaces `change`.
  Effect effect_of(const Edit& edit, Bytes& change) const;

 private:
  /// The count of cells if the field has none.
  [[nodiscard]] std::size_t place_of(FieldIndex field) const;

  std::vector<Cell> cells_;
  std::vector<std::size_t> letters_at_;  ///< By cell, in bits.
  std::vector<std::string> headings_;    ///< Of the masks in each cell's alphabet.
  std::size_t record_bytes_ = 0;
};

}  // namespace kestrel::live_code
