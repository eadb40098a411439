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

using PieceBuffer = std::array<char, 64>;

/// The result lies in `buffer` or in the other column.
std::string_view spell_piece(const Piece& piece, Sheet& sheet, int row, PieceBuffer& buffer);

}  // namespace kestrel::page_codec
