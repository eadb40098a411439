// Finds the background work of splitting a channel: keys to copy into the new one, and then to take out of
// the old.
#pragma once

#include "server/store/channel_stores.h"

namespace kestrel::store {

/// Keys whose spare copies in one channel are to be made, or removed.
struct CopyWork {
  ChannelIndex channel = kRestChannel;
  bool removes = false;
  std::vector<std::string> keys;
  bool goes_first = false;  ///< Batches wait for the next version, if it has no room beside them.
};

/// It passes a key only once the committed stores show its work done, and every key that is listed behind it
/// is mirrored. So work that does not commit is simply given again, and the cursor need not be in the log: a
/// new broadcaster starts from the first key.
class CopyCursor {
 public:
  /// The next keys, with records of about `bytes` in all, and at least one unless none turns up in a short
  /// search.
  CopyWork next(const ChannelStores& stores, std::size_t bytes);
  /// Whether channels are filling under that schema, and have been found to hold every key of theirs.
  [[nodiscard]] bool has_filled(const Schema& schema) const;

 private:
  struct Stretch {
    KeyRange left;
    ChannelIndex holder = kRestChannel;
    std::optional<ChannelIndex> copied_to;  ///< Without it, the holder's records there are spare copies.
  };

  void start(const ChannelStores& stores);

  std::optional<ChannelTable> table_;
  std::deque<Stretch> stretches_;
};

}  // namespace kestrel::store
