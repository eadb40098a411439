// A part of a text that is another cell of the same row, spelled out.
#pragma once

#include "format/page_codec/sheet.h"

namespace kestrel::page_codec {

struct Piece {
  enum class Form : std::uint8_t {
    kText,
    kToken,    ///< The token that `detail` counts to.
    kTrimmed,  ///< A number with `scale` decimals, less its trailing zeros.
    kFixed,    ///< A number with `detail` decimals.
    kPadded,   ///< The same without the point, and with leading zeros up to eight digits.
    kDate,     ///< The DatePart `detail` of a time in nanoseconds.
  };
  enum DatePart : std::uint8_t { kYear, kShortYear, kMonth, kDay, kUpperMonthName, kMonthName, kDateParts };
  static constexpr unsigned kMaxDetail = 18;

  [[nodiscard]] bool reads_text() const { return form <= Form::kToken; }

  int column = 0;
  Form form = Form::kText;
  unsigned detail = 0;
  unsigned scale = 0;
};

/// It ends in slack, as the text of a column does.
using PieceBuffer = std::array<char, 64 + kTextSlack>;

std::string_view spell_piece(const Piece& piece, std::string_view text);
std::string_view spell_piece(const Piece& piece, std::int64_t number, PieceBuffer& buffer);

/// The result lies in `buffer` or in the other column, and kTextSlack more bytes can be read after it.
template <std::size_t Width>
std::string_view spell_piece(const Piece& piece, LaneSheet<Width>& sheet, int row, PieceBuffer& buffer,
                             std::size_t lane = 0) {
  if (piece.reads_text()) return spell_piece(piece, sheet.text(piece.column).text(row, lane));
  return spell_piece(piece, sheet.numbers(row)[sheet.layout.number(piece.column)][lane], buffer);
}

}  // namespace kestrel::page_codec
