// The seats of an encrypted bench: a vendor's 300,000, with two weeks' cut-offs among them.
#pragma once

#include "lab/bench/run/servers.h"

namespace kestrel::lab::bench {

/// Commits them, waits for the cut-offs, and gives each terminal of the run a seat for its own channels.
/// The seat beside the feed's terminal file has every channel.
void seat_terminals(const Servers& servers, const workload::LinkProfile& link,
                    const recording::RunFolder& run);

}  // namespace kestrel::lab::bench
