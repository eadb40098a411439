// A small feed and one audited terminal, for tests that script a fault frame by frame.
#pragma once

#include "lab/simulate/exchange.h"
#include "lab/simulate/line.h"
#include "lab/simulate/simulated_terminal.h"
#include "lab/simulate/traffic.h"

namespace kestrel::lab::simulate {

class Story {
 public:
  static constexpr std::size_t kRecords = 600;
  static constexpr std::size_t kCacheBytes = 8'000'000;
  static constexpr Duration kStep = 5ms;
  /// How late a frame reaches the terminal, or nothing if it never does.
  using Fate = std::function<std::optional<Duration>(const wire::Frame&)>;

  /// With `one_group`, all the fields that the feed starts with are in the first group.
  explicit Story(bool one_group = false);

  /// Asks for the standing read at every step, and gives how many answers came.
  std::size_t run(Duration length);
  /// Throws Violation if no answer comes in time.
  core::CoreAnswer await_answer(Duration patience);
  /// Opens the standing read again, as is needed after a restart.
  void reopen() { read = desk.open(query); }
  [[nodiscard]] core::Condition condition() const { return desk.status(now).condition; }

  Time now{};
  std::size_t updates_per_version = 4;
  Batch next_batch;
  Traffic traffic;
  Exchange exchange;
  SimulatedTerminal desk;
  core::Query query;
  core::ReadId read = 0;
  core::Outcome outcome = core::Pending{};

  /// Once set, the air is taken apart and each frame travels in a block of its own. Repair packets go on as
  /// they are, and are of no use without their frame.
  Fate fate;
  /// Changes a frame on its way, once the air has been taken apart.
  std::function<void(wire::Frame&)> alter;
  bool without_repair = false;  ///< Repair packets are lost, though their frames come.
  bool deaf = false;
  bool paused = false;  ///< The terminal does nothing, and what arrives queues in `in_flight`.
  InFlight in_flight;
  std::vector<std::pair<Time, Bytes>> aired;

 private:
  void step();
  void carry(const Bytes& datagram);
  void carry_frames(const wire::Block& block);

  Tap tap_;
  bool taken_apart_ = false;
  wire::SealWriter encoder_{kFeed, signing_key(1), 1500};
};

}  // namespace kestrel::lab::simulate
