// Tells a numbered batch that follows a hole what else is wrong with it.
#pragma once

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

 private:
  std::size_t values_left_ = 200'000;  ///< Nothing has admitted the work of reading them.
};

}  // namespace kestrel::sequencer
