#include "tools/cli/watch_output.h"

#include <fcntl.h>
#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <iostream>

#include "base/os/stop_signal.h"
#include "base/record/basics.h"

namespace kestrel::cli {
namespace {

mode_t kind_of_output() {
  struct stat status {};
  return fstat(STDOUT_FILENO, &status) == 0 ? status.st_mode & S_IFMT : 0;
}

/// A pipe or a socket that polls as writable takes a piece of PIPE_BUF without blocking, so a reader that has
/// paused cannot keep a signal from ending the command.
void write_out(std::string_view text) {
  constexpr int kGlanceMs = 100;
  const mode_t kind = kind_of_output();
  const bool may_block = kind == S_IFIFO || kind == S_IFSOCK;
  while (!text.empty()) {
    pollfd room{.fd = STDOUT_FILENO, .events = POLLOUT};
    if (may_block && poll(&room, 1, kGlanceMs) <= 0) {
      if (os::stop_requested() && poll(&room, 1, kGlanceMs) == 0)
        throw InputError("interrupted while the output was not being read");
      continue;
    }
    const std::string_view piece = text.substr(0, may_block ? PIPE_BUF : text.size());
    if (!(std::cout << piece << std::flush)) throw InputError("the output is closed");
    text.remove_prefix(piece.size());
  }
}

/// None if the reader has gone, so that the next write finds that out.
std::size_t unread_bytes() {
  const mode_t kind = kind_of_output();
  pollfd hangup{.fd = STDOUT_FILENO};
  if ((kind != S_IFIFO && kind != S_IFSOCK) || poll(&hangup, 1, 0) > 0) return 0;
  int bytes = 0;
  if (ioctl(STDOUT_FILENO, kind == S_IFIFO ? FIONREAD : SIOCOUTQ, &bytes) != 0) return 0;
  return static_cast<std::size_t>(bytes);
}

}  // namespace

void print(const std::string& text) { write_out(text + '\n'); }

bool WatchOutput::show(const std::string& update, bool is_answer) {
  withdraw_last();
  if (is_answer && unread_bytes() > 0) return false;
  last_ = update + '\n';
  write_out(last_);
  return true;
}

void WatchOutput::withdraw_last() const {
  if (last_.empty() || kind_of_output() != S_IFIFO || unread_bytes() != last_.size()) return;
  // This opens the pipe's other end. It is closed at once, since a write must fail when the reader has gone.
  const int pipe = open("/proc/self/fd/1", O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  if (pipe < 0) return;
  std::string taken(last_.size(), '\0');
  taken.resize(static_cast<std::size_t>(std::max<ssize_t>(read(pipe, taken.data(), taken.size()), 0)));
  close(pipe);
  // The reader began on it meanwhile, and must get the rest.
  if (taken != last_) write_out(taken);
}

}  // namespace kestrel::cli
