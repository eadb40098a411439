// The broadcaster's part in splitting a channel off while the feed runs.
#pragma once

#include "server/sequencer/delivery_watermark.h"
#include "server/store/copy_cursor.h"
#include "server/uplink/transmitter.h"

namespace kestrel::engine {

/// A schema with filling routes starts it. Their keys are copied in the background, while the planner gives
/// every write to both channels. Once the whole copy has aired, the next schema switches the routes, and the
/// old copies are removed. The stores say how far that has come, so any broadcaster can go on with it.
class ChannelSplit {
 public:
  /// What the next version may copy or remove. `version_bytes` is the air that the link has for each version.
  store::CopyWork next_work(const store::ChannelStores& stores, const broadcast::LinkRoom& room,
                            double version_bytes);
  /// The schema that switches the routes, once terminals can have every record from the new channels.
  std::optional<Schema> switched_schema(const store::ChannelStores& stores,
                                        const sequencer::Watermarks& watermarks,
                                        uplink::Transmitter& transmitter, Instant now);

 private:
  store::CopyCursor cursor_;
  std::size_t versions_waited_ = 0;
  std::optional<Version> filled_at_;
};

/// Whether an operator may ask for that table: the present one, or that with new channels that are all
/// filling, while no other is.
bool may_follow(const ChannelTable& present, const ChannelTable& later);

}  // namespace kestrel::engine
