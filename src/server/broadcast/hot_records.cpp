#include "server/broadcast/hot_records.h"

#include <algorithm>
#include <array>
#include <utility>

namespace kestrel::broadcast {
namespace {

// Fewer changes than this between two choices are chance, not heat.
constexpr std::size_t kLeastChanges = 4;

}  // namespace

void HotRecords::count_changes(const FlatChanges& changes) {
  constexpr std::size_t kAhead = 16;
  std::vector<RecordId> ids;
  for (const CellList& run : changes.runs) {
    if (run.cells.empty()) continue;
    ids.resize(run.cells.size());
    std::size_t last = 0;
    for (RecordId before = run.cells.front().id; const EditCell& cell : run.cells) {
      last += static_cast<std::size_t>(cell.id != std::exchange(before, cell.id));
      ids[last] = cell.id;
    }
    if (page_of(ids[last]) >= changes_.size()) changes_.resize(page_of(ids[last]) + 1);
    for (std::size_t at = 0; at <= last; ++at) {
      const RecordId later = ids[std::min(at + kAhead, last)];
      __builtin_prefetch(&changes_[page_of(later)][slot_of(later)]);
      std::uint8_t& count = changes_[page_of(ids[at])][slot_of(ids[at])];
      if (count < UINT8_MAX && ++count == kLeastChanges) busy_.push_back(ids[at]);
    }
  }
}

void HotRecords::choose(const store::Store& store, const std::vector<std::string>& popular_keys,
                        std::size_t most) {
  ids_.clear();
  for (auto key = popular_keys.begin(); key != popular_keys.end() && ids_.size() < most; ++key) {
    if (const std::optional<RecordId> id = store.find(*key)) ids_.push_back(*id);
  }

  std::array<std::size_t, UINT8_MAX + 1> records_with{};
  for (const RecordId id : busy_) ++records_with[changes_of(id)];
  std::size_t least = records_with.size();
  for (std::size_t total = ids_.size(); least > kLeastChanges && total + records_with[least - 1] <= most;) {
    total += records_with[--least];
  }
  std::ranges::copy_if(busy_, std::back_inserter(ids_), [&](RecordId id) { return changes_of(id) >= least; });
  halve_counts();
  std::ranges::sort(ids_);
  ids_.erase(std::unique(ids_.begin(), ids_.end()), ids_.end());
}

void HotRecords::halve_counts() {
  for (auto& page : changes_) {
    for (std::uint8_t& count : page) count /= 2;
  }
  std::erase_if(busy_, [&](RecordId id) { return changes_of(id) < kLeastChanges; });
}

}  // namespace kestrel::broadcast
