// The thread that carries packets from the source to the core, and tells waiting callers what came of it.
#pragma once

#include <atomic>
#include <future>

#include "terminal/runtime/packet_queue.h"
#include "terminal/runtime/persisters.h"

namespace kestrel::runtime {

class Receiver {
 public:
  using CoreMaker = std::function<std::unique_ptr<core::TerminalCore>()>;

  /// Returns once `state` has its core, or throws what `make_core` threw. That runs on the new thread:
  /// malloc keeps a heap for each thread, and a cache restored into one and renewed in another costs both.
  Receiver(SharedState& state, FloorPersister& floor_persister, std::unique_ptr<PacketSource> source,
           const CoreMaker& make_core);

  [[nodiscard]] std::uint64_t overflows() const { return overflows_; }

 private:
  void run(const std::stop_token& stop);
  Instant next_tick(Instant began);
  void tick();
  void receive_queued(core::TerminalCore& core);
  void step(core::TerminalCore& core);
  void announce(core::TerminalCore& core, Instant now);

  SharedState& state_;
  FloorPersister& floor_persister_;
  std::unique_ptr<PacketSource> source_;
  PacketQueue queue_;
  std::atomic<std::uint64_t> overflows_ = 0;
  Position position_;
  core::Condition condition_ = core::Condition::kTuningIn;
  Instant next_version_due_;
  Instant last_tick_;
  std::size_t packets_ = 0;  ///< Since then.
  std::uint64_t reads_completed_ = 0;
  std::optional<Notifier::News> news_;
  std::vector<TerminalEvent> events_;
  std::jthread thread_;
};

}  // namespace kestrel::runtime
