// Publishes a plan: as one batch, or in parts that are paced to the air.
#pragma once

#include "tools/loader/batch_numbers.h"
#include "tools/loader/load_marks.h"
#include "tools/loader/load_turns.h"

namespace kestrel::loader {

/// All that one load sends.
struct Shipment {
  const Schema& schema;
  const importer::FileRecords& file;
  const LoadPlan& plan;
  const LoadMarks& marks;
  const LoadTurns& turns;
  BatchNumbers& numbers;  ///< It moves on only past a batch that is withdrawn.
};

/// Returns false if the feed cannot take it all in one batch. No try of that batch can commit afterwards.
bool send_at_once(FeedLink& link, const Shipment& shipment);

/// A record is never split between two batches, and drops come last. `on_progress` hears how many of the
/// plan's steps have been acknowledged.
void send_in_parts(FeedLink& link, const Shipment& shipment, double air_bytes_per_second,
                   const std::function<void(std::size_t)>& on_progress);

/// Sends the plan's `shared`, once its steps have committed.
void send_shares(FeedLink& link, const Shipment& shipment);

}  // namespace kestrel::loader
