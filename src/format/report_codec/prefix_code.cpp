#include "format/report_codec/prefix_code.h"

namespace kestrel::report_codec {

PrefixCode::PrefixCode(std::span<const std::size_t> counts) : symbols_(counts.size()) {
  find_code_lengths(counts, kLongestCode, lengths_);
  assign_codes();
}

PrefixCode::PrefixCode(bits::BitReader& in, std::size_t symbols) : symbols_(symbols) {
  std::size_t covered = 0;
  for (std::size_t symbol = 0; symbol < symbols; ++symbol) {
    if (symbols > 1)
      lengths_[symbol] =
          static_cast<std::uint8_t>(1 + in.up_to(std::min<std::size_t>(symbols - 1, kLongestCode) - 1));
    covered += symbols_by_bits_.size() >> lengths_[symbol];
  }
  if (covered != symbols_by_bits_.size()) throw FormatError("a prefix code is not complete");
  assign_codes();
}

void PrefixCode::write_lengths(bits::BitWriter& out) const {
  for (std::size_t symbol = 0; symbols_ > 1 && symbol < symbols_; ++symbol) {
    out.up_to(lengths_[symbol] - 1, std::min<std::size_t>(symbols_ - 1, kLongestCode) - 1);
  }
}

void PrefixCode::assign_codes() {
  each_code(
      std::span(lengths_).first(symbols_),
      [&](unsigned half) {
        std::copy_n(symbols_by_bits_.begin(), half, symbols_by_bits_.begin() + half);
        ++longest_;
      },
      [&](std::size_t symbol, std::uint16_t code) {
        codes_[symbol] = static_cast<std::uint8_t>(code);
        symbols_by_bits_[code] = static_cast<std::uint8_t>(symbol);
      });
}

}  // namespace kestrel::report_codec
