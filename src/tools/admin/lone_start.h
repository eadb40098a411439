// What a server does to its disk before it starts. Most is for a lone one, which no other can help.
#pragma once

#include "server/settings/server_config.h"

namespace kestrel::admin {

/// Call before a server starts. It undoes a restore that was cut short. If the server is its feed's only one,
/// and its feed time is ahead of its clock, this moves all that its disk holds, receipts included, to a
/// lineage whose time starts afresh. Throws InputError if the server is running, or if its checkpoints and
/// its log do not meet.
void prepare_disk(const settings::ServerConfig& server);

}  // namespace kestrel::admin
