// What gRPC needs of the whole process.
#pragma once

namespace kestrel::etcd_log {

/// Call first in main, before any thread starts.
void prepare_process_for_rpc();

}  // namespace kestrel::etcd_log
