#include "server/etcd_log/rpc_process.h"

#include <openssl/crypto.h>

#include <cstdlib>

namespace kestrel::etcd_log {

void prepare_process_for_rpc() {
  // gRPC's own resolver waits for DNS even when /etc/hosts has the name, so a DNS outage would part the
  // servers.
  setenv("GRPC_DNS_RESOLVER", "native", 1);  // NOLINT(concurrency-mt-unsafe)
  // gRPC's threads outlive main, and one in a handshake would crash if OpenSSL were torn down under it.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

}  // namespace kestrel::etcd_log
