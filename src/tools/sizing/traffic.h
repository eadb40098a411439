// The updates under which a market is sized.
#pragma once

#include <deque>
#include <random>

#include "base/record/batch.h"
#include "server/store/channel_stores.h"
#include "tools/importer/record_set.h"

namespace kestrel::sizing {

struct Traffic {
  double updates_per_second = 0;
  /// One update a row, in order. A field without a value is left alone. If it is empty, updates are made up.
  importer::RecordSet sample;
};

/// Alternates between playing a sample and undoing it, since playing it twice in a row would change
/// nothing. Without a sample, each update moves the numbers in the first group of a record that is drawn at
/// random. If there are none, one of its texts there becomes another record's.
class UpdateSource {
 public:
  /// Both outlive it.
  UpdateSource(const Traffic& traffic, const store::ChannelStores& store)
      : traffic_(traffic), store_(store) {}

  /// The next version's updates. The store must have taken the ones before. Throws InputError if they are
  /// more than the sample has, since they would then cancel each other.
  Batch take(std::size_t count);

 private:
  Row drawn();
  Command made_up();
  Command sampled();

  const Traffic& traffic_;
  const store::ChannelStores& store_;
  std::mt19937_64 random_{1};  // NOLINT(cert-*): the same files must give the same figures
  std::size_t next_row_ = 0;
  std::deque<Command> undo_;
};

}  // namespace kestrel::sizing
