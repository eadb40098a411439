// What gRPC needs of the whole process.
#pragma once

namespace kestrel {

/// Call first in main, before any thread starts.
void prepare_process_for_rpc();

}  // namespace kestrel
