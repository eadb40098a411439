#include "format/repair/sum_code.h"

#include "format/wire/vector_registers.h"

namespace kestrel::repair {

Sum::Sum(std::uint64_t seed, std::uint64_t first, std::uint64_t end, std::uint8_t class_bits,
         std::uint8_t row_class, bool is_short)
    : seed_(seed),
      end_(end),
      reach_(static_cast<std::uint32_t>(end - first)),
      class_bits_(class_bits),
      row_class_(row_class),
      is_short_(is_short || reach_ <= kShortReach << class_bits) {}

Sum::Sum(const wire::BulkWindow& window, std::uint64_t end, std::uint8_t number, std::uint32_t short_rows)
    : seed_(end << kNumberBits | number), end_(end), class_bits_(window.class_bits) {
  const std::uint64_t place = end / window.spacing + number - 1;
  row_class_ = static_cast<std::uint8_t>(place % window.classes());
  const bool is_extra = number > 1 || end % window.spacing != 0;
  std::uint64_t reach = window.reach;
  if (is_extra || ((place >> class_bits_) + row_class_) % kSumsForEachShort == 0)
    reach = std::min(window.reach, (is_extra ? kExtraReach : short_rows) << class_bits_);
  is_short_ = reach <= kShortReach << class_bits_;
  reach_ = static_cast<std::uint32_t>(std::min(reach, end - (window.next_row - window.rows)));
}

wire::Checksum write_check(std::uint64_t row, std::span<std::uint8_t> with_check) {
  const wire::Checksum checksum = wire::checksum_of(with_check.first(with_check.size() - kCheckBytes));
  wire::clear_upper_vectors();
  const wire::Checksum check = std::max(scramble(row, checksum), kLeastCheck);
  std::memcpy(with_check.last(kCheckBytes).data(), &check, kCheckBytes);
  return check;
}

wire::Checksum read_check(ByteView with_check) {
  return Reader(with_check.last(kCheckBytes)).fixed<wire::Checksum>();
}

}  // namespace kestrel::repair
