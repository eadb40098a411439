#include "base/os/resident_memory.h"

#include <link.h>
#include <sys/auxv.h>
#include <sys/mman.h>

#include <span>

namespace kestrel::os {
namespace {

int release_read_only_segments(dl_phdr_info* object, std::size_t /*size*/, void* /*unused*/) {
  const auto page = getauxval(AT_PAGESZ);
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
    const auto start = object->dlpi_addr + segment.p_vaddr;
    const auto begin = (start + page - 1) / page * page;
    const auto end = (start + segment.p_memsz) / page * page;
    if (begin < end) madvise(reinterpret_cast<void*>(begin), end - begin, MADV_DONTNEED);
  }
  return 0;
}

}  // namespace

void release_startup_pages() { dl_iterate_phdr(release_read_only_segments, nullptr); }

}  // namespace kestrel::os
