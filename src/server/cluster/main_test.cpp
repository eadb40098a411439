// These tests use gRPC with TLS, so they start and end as the program does.
#include <gtest/gtest.h>

#include "server/etcd_log/rpc_process.h"

// These tests end with connections that gRPC is still closing, which can seem lost. Servers have no such
// exception.
// NOLINTNEXTLINE(*-reserved-identifier,cert-dcl*,readability-identifier-naming)
extern "C" const char* __lsan_default_suppressions() { return "leak:grpc_core::Subchannel::Create\n"; }

int main(int count, char** arguments) {
  kestrel::etcd_log::prepare_process_for_rpc();
  testing::InitGoogleTest(&count, arguments);
  kestrel::etcd_log::end_process(RUN_ALL_TESTS());
}
