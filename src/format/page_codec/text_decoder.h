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
  /// Copies the first `rows` rows to a column that has room for them. It leaves the ends of other slots
  /// alone.
  void store(Column& column, int rows) const;

 private:
  void build(SymbolReader& in, Symbol opened);
  void copy_row(int row, std::size_t from, std::size_t count);
  void take_step();
  void follow();
  void read_parts(SymbolReader& in, Symbol opened);
  void read_part(SymbolReader& in, Symbol symbol);
  void read_run(SymbolReader& in, std::size_t count);
};

}  // namespace kestrel::page_codec
