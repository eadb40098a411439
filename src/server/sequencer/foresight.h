// Tells a numbered batch that follows a hole what else is wrong with it.
#pragma once

#include <memory>
#include <unordered_set>

#include "base/record/batch.h"
#include "server/publishers/receipt.h"
#include "server/store/channel_stores.h"

namespace kestrel::sequencer {

/// Ticks go on for a key that has been delisted, or whose record is full. If each refusal showed only in its
/// turn, it would cost its publisher a round trip. One of these serves one version.
class Foresight {
 public:
  /// What the batch would get if the store stayed as it is. It may overlook a refusal.
  std::optional<publishers::Receipt> refusal_of(const Batch& batch, const store::ChannelStores& store);

  /// Call with each numbered batch that the version takes, since the store does not show it yet.
  void note_taken(std::shared_ptr<const Batch> batch) { taken_.push_back(std::move(batch)); }

 private:
  /// Whether one of those sets a text of the key, clears a field of it or deletes it.
  bool may_be_shortened(std::string_view key);

  std::vector<std::shared_ptr<const Batch>> taken_;
  std::size_t searched_ = 0;                        ///< Of those batches.
  std::unordered_set<std::string_view> shortened_;  ///< The keys that were found in them.
  std::size_t values_left_ = 200'000;               ///< Nothing has admitted the work of reading them.
};

}  // namespace kestrel::sequencer
