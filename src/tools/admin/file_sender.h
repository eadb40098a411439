// Feeds the broadcaster the packets of files, whichever server that is.
#pragma once

#include "format/files/carousel.h"
#include "server/settings/server_config.h"

namespace kestrel::admin {

/// Runs until a stop signal, and outlasts any failure of the servers, which it logs. Throws InputError if the
/// broadcaster cannot carry those packets.
void send_files(const settings::ServerConfig& config, files::Carousel& carousel, double share,
                ChannelSet channels);

}  // namespace kestrel::admin
