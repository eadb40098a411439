#include "terminal/core/saved_channels.h"

#include "terminal/cache/saved_cache.h"

namespace kestrel::core {

void save_channels(const HeardChannels& channels, const std::function<void(ByteView)>& write) {
  const FollowedFeed& feed = channels.feed();
  const FollowedLineage& lineage = feed.lineage();
  for (const ChannelIndex index : channels.heard()) {
    const LocalCache* cache = channels.find(index)->tuner().cache();
    if (cache == nullptr) continue;
    if (index != kRestChannel) write({&index, 1});
    save_local_cache(feed.settings().feed, lineage.origin(), lineage.source_of_cache(), *cache, write);
  }
}

void ChannelRestorer::take(ByteView piece, HeardChannels& channels) {
  if (piece.size() == 1 && piece.front() > index_) {
    index_ = piece.front();
    stage_ = Stage::kNotBegun;
    return;
  }
  FollowedFeed& feed = channels.feed();
  HeardChannel* channel = channels.find(index_);
  const Stage stage = std::exchange(stage_, Stage::kIgnoring);
  if (stage == Stage::kIgnoring || channel == nullptr) return;
  if (stage == Stage::kNotBegun) {
    std::optional<SavedHeading> heading = read_saved_heading(feed.settings().feed, piece);
    if (!heading || !feed.follow(heading->origin, heading->source, feed.started())) return;
    feed.take_schema(std::move(heading->schema));
    channel->tuner().resume();
  } else {
    restore_piece(piece, *channel->tuner().cache());
    channels.fit(feed.started());
  }
  stage_ = Stage::kTaking;
}

}  // namespace kestrel::core
