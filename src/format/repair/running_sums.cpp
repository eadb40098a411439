#include "format/repair/running_sums.h"

#include "format/wire/galois.h"

namespace kestrel::repair {

void RunningSums::open(const Sum& sum) {
  if (const std::size_t classes = std::size_t{1} << sum.class_bits(); by_class_.size() != classes) {
    by_class_.assign(classes, {});
    count_ = 0;
  }
  by_class_[sum.row_class()].push_back({sum, Bytes(row_bytes_)});
  ++count_;
}

void RunningSums::add(std::uint64_t row, ByteView bytes) {
  if (count_ == 0) return;
  for (auto& [sum, total] : by_class_[row & (by_class_.size() - 1)]) {
    if (const std::uint8_t factor = sum.factor_of(row); factor != 0) wire::add_multiple(factor, bytes, total);
  }
}

bool RunningSums::has(const Sum& sum) const {
  return std::ranges::count(by_class_[sum.row_class() & (by_class_.size() - 1)], sum, &Running::sum) > 0;
}

std::optional<Bytes> RunningSums::take(const Sum& sum) {
  std::vector<Running>& sums = by_class_[sum.row_class() & (by_class_.size() - 1)];
  const auto found = std::ranges::find(sums, sum, &Running::sum);
  if (found == sums.end()) return std::nullopt;
  std::swap(*found, sums.back());
  Bytes total = std::move(sums.back().total);
  sums.pop_back();
  --count_;
  return total;
}

}  // namespace kestrel::repair
