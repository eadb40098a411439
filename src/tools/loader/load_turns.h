// How loads that may change the same values wait for each other, and how the servers stop one that did not.
#pragma once

#include <thread>

#include "base/record/load_step.h"
#include "tools/importer/source_reader.h"
#include "tools/loader/feed_link.h"

namespace kestrel::loader {

/// The turns that one load needs, with the counts that it expects them to have. Every batch of the load takes
/// them, so it is refused if another load has come between the comparison and that batch.
class LoadTurns {
 public:
  /// Two loads share a turn if both drop keys, if both act for one source, or if they have a column and a
  /// namespace in common. `source` is empty for a load that lists no key.
  LoadTurns(const importer::FileRecords& file, std::string_view source, bool drops);

  /// Learns the counts, once no other load that holds one of the turns is moving.
  void await(FeedLink& link, const std::function<void()>& on_wait);
  /// The command for the next batch. The counts move on as if that had committed.
  std::string take(bool holds);

 private:
  [[nodiscard]] Turns ask(FeedLink& link) const;

  Turns counts_;
};

/// Holds turns on a link of its own, so that other loads wait while this one compares. The turns must be left
/// alone for as long as it lives.
class TurnHolder {
 public:
  /// Throws TurnTaken if one of them has been taken since they were awaited.
  TurnHolder(const FeedAccess& access, LoadTurns& turns);

 private:
  FeedLink link_;
  std::jthread thread_;
};

}  // namespace kestrel::loader
