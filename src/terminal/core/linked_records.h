// Gathers the records that a snapshot's first read links to, while that read waits for the air.
//
// A program that follows those links would otherwise wait a second time. Links may change meanwhile, so such
// a snapshot takes its version as the gathering begins. Until it has answered, it may give that up again.
#pragma once

#include "terminal/core/spanning_read.h"

namespace kestrel::core {

class LinkedRecords {
 public:
  /// `channels` must outlive it.
  explicit LinkedRecords(HeardChannels& channels) : channels_(channels) {}

  /// Call for a read that waits, and whose snapshot has no version. Returns whether it has begun to gather
  /// records that are not in hand. Throws FormatError.
  bool gather(const SpanningRead& read, Instant now);
  /// An early version needs old values, which may not be airing. So once a snapshot with one has aborted,
  /// none is taken for as long as its retries may need.
  void aborted(PinId pin, Instant retries_end);
  void release(PinId pin);

 private:
  struct Gathering {
    Instant next_try;
    std::optional<SpanningRead> read;
  };

  /// The records of a query, if the cache has them all.
  std::optional<RecordTable> look_up(Query query);
  /// The listed keys that a read's fields of the first group hold, if the cache can tell.
  std::optional<std::vector<std::string>> links_of(const SpanningRead& read);

  HeardChannels& channels_;
  std::map<PinId, Gathering> by_pin_;
  Instant rests_until_;
};

}  // namespace kestrel::core
