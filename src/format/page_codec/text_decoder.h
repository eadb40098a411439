// Decodes one column of text down one page.
#pragma once

#include "base/record/column.h"
#include "format/page_codec/symbol_stream.h"
#include "format/page_codec/text_cursor.h"

namespace kestrel::page_codec {

class TextDecoder : TextCursor {
 public:
  TextDecoder(const TextModel& model, Sheet& sheet) : TextCursor(model, sheet) {}

  /// Rows come in order, and after the same rows of every column that the model refers to. Throws
  /// FormatError.
  void decode(SymbolReader& in, int begin, int end);
  /// Decodes from the first row up to one that holds `text`, and returns it, or else the number of rows.
  int decode_until(SymbolReader& in, std::string_view text);
  /// Copies rows to their slots, as far as the column has them. It leaves the ends of other slots alone.
  void store(Column& column, int begin, int end) const;

 private:
  [[nodiscard]] bool has_value(int row) const {
    return sheet_.traits(row)[own_traits_ + kOutcome] != opening::kAbsent;
  }
  void decode_row(SymbolReader& in, int row);
  std::size_t read_length(SymbolReader& in, Symbol part);
  void build(SymbolReader& in, Symbol opened);
  void copy_row(int row, std::size_t from, std::size_t count);
  void take_step();
  void follow();
  void read_parts(SymbolReader& in, Symbol opened);
  void read_part(SymbolReader& in, Symbol symbol);
  /// Returns whether they end the cell.
  bool read_words(SymbolReader& in);
  void read_run(SymbolReader& in, std::size_t count);
};

}  // namespace kestrel::page_codec
