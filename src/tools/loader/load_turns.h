// How loads that may change the same values wait for each other, and how the servers stop one that did not.
#pragma once

#include <thread>

#include "base/record/load_step.h"
#include "tools/importer/read_records.h"
#include "tools/loader/feed_link.h"

namespace kestrel::loader {

/// The turns that one load needs, with the counts that it expects them to have. Every batch of the load takes
/// them, so it is refused if another load has come between the comparison and that batch.
class LoadTurns {
 public:
  /// Two loads share a turn if both are rolls, or if they have a column and a namespace in common.
  LoadTurns(const importer::ImportedFile& file, bool is_roll);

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
  /// Throws Refusal if one of them has been taken since they were awaited.
  TurnHolder(const FeedAccess& access, LoadTurns& turns);

 private:
  FeedLink link_;
  std::jthread thread_;
};

bool is_turn_taken(const InputError& refusal);

}  // namespace kestrel::loader
