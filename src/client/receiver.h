// The thread that carries packets from the source to the core, and tells waiting callers what came of it.
#pragma once

#include <atomic>
#include <future>

#include "client/keepers.h"
#include "client/packet_queue.h"

namespace kestrel::client {

class Receiver {
 public:
  using CoreMaker = std::function<std::unique_ptr<TerminalCore>()>;

  /// Returns once the station has its core, or throws what `make_core` threw. That runs on the new thread:
  /// malloc keeps a heap for each thread, and a cache restored into one and renewed in another costs both.
  Receiver(Station& station, FloorKeeper& floor_keeper, std::unique_ptr<PacketSource> source,
           const CoreMaker& make_core);

  [[nodiscard]] std::uint64_t overflows() const { return overflows_; }

 private:
  void run(const std::stop_token& stop);
  Instant next_tick(Instant began);
  void tick();
  void step(TerminalCore& core);
  void announce(TerminalCore& core, Instant now);

  Station& station_;
  FloorKeeper& floor_keeper_;
  std::unique_ptr<PacketSource> source_;
  PacketQueue queue_;
  std::atomic<std::uint64_t> overflows_ = 0;
  Position position_;
  Condition condition_ = Condition::kTuningIn;
  Instant next_version_due_;
  Instant last_tick_;
  std::size_t packets_ = 0;  ///< Since then.
  std::uint64_t reads_completed_ = 0;
  std::optional<Bulletin::News> news_;
  std::vector<TerminalEvent> events_;
  std::jthread thread_;
};

}  // namespace kestrel::client
