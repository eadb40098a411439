// Takes a store back over one version, which was written before it had committed.
#pragma once

#include "server/store/channel_stores.h"

namespace kestrel::store {

/// Applying a version notes what its edits and removals replace. This keeps the rest.
class Retreat {
 public:
  /// Just before `changes` are applied to `store`.
  Retreat(const Store& store, const FlatChanges& changes);

  /// For changes that the store's last version has applied. Every record, id and range is then as it was. The
  /// groups that they touched count as changed at the version before. `past` follows that store, if given.
  void take_back(ChannelStores& stores, ChannelIndex channel, const FlatChanges& changes,
                 const ForEach& for_each = nullptr, PastVersion* past = nullptr) const;

 private:
  std::vector<RangeChange> ranges_;  ///< These put the pages' bounds back.
};

}  // namespace kestrel::store
