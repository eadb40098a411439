// Copy-on-write for the parts of a state that its snapshots share.
#pragma once

#include <atomic>
#include <memory>

namespace kestrel {
inline namespace record {

/// Copies the object first if anybody else holds it. It must not have been created const.
template <typename Held>
std::remove_const_t<Held>& unshare(std::shared_ptr<Held>& pointer) {
  using Object = std::remove_const_t<Held>;
  if (pointer.use_count() > 1) pointer = std::make_shared<Object>(*pointer);
  // Orders our writes after the reads of a thread that has just let go of it.
  std::atomic_thread_fence(std::memory_order_acquire);
#ifdef _GLIBCXX_TSAN
  // ThreadSanitizer does not follow fences. Dropping a copy gives the same order, but is slower.
  std::shared_ptr<Held>(pointer).reset();
#endif
  return const_cast<Object&>(*pointer);  // NOLINT(cppcoreguidelines-pro-type-const-cast)
}

}  // namespace record
}  // namespace kestrel
