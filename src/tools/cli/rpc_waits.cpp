// gRPC's condition variables sleep until a time of day, although its deadlines are on the monotonic clock. If
// the wall clock steps back, its timers and a server's stop then wait for as long as the step. The linker
// puts these in their place, wherever gRPC is linked statically.
#include <grpc/support/sync.h>
#include <grpc/support/time.h>

#include <chrono>
#include <condition_variable>

namespace {

struct RpcLock {
  gpr_mu* mutex;

  void lock() const { gpr_mu_lock(mutex); }
  void unlock() const { gpr_mu_unlock(mutex); }
};

std::condition_variable_any*& condition_in(gpr_cv* place) {
  static_assert(sizeof(gpr_cv) >= sizeof(void*));
  return *reinterpret_cast<std::condition_variable_any**>(place);
}

}  // namespace

// NOLINTBEGIN(*-reserved-identifier,cert-dcl*,readability-identifier-naming,*-owning-memory)
extern "C" {

void __wrap_gpr_cv_init(gpr_cv* place) { condition_in(place) = new std::condition_variable_any; }
void __wrap_gpr_cv_destroy(gpr_cv* place) { delete condition_in(place); }
void __wrap_gpr_cv_signal(gpr_cv* place) { condition_in(place)->notify_one(); }
void __wrap_gpr_cv_broadcast(gpr_cv* place) { condition_in(place)->notify_all(); }

/// Gives 1 if the deadline has passed.
int __wrap_gpr_cv_wait(gpr_cv* place, gpr_mu* mutex, gpr_timespec deadline) {
  constexpr std::chrono::seconds kEndless = std::chrono::years(100);
  RpcLock lock{mutex};
  const gpr_timespec left = gpr_convert_clock_type(deadline, GPR_TIMESPAN);
  if (left.tv_sec > kEndless.count()) {
    condition_in(place)->wait(lock);
    return 0;
  }
  const auto span = left.tv_sec < 0
                        ? std::chrono::nanoseconds()
                        : std::chrono::seconds(left.tv_sec) + std::chrono::nanoseconds(left.tv_nsec);
  return condition_in(place)->wait_for(lock, span) == std::cv_status::timeout ? 1 : 0;
}
}
// NOLINTEND(*-reserved-identifier,cert-dcl*,readability-identifier-naming,*-owning-memory)
