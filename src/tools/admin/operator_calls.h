// What the operator's commands ask of the running servers. Failures throw with a message for the operator.
#pragma once

#include <functional>

#include "base/record/schema.h"
#include "server/peers/peer_calls.h"
#include "server/seats/seat_state.h"
#include "server/settings/server_config.h"

namespace kestrel::admin {

/// Throws peers::PeerError if there is none.
peers::PeerClient present_broadcaster(const settings::ServerConfig& config);

/// Moves the broadcast, to any ready server if `successor` is empty. Gives the new broadcaster's name.
std::string hand_over(const settings::ServerConfig& config, const std::string& successor);

Schema live_schema(const settings::ServerConfig& config);

/// Commits what `change` makes of the live schema as its next version, unless that is no change. Gives the
/// schema once it has committed.
Schema change_schema(const settings::ServerConfig& config,
                     const std::function<Schema(const Schema&)>& change);

/// Returns once the channel carries its keys, however long that takes, unless the servers stop answering.
void await_filling(const settings::ServerConfig& config, ChannelIndex channel);

publishers::PublisherTable live_publishers(const settings::ServerConfig& config);

/// Commits what `change` makes of the live publishers, unless that is no change. If another change comes
/// first or another server takes over, `change` is called again, perhaps with a table that already has it.
void change_publishers(const settings::ServerConfig& config,
                       const std::function<void(publishers::PublisherTable&)>& change);

bool is_feed_frozen(const settings::ServerConfig& config);
/// Freezes the feed for a rebuild, or thaws it, and says whether it was frozen. Until it is thawed, it
/// commits no write, and none of the other changes here.
bool set_frozen(const settings::ServerConfig& config, bool is_frozen);

struct LiveSeats {
  seats::SeatState state;
  LineageRank lineage;
};
LiveSeats live_seats(const settings::ServerConfig& config);

/// Commits the change that `fill` makes for the live seats, and gives them as it leaves them. It is called
/// again if another change comes first or another server takes over, perhaps with seats that already have it.
seats::SeatState change_seats(const settings::ServerConfig& config,
                              const std::function<void(const seats::SeatState&, seats::SeatChange&)>& fill);
/// Returns once every cut-off of that state is in force, unless the servers stop answering.
void await_seats(const settings::ServerConfig& config, const seats::SeatState& state);

}  // namespace kestrel::admin
