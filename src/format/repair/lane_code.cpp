#include "format/repair/lane_code.h"

namespace kestrel::repair {

namespace {

/// The window has room for the rows among which the parity goes.
std::uint64_t span_of(const wire::LaneWindow& window) { return window.reach - window.reach / 64; }

}  // namespace

LaneSum::LaneSum(const wire::LaneWindow& window, std::uint64_t next, std::uint8_t number)
    : seed_(next << 8U | number), class_bits_(window.class_bits) {
  const std::uint64_t span = span_of(window);
  // Past the parity, a sum is an extra one of a slow lane, over the span so far.
  end_ = number <= count_before(window, next) ? next - next % span : next;
  first_ = std::max((end_ - std::min<std::uint64_t>(end_, 1)) / span * span, window.next_row - window.rows);
  row_class_ = static_cast<std::uint8_t>(number % window.classes());
}

std::uint32_t LaneSum::count_before(const wire::LaneWindow& window, std::uint64_t next) {
  const std::uint64_t span = span_of(window);
  const std::uint64_t parity = next < span ? 0 : (span + window.spacing - 1) / window.spacing;
  return std::min<std::uint64_t>(parity - std::min(parity, next % span * kSumsAfterRow), kSumsAfterRow);
}

wire::Checksum write_check(std::uint64_t row, std::span<std::uint8_t> with_check) {
  const wire::Checksum checksum = wire::checksum_of(with_check.first(with_check.size() - kCheckBytes));
  const wire::Checksum check = std::max(scramble(row, checksum), kLeastCheck);
  std::memcpy(with_check.last(kCheckBytes).data(), &check, kCheckBytes);
  return check;
}

wire::Checksum read_check(ByteView with_check) {
  return Reader(with_check.last(kCheckBytes)).fixed<wire::Checksum>();
}

}  // namespace kestrel::repair
