// A list of texts that stands alone. Its length is known to the reader.
#pragma once

#include <string>

#include "format/bits/bit_stream.h"
#include "format/report_codec/allowance.h"

namespace kestrel::report_codec {

/// How many characters a text takes from the start and from the end of another.
struct SharedEnds {
  std::size_t prefix = 0;
  std::size_t suffix = 0;

  [[nodiscard]] std::size_t size() const { return prefix + suffix; }
};
SharedEnds shared_ends(std::string_view text, std::string_view before);

/// Returns `number`, or throws FormatError unless it lies from zero to `most`.
inline std::size_t checked_size(std::int64_t number, std::size_t most) {
  if (static_cast<std::uint64_t>(number) > most) throw FormatError("a text is misspelled");
  return static_cast<std::size_t>(number);
}

void write_texts(bits::BitWriter& out, std::span<const std::string_view> texts);
/// Spends a cell for each kTextBytesPerCell of each text. Throws FormatError.
std::vector<std::string> read_texts(bits::BitReader& in, std::size_t count, Allowance& allowance);

inline constexpr std::size_t kSampledTexts = 16;
/// The share of their letters that a column of these texts would have to spell, judged by the first so many.
double share_spelled(std::span<const std::string_view> texts);

}  // namespace kestrel::report_codec
