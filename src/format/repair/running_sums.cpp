#include "format/repair/running_sums.h"

#include "base/record/assert.h"
#include "base/record/prefetch.h"
#include "format/wire/galois.h"

namespace kestrel::repair {
namespace {

/// So many rows stay in the processor's cache while they are added to one sum after another.
constexpr std::size_t kMostWaitingRows = 48;
/// A waiting row takes as much memory as a sum, so there is at most one for this many.
constexpr std::size_t kSumsForEachWaitingRow = 4;

}  // namespace

void RunningSums::open(const Sum& sum) {
  if (const std::size_t classes = std::size_t{1} << sum.class_bits(); by_class_.size() != classes) {
    by_class_.assign(classes, {});
    count_ = 0;
  }
  class_of(sum.row_class()).sums.push_back({sum, Bytes(row_bytes_)});
  ++count_;
}

void RunningSums::Class::add_waiting_to(Running& running) const {
  std::array<std::uint8_t, kMostWaitingRows> factors{};
  std::array<const std::uint8_t*, kMostWaitingRows> rows{};
  std::size_t terms = 0;
  for (std::size_t at = 0; at < waiting.size(); ++at) {
    factors[terms] = running.sum.factor_of(waiting[at]);
    rows[terms] = &waiting_bytes[at * running.total.size()];
    terms += factors[terms] != 0 ? 1 : 0;
  }
  wire::add_multiples(std::span(factors).first(terms), std::span(rows).first(terms), running.total);
}

void RunningSums::Class::add_waiting() {
  for (std::size_t at = 0; at < sums.size() && !waiting.empty(); ++at) {
    if (at + 1 < sums.size()) prefetch(sums[at + 1].total);
    add_waiting_to(sums[at]);
  }
  waiting.clear();
  waiting_bytes.clear();
}

void RunningSums::add(std::uint64_t row, ByteView bytes) {
  Class& own = class_of(row);
  if (own.sums.empty()) return;
  KESTREL_ASSERT(bytes.size() == row_bytes_);
  const std::size_t most = std::min({own.sums.size() / kSumsForEachWaitingRow, kMostWaitingRows,
                                     most_waiting_bytes_ / row_bytes_ / by_class_.size()});
  if (most < 2) {
    for (auto& [sum, total] : own.sums) wire::add_multiple(sum.factor_of(row), bytes, total);
    return;
  }
  if (own.waiting.size() >= most) own.add_waiting();
  own.waiting_bytes.reserve(most * row_bytes_);
  own.waiting.push_back(row);
  Writer(own.waiting_bytes).raw(bytes);
}

void RunningSums::Class::shrink() {
  if (sums.size() * 2 < sums.capacity()) sums.shrink_to_fit();
  if (waiting_bytes.capacity() == 0 || (!sums.empty() && waiting_bytes.capacity() * kSumsForEachWaitingRow <=
                                                             2 * sums.size() * sums.front().total.size()))
    return;
  add_waiting();
  waiting_bytes = Bytes();
}

void RunningSums::free_waiting_rows() {
  for (Class& each : by_class_) {
    each.add_waiting();
    each.waiting_bytes = Bytes();
  }
}

bool RunningSums::has(const Sum& sum) const {
  return std::ranges::count(by_class_[sum.row_class() & (by_class_.size() - 1)].sums, sum, &Running::sum) > 0;
}

std::optional<RunningSums::Running> RunningSums::remove(const Sum& sum) {
  std::vector<Running>& sums = class_of(sum.row_class()).sums;
  const auto found = std::ranges::find(sums, sum, &Running::sum);
  if (found == sums.end()) return std::nullopt;
  std::swap(*found, sums.back());
  Running running = std::move(sums.back());
  sums.pop_back();
  --count_;
  return running;
}

std::optional<Bytes> RunningSums::take(const Sum& sum) {
  std::optional<Running> running = remove(sum);
  if (!running) return std::nullopt;
  class_of(sum.row_class()).add_waiting_to(*running);
  return std::move(running->total);
}

std::size_t RunningSums::memory_bytes() const {
  std::size_t bytes = count_ * bytes_for_each();
  for (const Class& each : by_class_) bytes += each.waiting_bytes.capacity();
  return bytes;
}

}  // namespace kestrel::repair
