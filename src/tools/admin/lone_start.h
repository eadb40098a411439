// A lone server cannot tell its disk from an old copy, so each of its starts may fork the feed's history.
#pragma once

#include "server/settings/server_config.h"

namespace kestrel::admin {

/// Call before a server starts. It undoes a restore that was cut short. If the server is its feed's only one,
/// this moves all that its disk holds, receipts included, to a new lineage, unless another site has
/// superseded it. Throws InputError if the server is running, or if its checkpoints and its log do not meet.
void renew_lone_lineage(const settings::ServerConfig& server);

}  // namespace kestrel::admin
