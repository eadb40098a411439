#include "server/etcd_log/rpc_process.h"

#include <absl/synchronization/mutex.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <iterator>
#include <vector>

// They are LeakSanitizer's, if that is linked.
// NOLINTBEGIN(*-reserved-identifier,cert-dcl*,readability-identifier-naming)
extern "C" [[gnu::weak]] void __lsan_do_leak_check();
extern "C" [[gnu::weak]] void __lsan_register_root_region(const void* begin, std::size_t size);
// NOLINTEND(*-reserved-identifier,cert-dcl*,readability-identifier-naming)

namespace kestrel::etcd_log {
namespace {

/// Covers an idle thread's frames, and its thread-local data above them.
constexpr std::size_t kIdleStackBytes = 65'536;

/// Clang 16's leak check skips a live thread whose id an ended one once had, and reports all that it holds.
/// So it is shown the stacks of the threads that gRPC leaves waiting.
void check_for_leaks() {
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    std::ifstream file(thread.path() / "syscall");
    // A waiting thread's line ends with its stack pointer and its program counter.
    const std::vector<std::string> words(std::istream_iterator<std::string>(file), {});
    if (words.size() < 3) continue;
    const std::uintptr_t stack = std::stoull(words[words.size() - 2], nullptr, 16);
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    __lsan_register_root_region(reinterpret_cast<const void*>(stack), kIdleStackBytes);
  }
  __lsan_do_leak_check();
}

}  // namespace

void prepare_process_for_rpc() {
  // gRPC's own resolver waits for DNS even when /etc/hosts has the name, so a DNS outage would part the
  // servers.
  setenv("GRPC_DNS_RESOLVER", "native", 1);  // NOLINT(concurrency-mt-unsafe)
  // Debian's Abseil looks for deadlocks at each of gRPC's locks, under one spin lock for the whole process.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
}

void end_process(int status) {
  std::cout.flush();
  static_cast<void>(std::fflush(nullptr));
  if (status == EXIT_SUCCESS && std::ferror(stdout) != 0) {
    std::cerr << "kestrel: the output could not be written\n";
    status = EXIT_FAILURE;
  }
  if (__lsan_do_leak_check != nullptr) check_for_leaks();
  std::_Exit(status);
}

}  // namespace kestrel::etcd_log
