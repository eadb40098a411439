#include "server/cluster/run_mark.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "base/os/clock.h"
#include "base/os/descriptor.h"
#include "base/record/basics.h"

namespace kestrel::cluster {
namespace {

constexpr mode_t kOwnersMark = S_IRUSR | S_IWUSR;
constexpr mode_t kEverybodysMark = kOwnersMark | S_IRGRP | S_IWGRP | S_IROTH | S_IWOTH;
/// The kernel's clock for files moves in ticks of up to 10 ms.
constexpr int kMostTouches = 30;

}  // namespace

MarkStamp stamp_of(const std::filesystem::path& mark) {
  struct stat file {};
  if (lstat(mark.c_str(), &file) != 0) return {};
  const Duration changed = std::chrono::seconds(file.st_ctim.tv_sec) + Duration(file.st_ctim.tv_nsec);
  return {file.st_ino, changed.count()};
}

void make_mark(const std::filesystem::path& mark, MarkUsers users) {
  const int made = open(mark.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, kOwnersMark);
  if (made < 0) return;
  if (users == MarkUsers::kAll) fchmod(made, kEverybodysMark);
  close(made);
}

MarkStamp touch_mark(const std::filesystem::path& mark) {
  const MarkStamp before = stamp_of(mark);
  for (int touches = 0; touches < kMostTouches; ++touches) {
    if (utimensat(AT_FDCWD, mark.c_str(), nullptr, AT_SYMLINK_NOFOLLOW) != 0) break;
    if (const MarkStamp after = stamp_of(mark); after != before) return after;
    os::sleep_until(os::local_now() + std::chrono::milliseconds(1));
  }
  return before;
}

bool is_open_to_all(const std::filesystem::path& mark) {
  struct stat file {};
  return lstat(mark.c_str(), &file) == 0 && file.st_mode == (S_IFREG | kEverybodysMark);
}

void require_touchable(const std::filesystem::path& mark) {
  if (!is_open_to_all(mark) || faccessat(AT_FDCWD, mark.c_str(), W_OK, AT_EACCESS) == 0) return;
  throw InputError(fmt::format(
      "cannot write {}, so what an earlier run remembers could vouch for an old disk: {}. Let this program "
      "write there, or delete that file",
      mark.string(), std::generic_category().message(errno)));
}

}  // namespace kestrel::cluster
