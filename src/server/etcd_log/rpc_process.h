// What gRPC needs of the whole process.
#pragma once

namespace kestrel::etcd_log {

/// Call first in main, before any thread starts.
void prepare_process_for_rpc();

/// Call in place of returning from main. gRPC's threads outlive main, so this runs no library's teardown
/// under them.
[[noreturn]] void end_process(int status);

}  // namespace kestrel::etcd_log
