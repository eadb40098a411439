#include "terminal/cache/ring_cutter.h"

namespace kestrel::core {
namespace {

/// A report is due each time that this part of the ring's size has arrived.
constexpr std::size_t kDueDivisor = 6;
/// Bytes that may be cut for each that arrives. It is enough to catch up after a rest.
constexpr std::int64_t kBudgetForEachByte = 8;
/// Each call has this much besides, so that a feed which has fallen quiet is still worked through.
constexpr std::int64_t kLeastBudget = 32'000;
/// Any cut takes about as long as this many further bytes would.
constexpr std::int64_t kCostOfCut = 500;
constexpr double kWeightOfReport = 1.0 / 256;

}  // namespace

void RingCutter::cut_if_due(Version version, std::size_t due_bytes) {
  const ReportRing::Entry& entry = ring_.at(version);
  if (entry.remains && (entry.groups == 0 || ring_.received_bytes() - entry.cut_at < due_bytes)) return;
  budget_ -= kCostOfCut + (entry.remains ? std::ssize(*entry.remains) : entry.record.size);
  const double weight = entry.remains || entry.groups == 0 ? 0 : kWeightOfReport;
  chunks_in_report_ *= 1 - weight;
  ring_.cut(version, [&](std::span<const RecordId> ids, GroupSet groups) {
    chunks_in_report_ += weight;
    return pages_.any_older(ids, groups & ~only(kKeyGroup), version);
  });
}

void RingCutter::cut_some(Version through, bool seldom) {
  const std::size_t due_bytes = ring_.memory_bytes() / (seldom ? 1 : kDueDivisor);
  const std::uint64_t arrived = ring_.received_bytes() - std::exchange(paid_for_, ring_.received_bytes());
  budget_ = std::min<std::int64_t>(budget_, 0) + kLeastBudget +
            kBudgetForEachByte * static_cast<std::int64_t>(arrived);
  while (budget_ > 0 && ring_.tail() < through) cut_if_due(ring_.tail() + 1, due_bytes);
  for (Version left = ring_.tail() - ring_.start(); budget_ > 0 && left > 0; --left) {
    swept_ = (swept_ >= ring_.start() && swept_ < ring_.tail() ? swept_ : ring_.start()) + 1;
    cut_if_due(swept_, due_bytes);
  }
}

}  // namespace kestrel::core
