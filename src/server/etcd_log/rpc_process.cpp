#include "server/etcd_log/rpc_process.h"

#include <cstdio>
#include <cstdlib>
#include <iostream>

// It is LeakSanitizer's, if that is linked.
// NOLINTNEXTLINE(*-reserved-identifier,cert-dcl*,readability-identifier-naming)
extern "C" [[gnu::weak]] void __lsan_do_leak_check();

namespace kestrel::etcd_log {

void prepare_process_for_rpc() {
  // gRPC's own resolver waits for DNS even when /etc/hosts has the name, so a DNS outage would part the
  // servers.
  setenv("GRPC_DNS_RESOLVER", "native", 1);  // NOLINT(concurrency-mt-unsafe)
}

void end_process(int status) {
  std::cout.flush();
  static_cast<void>(std::fflush(nullptr));
  if (__lsan_do_leak_check != nullptr) __lsan_do_leak_check();
  std::_Exit(status);
}

}  // namespace kestrel::etcd_log
