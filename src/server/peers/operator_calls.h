// What the operator's commands ask of the running servers. Failures throw with a message for the operator.
#pragma once

#include "base/record/schema.h"
#include "server/settings/server_config.h"

namespace kestrel::peers {

/// Every server's status as JSON, with the broadcaster and whether all is well.
std::string feed_status(const settings::ServerConfig& config);

/// Moves the broadcast, to any ready server if `successor` is empty. Gives the new broadcaster's name.
std::string hand_over(const settings::ServerConfig& config, const std::string& successor);

/// Adds the fields as one new group, and returns once that has committed.
Schema add_fields(const settings::ServerConfig& config, const std::vector<Field>& fields);

}  // namespace kestrel::peers
