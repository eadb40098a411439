#include "terminal/cache/spilled_records.h"

namespace kestrel::core {
namespace {

constexpr Duration kSpillWeighingInterval = std::chrono::seconds(1);

}  // namespace

bool SpilledRecords::is_wanted(RecordId id) const {
  for (GroupSet groups = groups_; groups != 0;) {
    if (pages_.usable(take_lowest(groups), id) == nullptr)
      return market_.claim_of(page_of(id)) == OwnMarket::Claim::kKept;
  }
  return false;
}

void SpilledRecords::weigh(Held& held) {
  bytes_ -= std::exchange(held.bytes, TrackedItems::kItemBytes + held.item->values.memory_bytes());
  bytes_ += held.bytes;
}

void SpilledRecords::consider(RecordId id) {
  if (bytes_ < most_bytes_ && !held_.contains(id) && is_wanted(id))
    weigh(held_[id] = {&items_.hold(id, groups_)});
}

SpilledRecords::HeldItems::iterator SpilledRecords::let_go(HeldItems::iterator held) {
  bytes_ -= held->second.bytes;
  items_.release(held->first);
  return held_.erase(held);
}

void SpilledRecords::give_up(std::size_t bytes) {
  for (const std::size_t left = bytes_ - std::min(bytes, bytes_); bytes_ > left;)
    let_go(std::prev(held_.end()));
}

void SpilledRecords::maintain(GroupSet known, Instant now) {
  if (const GroupSet live = disks_.live_groups() & known; std::exchange(groups_, live) != live)
    give_up(bytes_);
  if (now - maintained_ < kSpillWeighingInterval) return;
  maintained_ = now;
  for (auto held = held_.begin(); held != held_.end();) {
    weigh(held->second);
    held = is_wanted(held->first) ? std::next(held) : let_go(held);
  }
  give_up(bytes_ - std::min(bytes_, most_bytes_));
}

}  // namespace kestrel::core
