// The whole shipped terminal core on a recorded air, to check the crowd's model against.
#pragma once

#include "lab/crowd/listener.h"

namespace kestrel::lab::crowd {

/// One portfolio, asked for at one moment: its prices, and its whole records.
struct Asking {
  Duration at{};
  const std::vector<std::string>* keys = nullptr;
};

struct Experience {
  std::uint64_t gaps = 0;
  std::uint64_t skips = 0;
  Duration prices_wait = kNever;
  Duration records_wait = kNever;
};

Experience run_full_terminal(const RecordedAir& air, const AirMap& map, std::size_t cache_bytes,
                             const LostPackets& lost, Duration warm_up, const Asking& ask);

}  // namespace kestrel::lab::crowd
