// The most packet loss that a link has the air to protect reports against.
#pragma once

#include "server/broadcast/air_settings.h"

namespace kestrel::broadcast {

/// The settings' own `design_loss` if the link bears it, and otherwise the most whole percent that it does.
/// Past that, the seals of empty reports alone fill the air, and every write would be refused.
double bearable_loss(AirSettings settings);

}  // namespace kestrel::broadcast
