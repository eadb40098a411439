#include "base/os/huge_pages.h"

#include <linux/mman.h>
#include <sys/mman.h>

#include <cstdint>
#include <unordered_set>

#include "base/os/clock.h"
#include "base/os/waits.h"

namespace kestrel::os {

void use_huge_pages(const std::vector<const void*>& addresses, const std::stop_token& stop) {
  constexpr std::uintptr_t kHugePageBytes = std::uintptr_t{2} << 20U;
  std::unordered_set<std::uintptr_t> done;
  for (const void* address : addresses) {
    const std::uintptr_t start = reinterpret_cast<std::uintptr_t>(address) / kHugePageBytes * kHugePageBytes;
    if (!done.insert(start).second) continue;
    const Instant began = local_now();
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    madvise(reinterpret_cast<void*>(start), kHugePageBytes, MADV_COLLAPSE);
    // No thread's heap can grow during a copy, so the others get as long again.
    if (stopped_during(local_now() - began, stop)) return;
  }
}

}  // namespace kestrel::os
