#include "lab/bench/run/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <deque>
#include <fstream>

#include "base/os/descriptor.h"
#include "base/record/basics.h"
#include "lab/bench/recording/process_usage.h"

namespace kestrel::lab::bench {

Process::Process(const CommandLine& command, std::filesystem::path log)
    : name_(std::filesystem::path(command.at(0)).filename()), log_(std::move(log)) {
  std::vector<char*> words;
  for (const std::string& word : command) words.push_back(const_cast<char*>(word.c_str()));
  words.push_back(nullptr);
  const os::Descriptor output(open(log_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644),
                              "cannot open " + log_.string());
  prctl(PR_SET_CHILD_SUBREAPER, 1);  // So that the destructor can wait for grandchildren too.
  id_ = fork();
  if (id_ < 0) os::throw_errno("cannot start " + name_);
  setpgid(id_, 0);  // On both sides, so that neither can run ahead of it.
  if (id_ > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(output.get(), STDOUT_FILENO);
  dup2(output.get(), STDERR_FILENO);
  execvp(words[0], words.data());
  constexpr std::string_view kComplaint = "it is not installed, or cannot be run\n";
  std::ignore = write(STDERR_FILENO, kComplaint.data(), kComplaint.size());
  _exit(127);
}

Process::~Process() {
  signal_group(SIGKILL);
  while (waitpid(-id_, nullptr, 0) > 0 || errno == EINTR) {
  }
}

// The leader is reaped only by the destructor, so its number cannot have passed to a stranger.
void Process::signal(int number) const { kill(id_, number); }
void Process::signal_group(int number) const { kill(-id_, number); }

std::vector<pid_t> Process::children() const {
  std::vector<pid_t> found;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const std::string name = entry.path().filename();
    if (name.find_first_not_of("0123456789") != std::string::npos) continue;
    if (std::cmp_equal(recording::labelled_number(entry.path() / "status", "PPid:"), id_))
      found.push_back(std::stoi(name));
  }
  return found;
}

std::optional<int> Process::exit_status(bool wait) {
  siginfo_t info{};
  if (!status_ && waitid(P_PID, id_, &info, WEXITED | WNOWAIT | (wait ? 0 : WNOHANG)) == 0 &&
      info.si_pid != 0) {
    status_ = info.si_code == CLD_EXITED ? info.si_status : 128 + info.si_status;
  }
  return status_;
}

std::string Process::obituary() const {
  constexpr std::size_t kLastLines = 3;
  std::deque<std::string> lines;
  std::ifstream stream(log_);
  for (std::string line; std::getline(stream, line);) {
    lines.push_back(line);
    if (lines.size() > kLastLines) lines.pop_front();
  }
  const std::string end = status_ ? fmt::format("ended with status {}", *status_) : "is running";
  return fmt::format("{} {}: {}", name_, end, fmt::join(lines, " | "));
}

void run_to_end(const CommandLine& command, const std::filesystem::path& log) {
  Process process(command, log);
  if (process.exit_status(true) != 0) throw InputError(process.obituary());
}

std::string sibling_program(std::string_view name) {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path() / name;
}

}  // namespace kestrel::lab::bench
