// What the kernel says about a process.
#pragma once

#include <sys/types.h>

#include <string>

#include "base/record/basics.h"

namespace kestrel::lab::recording {

struct ProcessUsage {
  Duration processor{};
  std::uint64_t peak_resident_bytes = 0;
};

/// Zeros if the process is gone.
ProcessUsage usage_of(pid_t process);

/// The number after `label` in a file such as /proc/meminfo, or zero.
std::uint64_t labelled_number(const std::string& file, std::string_view label);

}  // namespace kestrel::lab::recording
