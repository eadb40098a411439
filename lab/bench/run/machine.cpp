#include "lab/bench/run/machine.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "lab/bench/recording/process_usage.h"
#include "lab/parallel.h"

namespace kestrel::lab::bench {

Machine Machine::measure() {
  Machine machine{allowed_cores(), 1024 * recording::labelled_number("/proc/meminfo", "MemAvailable:")};
  // A control group without a limit says "max".
  if (std::uint64_t limit = 0; std::ifstream("/sys/fs/cgroup/memory.max") >> limit) {
    machine.free_bytes = std::min(machine.free_bytes, limit);
  }
  if (std::size_t quota = 0, period = 1; std::ifstream("/sys/fs/cgroup/cpu.max") >> quota >> period) {
    machine.cores = std::clamp<std::size_t>(quota / period, 1, machine.cores);
  }
  return machine;
}

std::size_t Machine::terminals_that_fit(const workload::LinkProfile& link, std::uint64_t records_file_bytes,
                                        std::size_t servers, std::size_t per_core) const {
  constexpr std::uint64_t kServerBaseBytes = 300'000'000;
  constexpr std::uint64_t kTerminalBaseBytes = 20'000'000;
  const std::uint64_t for_servers = servers * (kServerBaseBytes + 2 * records_file_bytes);
  std::uint64_t caches = 0;
  for (std::size_t terminal = 0; terminal < link.terminals; ++terminal)
    caches += link.groups[link.group_of(terminal)].cache_bytes;
  const std::uint64_t for_terminal = kTerminalBaseBytes + caches / link.terminals;
  if (for_servers + for_terminal > free_bytes) {
    throw InputError(fmt::format("this workload needs {} MB of memory for its servers, and {} MB is free",
                                 for_servers / 1'000'000, free_bytes / 1'000'000));
  }
  const double load = 0.2 + 0.8 * static_cast<double>(link.rate_bits_per_second) / 40e6;
  const auto by_cores = static_cast<std::size_t>(static_cast<double>(cores * per_core) / load);
  return std::clamp<std::size_t>(by_cores, 1, (free_bytes - for_servers) / for_terminal);
}

}  // namespace kestrel::lab::bench
