// Whose data folder this is. The log and what has been heard carry no feed's id, so the folder must.
#pragma once

#include "server/settings/server_config.h"

namespace kestrel::admin {

/// Call before a server uses the folder. Marks it as this feed's, or throws InputError if it is another's.
void claim_data_folder(const settings::ServerConfig& server);

/// Call before a tool uses the folder. Throws InputError if it is another feed's, or if the server's user
/// could not read what this process would write.
void check_data_folder(const settings::ServerConfig& server);

}  // namespace kestrel::admin
