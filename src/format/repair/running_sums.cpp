#include "format/repair/running_sums.h"

#include "format/wire/galois.h"

namespace kestrel::repair {

void RunningSums::open(const RowSum& sum) {
  if (sum.window.first_row < end_) return;
  if (std::exchange(classes_, sum.window.classes) != sum.window.classes) sums_.clear();
  Running& running = sums_[{sum.row_class, sum.packet}] = {sum, Bytes(row_bytes_)};
  running.sum.window.end = UINT64_MAX;
}

void RunningSums::close(const RowSum& sum) {
  const auto found = sums_.find({sum.row_class, sum.packet});
  if (found == sums_.end()) return;
  found->second.sum.window.end = sum.window.end;
  if (end_ * row_bytes_ > sum.window.end || found->second.sum != sum) sums_.erase(found);
}

void RunningSums::add(std::uint64_t row, ByteView bytes) {
  end_ = std::max(end_, row + 1);
  const auto row_class = static_cast<std::uint8_t>(row % classes_);
  for (auto each = sums_.lower_bound({row_class, 0}); each != sums_.end() && each->first.first == row_class;
       ++each) {
    auto& [sum, total] = each->second;
    if (row >= sum.window.first_row && row * row_bytes_ < sum.window.end)
      wire::add_multiple(coefficient(sum.packet, row), bytes, total);
  }
}

std::optional<Bytes> RunningSums::take(const RowSum& sum) {
  auto found = sums_.extract({sum.row_class, sum.packet});
  if (found.empty() || found.mapped().sum != sum) return std::nullopt;
  return std::move(found.mapped().total);
}

void RunningSums::forget_before(std::uint64_t row) {
  std::erase_if(sums_, [row](const auto& running) { return running.second.sum.window.first_row < row; });
}

}  // namespace kestrel::repair
