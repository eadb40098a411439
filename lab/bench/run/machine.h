// How much of a bench this machine can carry.
#pragma once

#include "lab/workload/link_profile.h"

namespace kestrel::lab::bench {

struct Machine {
  std::size_t cores = 1;
  std::uint64_t free_bytes = 0;

  /// What this process may use.
  static Machine measure();

  /// Beside the servers. Throws InputError if there is no room for those.
  [[nodiscard]] std::size_t terminals_that_fit(const workload::LinkProfile& link,
                                               std::uint64_t records_file_bytes, std::size_t servers,
                                               std::size_t per_core) const;
};

}  // namespace kestrel::lab::bench
