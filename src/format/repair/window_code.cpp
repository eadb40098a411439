#include "format/repair/window_code.h"

#include "format/wire/galois.h"

namespace kestrel::repair {

Sum RowSum::terms(std::size_t row_bytes) const {
  return {packet.seed(),
          window.first_row,
          (window.end + row_bytes - 1) / row_bytes,
          static_cast<std::uint8_t>(std::countr_zero(window.classes)),
          row_class,
          packet.flow == wire::Flow::kShortSums};
}

Bytes sum_rows(const StreamBuffer& buffer, const RowSum& sum, const LeftOut& left_out) {
  const std::size_t row_bytes = buffer.row_bytes();
  Bytes total(row_bytes);
  Bytes factors;
  std::vector<const std::uint8_t*> whole_rows;
  Bytes unused;
  sum.terms(row_bytes).each_term(0, [&](std::uint64_t row, std::uint8_t factor) {
    const std::size_t to = std::min<std::uint64_t>(row_bytes, sum.window.end - row * row_bytes);
    const std::size_t from = left_out ? left_out(row, to) : 0;
    const ByteView bytes =
        buffer.read(buffer.row_start(row) + static_cast<Position>(from), to - from, unused);
    if (bytes.size() < row_bytes) return wire::add_multiple(factor, bytes, std::span(total).subspan(from));
    factors.push_back(factor);
    whole_rows.push_back(bytes.data());
  });
  wire::add_multiples(factors, whole_rows, total);
  return total;
}

}  // namespace kestrel::repair
