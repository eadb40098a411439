#include "broadcast/hot_records.h"

#include <algorithm>
#include <array>

#include "codec/edit_log.h"

namespace kestrel {
namespace {

// Fewer changes than this between two choices are chance, not heat.
constexpr std::size_t kLeastChanges = 4;

}  // namespace

void HotRecords::count_changes(const Changes& changes) {
  for (std::span<const Edit> edits = changes.edits; !edits.empty();) {
    const RecordId id = take_record(edits).front().id;
    if (id >= changes_.size()) changes_.resize(record_id(page_of(id) + 1, 0));
    if (changes_[id] < UINT8_MAX) ++changes_[id];
  }
}

void HotRecords::choose(const Store& store, const std::vector<std::string>& popular_keys, std::size_t most) {
  ids_.clear();
  for (auto key = popular_keys.begin(); key != popular_keys.end() && ids_.size() < most; ++key) {
    if (const std::optional<RecordId> id = store.find(*key)) ids_.push_back(*id);
  }

  std::array<std::size_t, UINT8_MAX + 1> records_with{};
  for (const std::uint8_t count : changes_) {
    if (count >= kLeastChanges) ++records_with[count];
  }
  std::size_t least = records_with.size();
  for (std::size_t total = ids_.size(); least > kLeastChanges && total + records_with[least - 1] <= most;) {
    total += records_with[--least];
  }
  for (std::size_t id = 0; id < changes_.size(); ++id) {
    if (changes_[id] >= least) ids_.push_back(static_cast<RecordId>(id));
    changes_[id] /= 2;
  }
  std::ranges::sort(ids_);
  ids_.erase(std::unique(ids_.begin(), ids_.end()), ids_.end());
}

}  // namespace kestrel
