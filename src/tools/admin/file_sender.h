// Feeds the broadcaster the packets of files, whichever server that is, and has the feed offer those that are
// releases.
#pragma once

#include "server/broadcast/file_queue.h"
#include "server/settings/server_config.h"
#include "tools/admin/file_source.h"

namespace kestrel::admin {

/// `terms` has no bodies. Runs until a stop signal, and outlasts any failure of the servers, which it logs.
/// Throws InputError if the feed refuses a file, or has withdrawn them all.
void send_files(settings::ServerConfig config, std::vector<FileSource> sources, broadcast::FileOffer terms);

}  // namespace kestrel::admin
