// Tidies the processor's vector registers after a call to ISA-L.
#pragma once

namespace kestrel::wire {

/// ISA-L leaves their upper halves in use. Intel's processors then stall the next SSE instruction and the
/// next call, for five times as long as a packet's checksum takes.
void clear_upper_vectors();

}  // namespace kestrel::wire
