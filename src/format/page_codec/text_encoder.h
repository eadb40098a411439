// Encodes one column of text down one segment, choosing greedily among the ways to spell each cell.
#pragma once

#include "base/record/column.h"
#include "format/page_codec/symbol_stream.h"
#include "format/page_codec/text_cursor.h"

namespace kestrel::page_codec {

class TextEncoder : TextCursor<1> {
 public:
  TextEncoder(const TextModel& model, Sheet& sheet) : TextCursor(model, sheet), slots_(sheet.slots) {}

  /// Comes after every column that the model refers to.
  void encode(SymbolWriter& out, const Column& column);
  /// The same for one row after another. It leaves the cell open.
  void encode_row(SymbolWriter& out, const Column& column, int row);

 private:
  /// A part, other than a run of letters, that spells `size` characters.
  struct Part {
    Symbol symbol = 0;
    std::size_t size = 0;
    std::size_t source = 0;  ///< The word's number, or where the match lies.
  };

  Symbol write_cell(SymbolWriter& out);
  std::optional<Symbol> write_repeat(SymbolWriter& out);
  std::optional<Symbol> write_edit(SymbolWriter& out);
  Symbol write_raw(SymbolWriter& out);
  Symbol write_parts(SymbolWriter& out);
  Symbol write_opening(SymbolWriter& out, std::size_t symbol);
  void begin_parts(Symbol opened);
  void look_after(TextModel::Role role, std::size_t at);
  void write_symbol(SymbolWriter& out, std::size_t symbol, std::size_t at);
  void write_length(SymbolWriter& out, Symbol part, std::size_t length);
  void write_part(SymbolWriter& out, const Part& chosen, std::size_t at);
  void write_runs(SymbolWriter& out, std::size_t begin, std::size_t end);

  [[nodiscard]] bool follows() const;
  [[nodiscard]] std::optional<TextStep> find_step(int back) const;
  [[nodiscard]] std::pair<std::size_t, std::size_t> find_prefix() const;
  [[nodiscard]] Part find_part(std::size_t at) const;
  [[nodiscard]] Part find_piece(std::size_t at) const;
  [[nodiscard]] Part find_word(std::size_t at) const;
  [[nodiscard]] Part find_match(std::size_t at) const;
  [[nodiscard]] Part find_stay(std::size_t at) const;
  [[nodiscard]] bool is_suffix(std::size_t at) const;
  [[nodiscard]] std::size_t match_place(std::size_t at) const;

  std::span<const std::uint8_t> slots_;
  std::string_view text_;
  bool prefers_following_ = false;
  bool in_words_ = false;  ///< The last part was a word.
  std::array<PieceBuffer, part::kMaxPieces> piece_buffers_;
  std::array<std::string_view, part::kMaxPieces> pieces_;
  std::array<std::uint32_t, 512> match_starts_{};  ///< By the hash of a few characters, where they last were.
};

}  // namespace kestrel::page_codec
