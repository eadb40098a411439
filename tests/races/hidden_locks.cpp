// Shows ThreadSanitizer two kinds of lock that it cannot see. Otherwise it takes all that they guard for a
// race.
#include <absl/synchronization/mutex.h>
#include <dlfcn.h>
#include <pthread.h>

#include <chrono>

// NOLINTBEGIN(readability-identifier-naming)
extern "C" void __tsan_acquire(void* address);
extern "C" void __tsan_release(void* address);
// NOLINTEND(readability-identifier-naming)

namespace {

std::chrono::nanoseconds since_zero(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

std::chrono::nanoseconds now_on(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return since_zero(now);
}

template <typename Signature>
Signature* in_abseil(const char* symbol) {
  return reinterpret_cast<Signature*>(dlsym(RTLD_NEXT, symbol));
}

}  // namespace

// std::timed_mutex waits with this call, which Clang 16 does not intercept. It does intercept the older one.
extern "C" int pthread_mutex_clocklock(pthread_mutex_t* mutex, clockid_t clock,
                                       const timespec* deadline) noexcept {
  const std::chrono::nanoseconds on_wall = since_zero(*deadline) - now_on(clock) + now_on(CLOCK_REALTIME);
  const auto whole = std::chrono::floor<std::chrono::seconds>(on_wall);
  const timespec wall_deadline{whole.count(), (on_wall - whole).count()};
  return pthread_mutex_timedlock(mutex, &wall_deadline);
}

// gRPC's locks are Abseil's, which Debian builds without instrumentation.
void absl::Mutex::Lock() {
  static auto* const kReal = in_abseil<void(Mutex*)>("_ZN4absl7debian35Mutex4LockEv");
  kReal(this);
  __tsan_acquire(this);
}

void absl::Mutex::Unlock() {
  static auto* const kReal = in_abseil<void(Mutex*)>("_ZN4absl7debian35Mutex6UnlockEv");
  __tsan_release(this);
  kReal(this);
}

void absl::CondVar::Wait(Mutex* mutex) {
  static auto* const kReal = in_abseil<void(CondVar*, Mutex*)>("_ZN4absl7debian37CondVar4WaitEPNS0_5MutexE");
  __tsan_release(mutex);
  kReal(this, mutex);
  __tsan_acquire(mutex);
}
