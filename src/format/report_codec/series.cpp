#include "format/report_codec/series.h"

namespace kestrel::report_codec {

void write_series(bits::BitWriter& out, std::span<const std::int64_t> numbers) {
  if (numbers.size() == 1) write_wide(out, zigzag(numbers[0]));
  if (numbers.size() <= 1) return;
  const NumberEncoder encoder(numbers);
  encoder.write_code(out);
  for (const std::int64_t number : numbers) encoder.put(out, number);
}

Series read_series(bits::BitReader& in, std::size_t count) {
  Series numbers(count);
  if (count == 1) numbers[0] = unzigzag(read_wide(in));
  if (count <= 1) return numbers;
  std::array<std::byte, 4096> room;  // NOLINT(*-member-init): only what is used may be touched
  std::pmr::monotonic_buffer_resource memory(room.data(), room.size());
  const NumberDecoder decoder = NumberDecoder::read_code(in, memory);
  bits::BitReader local = in;
  for (std::int64_t& number : numbers) number = decoder.get(local);
  in = local;
  return numbers;
}

}  // namespace kestrel::report_codec
