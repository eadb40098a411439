#include "format/repair/window_code.h"

#include "format/wire/galois.h"

namespace kestrel::repair {

Bytes sum_rows(const StreamBuffer& buffer, const RowSum& sum, const LeftOut& left_out) {
  const auto& [first_row, end, classes] = sum.window;
  const std::size_t row_bytes = buffer.row_bytes();
  Bytes total(row_bytes);
  Bytes factors;
  std::vector<const std::uint8_t*> whole_rows;
  Bytes unused;
  for (std::uint64_t row = first_of_class(first_row, sum.row_class, classes); row * row_bytes < end;
       row += classes) {
    const std::size_t to = std::min<std::uint64_t>(row_bytes, end - row * row_bytes);
    const std::size_t from = left_out ? left_out(row, to) : 0;
    const ByteView bytes =
        buffer.read(buffer.row_start(row) + static_cast<Position>(from), to - from, unused);
    if (bytes.size() == row_bytes) {
      factors.push_back(coefficient(sum.packet, row));
      whole_rows.push_back(bytes.data());
    } else {
      wire::add_multiple(coefficient(sum.packet, row), bytes, std::span(total).subspan(from));
    }
  }
  factors.push_back(1);
  whole_rows.push_back(total.data());
  Bytes result(row_bytes);
  wire::multiply_rows(factors, whole_rows, std::array{result.data()}, row_bytes);
  return result;
}

}  // namespace kestrel::repair
