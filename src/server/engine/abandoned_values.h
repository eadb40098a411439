// Finds the values that a publisher's narrower rights have left behind, and that no heir of it may write.
#pragma once

#include "server/publishers/silence.h"
#include "server/store/channel_stores.h"

namespace kestrel::engine {

/// They are as frozen as a silent publisher's, so answers name it for them although it lives.
class AbandonedValues {
 public:
  /// By publisher. It looks again when the publishers have changed, and otherwise only now and then.
  const WriteScopes& scopes(const publishers::Silence& silence, const publishers::PublisherTable& table,
                            const store::ChannelStores& store);

 private:
  WriteScopes scopes_;
  std::uint64_t revision_ = 0;
  Version due_ = 0;
};

}  // namespace kestrel::engine
