// Two packets' digests at once, in little more than the time of one.
#pragma once

#include "format/wire/keys.h"

namespace kestrel::wire {

/// What short_digest_of() gives for each.
std::array<ShortDigest, 2> short_digests_of(ByteView first, ByteView second);

}  // namespace kestrel::wire
