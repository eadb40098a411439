// A move that its new machine makes when it first starts, so that the old one works until then.
#pragma once

#include <functional>

#include "server/settings/server_config.h"

namespace kestrel::admin {

/// While a bundle's move has yet to be made, this holds a second bundle of its server at the old address.
/// That has the certificate with which the move is asked for, and which the move revokes.
inline std::filesystem::path move_folder_of(const std::filesystem::path& bundle) { return bundle / "move"; }

/// Makes any move that the bundle of `file` holds, and gives `config` the list that results. It logs what it
/// waits for, until `gives_up`. The server is displaced if it has since been removed, or moved elsewhere.
/// `try_machine` is called before the old machine is touched, and throws if the server could not run here.
void make_prepared_move(const std::filesystem::path& file, settings::ServerConfig& config,
                        const std::function<void(const settings::ServerConfig&)>& try_machine,
                        const std::function<bool()>& gives_up);

}  // namespace kestrel::admin
