#include "format/page_codec/text_piece.h"

#include <chrono>

#include "format/bits/bit_stream.h"
#include "format/bits/text_tokens.h"

namespace kestrel::page_codec {
namespace {

/// Writes from the end of a buffer towards its start.
class Backwards {
 public:
  explicit Backwards(PieceBuffer& buffer) : end_(buffer.data() + buffer.size() - kTextSlack), begin_(end_) {}

  void put(char character) { *--begin_ = character; }
  /// Writes the last `count` digits, and returns the rest of the number.
  std::uint64_t last_digits(std::uint64_t number, unsigned count) {
    for (; count > 0; --count, number /= 10) put(static_cast<char>('0' + number % 10));
    return number;
  }
  void all_digits(std::uint64_t number, unsigned least) {
    for (number = last_digits(number, least); number != 0;) number = last_digits(number, 1);
  }
  [[nodiscard]] std::string_view text() const { return {begin_, end_}; }

 private:
  char* end_;
  char* begin_;
};

std::string_view spell_token(std::string_view text, unsigned count) {
  std::size_t begin = 0;
  for (; count > 0; --count) begin = bits::next_boundary(text, begin);
  return text.substr(begin, bits::next_boundary(text, begin) - begin);
}

std::string_view spell_number(const Piece& piece, std::int64_t number, Backwards out) {
  std::uint64_t digits = bits::magnitude_of(number);
  unsigned decimals = piece.scale;
  if (piece.form == Piece::Form::kTrimmed) {
    for (; decimals > 0 && digits % 10 == 0; --decimals) digits /= 10;
  } else {
    for (; decimals > piece.detail; --decimals) digits /= 10;
    for (; decimals < piece.detail; ++decimals) digits *= 10;
  }
  const bool padded = piece.form == Piece::Form::kPadded;
  if (decimals > 0 && !padded) {
    digits = out.last_digits(digits, decimals);
    out.put('.');
  }
  out.all_digits(digits, padded ? 8 : 1);
  if (number < 0) out.put('-');
  return out.text();
}

std::string_view spell_date(unsigned part, std::int64_t nanoseconds, Backwards out) {
  constexpr std::string_view kUpperNames = "JANFEBMARAPRMAYJUNJULAUGSEPOCTNOVDEC";
  constexpr std::string_view kNames = "JanFebMarAprMayJunJulAugSepOctNovDec";
  const std::chrono::year_month_day date(
      std::chrono::sys_days(std::chrono::duration_cast<std::chrono::days>(Duration(nanoseconds))));
  const std::size_t month = static_cast<unsigned>(date.month());
  if (part >= Piece::kUpperMonthName) {
    for (std::size_t back = 1; back <= 3; ++back)
      out.put((part == Piece::kMonthName ? kNames : kUpperNames)[3 * month - back]);
  } else if (part <= Piece::kShortYear) {
    out.last_digits(static_cast<int>(date.year()), part == Piece::kYear ? 4 : 2);
  } else {
    out.last_digits(part == Piece::kMonth ? month : static_cast<unsigned>(date.day()), 2);
  }
  return out.text();
}

}  // namespace

std::string_view spell_piece(const Piece& piece, std::string_view text) {
  return piece.form == Piece::Form::kText ? text : spell_token(text, piece.detail);
}

std::string_view spell_piece(const Piece& piece, std::int64_t number, PieceBuffer& buffer) {
  if (piece.form == Piece::Form::kDate) return spell_date(piece.detail, number, Backwards(buffer));
  return spell_number(piece, number, Backwards(buffer));
}

}  // namespace kestrel::page_codec
