// One field's texts, coded so that each needs only a dictionary and the text before it in its chunk.
#pragma once

#include <optional>

#include "format/report_codec/allowance.h"
#include "format/report_codec/character_code.h"
#include "format/report_codec/coded_column.h"
#include "format/report_codec/number_code.h"

namespace kestrel::report_codec {

/// Writes the column's code to `code`, and its texts to `cells`. Each text is in a record, and the records
/// ascend. Returns how much of an Allowance the reader will spend on them.
std::size_t write_text_column(std::span<const std::string_view> texts, std::span<const std::uint32_t> records,
                              std::size_t records_in_chunk, bits::BitWriter& code, CodedColumn& cells);

/// Every call may throw FormatError.
class TextColumnReader {
 public:
  /// `memory` must outlive it.
  TextColumnReader(bits::BitReader& in, Allowance& allowance, std::pmr::memory_resource& memory);

  void begin_chunk() { latest_ = anchored_ ? std::string_view(dictionary_.front()) : ""; }
  /// The text is good until the next call.
  std::string_view get(bits::BitReader& in, Allowance& allowance);

 private:
  void spell(bits::BitReader& in, std::size_t prefix);

  std::vector<std::string> dictionary_;
  bool anchored_ = false;
  bool spells_ = false;
  NumberDecoder opening_code_;
  NumberDecoder suffix_code_;
  NumberDecoder length_code_;
  std::optional<CharacterDecoder> characters_;
  std::string_view latest_;
  std::array<std::pmr::string, 2> spelled_;  ///< The latest that was spelled out, and room for the next.
  std::size_t turn_ = 0;
};

}  // namespace kestrel::report_codec
