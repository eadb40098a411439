#include "format/repair/running_sums.h"

#include "format/wire/galois.h"

namespace kestrel::repair {

void RunningSums::open(const RowSum& sum) {
  if (sum.window.first_row < end_) return;
  Running& running = sums_[sum.packet] = {sum, Bytes(row_bytes_)};
  running.sum.window.end = UINT64_MAX;
}

void RunningSums::close(const RowSum& sum) {
  const auto found = sums_.find(sum.packet);
  if (found == sums_.end()) return;
  found->second.sum.window.end = sum.window.end;
  if (end_ * row_bytes_ > sum.window.end || found->second.sum != sum) sums_.erase(found);
}

void RunningSums::add(std::uint64_t row, ByteView bytes) {
  end_ = std::max(end_, row + 1);
  for (auto& [seed, running] : sums_) {
    const auto& [first_row, end, classes] = running.sum.window;
    if (row >= first_row && row * row_bytes_ < end && row % classes == running.sum.row_class)
      wire::add_multiple(coefficient(seed, row), bytes, running.total);
  }
}

std::optional<Bytes> RunningSums::take(const RowSum& sum) {
  auto found = sums_.extract(sum.packet);
  if (found.empty() || found.mapped().sum != sum) return std::nullopt;
  return std::move(found.mapped().total);
}

void RunningSums::forget_before(std::uint64_t row) {
  std::erase_if(sums_, [row](const auto& running) { return running.second.sum.window.first_row < row; });
}

}  // namespace kestrel::repair
