#include "terminal/sharing/shared_memory.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <climits>

namespace kestrel::sharing {
namespace {

std::span<std::uint8_t> map(const os::Descriptor& file, std::size_t bytes, int protection) {
  void* memory = mmap(nullptr, bytes, protection, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) os::throw_errno("cannot map shared memory");
  return {static_cast<std::uint8_t*>(memory), bytes};
}

}  // namespace

Mapping::Mapping(std::size_t bytes, os::Descriptor& for_readers) {
  os::Descriptor file(memfd_create("kestrel", MFD_CLOEXEC | MFD_ALLOW_SEALING), "cannot make shared memory");
  if (ftruncate(file.get(), static_cast<off_t>(bytes)) != 0) os::throw_errno("cannot size shared memory");
  bytes_ = map(file, bytes, PROT_READ | PROT_WRITE);
  if (fcntl(file.get(), F_ADD_SEALS, F_SEAL_FUTURE_WRITE | F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    munmap(bytes_.data(), bytes);
    os::throw_errno("cannot seal shared memory");
  }
  for_readers = std::move(file);
}

Mapping::Mapping(const os::Descriptor& from_host) {
  struct stat status {};
  if (fstat(from_host.get(), &status) != 0) os::throw_errno("cannot take shared memory");
  bytes_ = map(from_host, status.st_size, PROT_READ);
}

Mapping::~Mapping() { munmap(bytes_.data(), bytes_.size()); }

void Bulletin::end_round() {
  ++rounds;
  syscall(SYS_futex, &rounds, FUTEX_WAKE, INT_MAX);
}

void Bulletin::await_round(std::uint32_t seen, Duration most) const {
  const timespec timeout{.tv_sec = most / 1s, .tv_nsec = (most % 1s).count()};
  syscall(SYS_futex, &rounds, FUTEX_WAIT, seen, &timeout);
}

}  // namespace kestrel::sharing
