#include "server/engine/channel_split.h"

namespace kestrel::engine {
namespace {

/// Of the link, counting records before they are coded.
constexpr double kCopyingShare = 0.2;
/// While publishers fill the link, it still gets one version in so many. Under a cap it gets fewer.
constexpr std::size_t kVersionsForEachTurn = 4;

}  // namespace

store::CopyWork ChannelSplit::next_work(const store::ChannelStores& stores, const broadcast::LinkRoom& room,
                                        double version_bytes) {
  store::CopyWork work = cursor_.next(stores, static_cast<std::size_t>(kCopyingShare * version_bytes));
  const broadcast::ReportRoom& own = room.channels[work.channel];
  const bool publishers_need_air = own.room < own.largest || room.link.room < room.link.largest;
  if (work.keys.empty() || !publishers_need_air) return work;
  if (++versions_waited_ * own.largest < kVersionsForEachTurn * room.link.largest) return {};
  versions_waited_ = 0;
  work.goes_first = true;
  return work;
}

std::optional<Schema> ChannelSplit::switched_schema(const store::ChannelStores& stores,
                                                    const sequencer::Watermarks& watermarks,
                                                    uplink::Transmitter& transmitter, Instant now) {
  if (!cursor_.has_filled(stores.schema())) {
    filled_at_.reset();
    return std::nullopt;
  }
  const Version filled_at = filled_at_.emplace(filled_at_.value_or(stores.version()));
  ChannelSet unaired = stores.schema().channels.filling();
  transmitter.with_multiplex([&](broadcast::Multiplex& multiplex) {
    for (const ChannelIndex channel : stores.schema().channels.filling()) {
      const bool heard = watermarks[channel].heard >= filled_at && !watermarks[channel].awaits_pages();
      if (heard && multiplex[channel].has_reaired(filled_at, now)) unaired.remove(channel);
    }
  });
  if (!unaired.empty()) return std::nullopt;
  Schema switched = stores.schema();
  ++switched.version;
  for (KeyRoute& route : switched.channels.routes) route.since = std::min(route.since, switched.version);
  return switched;
}

bool may_follow(const ChannelTable& present, const ChannelTable& later) {
  if (later == present) return true;
  ChannelTable kept = later;
  std::erase_if(kept.routes,
                [&](const KeyRoute& route) { return route.filling() && route.channel >= present.count(); });
  return present.filling().empty() && kept.routes == present.routes && later.count() > present.count() &&
         later.names_of(present.all()) == present.names_of(present.all());
}

}  // namespace kestrel::engine
