// These tests use gRPC with TLS, so they start and end as the program does.
#include <gtest/gtest.h>

#include "server/etcd_log/rpc_process.h"

int main(int count, char** arguments) {
  kestrel::etcd_log::prepare_process_for_rpc();
  testing::InitGoogleTest(&count, arguments);
  kestrel::etcd_log::end_process(RUN_ALL_TESTS());
}
