// Which seats a new history has, and whether its air is encrypted.
#pragma once

#include "tools/admin/authority.h"

namespace kestrel::admin {

/// Gives a state that may have lost changes the operator's list of seats, and secrets that no seat has had.
/// The latest of the `memories` comes last. Gives lines for the operator. Throws InputError if the list is
/// missing, or if the air would be clear though the feed may have been encrypted.
std::string settle_seats(const settings::ServerConfig& config, const ChannelTable& channels, Past past,
                         std::span<const Memory> memories, const OperatorsWord& word, Memory& restored);

}  // namespace kestrel::admin
