#include "terminal/sharing/shared_memory.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <climits>

namespace kestrel::sharing {
namespace {

struct BoardHead {
  std::atomic<std::uint64_t> writes;  ///< Odd during one.
  std::atomic<std::uint64_t> bytes;
};

/// Keeps a board's bytes between the two looks at `writes`. ThreadSanitizer takes no fence, and cannot see
/// that two mappings are of the same memory anyway.
void fence(std::memory_order order) {
#ifdef __SANITIZE_THREAD__
  std::atomic_signal_fence(order);
#else
  std::atomic_thread_fence(order);
#endif
}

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

std::size_t board_bytes_for(std::size_t answer_bytes) {
  constexpr std::size_t kPage = 4096;
  return (sizeof(BoardHead) + answer_bytes + answer_bytes / 4 + kPage) / kPage * kPage;
}

bool write_board(const Mapping& board, ByteView answer) {
  auto& head = board.head<BoardHead>();
  const std::span<std::uint8_t> room = board.bytes().subspan(sizeof head);
  const bool fits = answer.size() <= room.size();
  ++head.writes;
  fence(std::memory_order_release);
  if (fits) std::ranges::copy(answer, room.begin());
  head.bytes = fits ? answer.size() : 0;
  ++head.writes;
  return fits;
}

bool read_board(const Mapping& board, const Bulletin& bulletin, Warrant& warrant, Answer& copy) try {
  const auto& head = board.head<const BoardHead>();
  const std::uint64_t writes = head.writes;
  if (writes % 2 != 0 || head.bytes == 0) return false;
  // The decoder stays within its bounds whatever it reads, so it may read bytes that are changing.
  Reader in(board.bytes().subspan(sizeof head));
  get(in, warrant);
  if (warrant.floor != bulletin.editions.floor) return false;
  if (warrant.revocations != bulletin.editions.revocations) return false;
  get(in, copy);
  fence(std::memory_order_acquire);
  if (head.writes != writes) return false;
  if (BootClock::now() - copy.stamp.given > kBoardLife) return false;
  return true;
} catch (const FormatError&) {
  return false;
}

}  // namespace kestrel::sharing
