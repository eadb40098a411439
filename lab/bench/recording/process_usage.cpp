#include "lab/bench/recording/process_usage.h"

#include <ctime>
#include <fstream>

namespace kestrel::lab::recording {

ProcessUsage usage_of(pid_t process) {
  clockid_t clock{};
  timespec used{};
  if (clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &used) != 0) return {};
  return {std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec),
          1024 * labelled_number("/proc/" + std::to_string(process) + "/status", "VmHWM:")};
}

std::uint64_t labelled_number(const std::string& file, std::string_view label) {
  std::ifstream stream(file);
  for (std::string line; std::getline(stream, line);) {
    if (line.starts_with(label)) return std::stoull(line.substr(label.size()));
  }
  return 0;
}

}  // namespace kestrel::lab::recording
