#include "format/report_codec/mask_column.h"

#include "base/record/limits.h"
#include "base/record/text_mask.h"
#include "format/report_codec/text_series.h"

namespace kestrel::report_codec {

void write_mask_column(std::span<const std::string_view> masks, bits::BitWriter& code, CodedColumn& cells) {
  std::string_view first = masks.front();
  const std::string heading = Alphabet::take_from(first).heading();
  Series lengths;
  unsigned last_bits = 0;
  for (const std::string_view mask : masks) {
    if (!mask.starts_with(heading) || mask == heading) throw FormatError("a mask does not fit its column");
    lengths.push_back(std::ssize(mask) - std::ssize(heading) - 1);
    last_bits = std::max(last_bits, bits::width_of(as_bytes(mask).back()));
  }
  code.golomb(heading.size() - 1, 2);
  for (std::size_t next = 0; const std::uint8_t letter : as_bytes(heading).subspan(1))
    code.golomb(letter - std::exchange(next, letter + 1));
  code.up_to(last_bits, 8);
  const NumberEncoder length_code(lengths);
  length_code.write_short_code(code);

  cells.reserve(masks.size());
  for (std::size_t at = 0; at < masks.size(); ++at) {
    length_code.put(cells.out(), lengths[at]);
    cells.out().raw(masks[at].substr(heading.size(), lengths[at]));
    cells.out().bits(as_bytes(masks[at]).back(), last_bits);
    cells.end_cell();
  }
}

MaskColumnReader::MaskColumnReader(bits::BitReader& in, std::pmr::memory_resource& memory)
    : heading_(1 + in.bounded(Alphabet::kAllLetters - 1, 2), 0, &memory) {
  heading_[0] = static_cast<char>(heading_.size() - 1);
  for (std::size_t next = 0; char& letter : std::span(heading_).subspan(1)) {
    next += in.bounded(Alphabet::kAllLetters);
    if (next >= Alphabet::kAllLetters) throw FormatError("a letter is out of range");
    letter = static_cast<char>(next++);
  }
  last_bits_ = static_cast<unsigned>(in.up_to(8));
  lengths_ = NumberDecoder::read_short_code(in, memory);
}

std::size_t MaskColumnReader::whole_bytes(bits::BitReader& in) const {
  return checked_size(lengths_.get(in), kMaxRecordBytes);
}

std::string MaskColumnReader::get(bits::BitReader& in) const {
  const std::size_t bytes = whole_bytes(in);
  std::string mask(heading_.size() + bytes + 1, 0);
  heading_.copy(mask.data(), heading_.size());
  in.raw(std::span(mask).subspan(heading_.size(), bytes));
  mask.back() = static_cast<char>(in.bits(last_bits_));
  return mask;
}

}  // namespace kestrel::report_codec
