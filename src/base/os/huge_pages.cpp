#include "base/os/huge_pages.h"

#include <linux/mman.h>
#include <sys/mman.h>

#include <cstdint>
#include <unordered_set>

namespace kestrel::os {

void use_huge_pages(const std::vector<const void*>& addresses) {
  constexpr std::uintptr_t kHugePageBytes = std::uintptr_t{2} << 20U;
  std::unordered_set<std::uintptr_t> done;
  for (const void* address : addresses) {
    const std::uintptr_t start = reinterpret_cast<std::uintptr_t>(address) / kHugePageBytes * kHugePageBytes;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    if (done.insert(start).second) madvise(reinterpret_cast<void*>(start), kHugePageBytes, MADV_COLLAPSE);
  }
}

}  // namespace kestrel::os
