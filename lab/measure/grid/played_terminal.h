// The shipped terminal core, with its weather, its socket's buffer and its script, in simulated time.
#pragma once

#include <list>

#include "lab/measure/grid/reading.h"
#include "lab/measure/grid/scripts.h"
#include "lab/workload/weather.h"

namespace kestrel::lab::grid {

struct Packet {
  Duration at{};  ///< From the sender's start.
  std::shared_ptr<const Bytes> bytes;
};

struct StatusSample {
  Duration at{};
  core::CoreStatus status;
  double worked_s = 0;
};

struct TerminalRecord {
  std::vector<ReadRecord> reads;
  check::Deafness deafness;
  std::vector<StatusSample> samples;  ///< One each second.
  double receiving_s = 0;             ///< The part of its work that was not for reads.
  Duration longest_between_drains{};
  std::uint64_t overflows = 0;  ///< Packets lost because it was late.
};

/// What the terminals of one cell have in common.
struct Surroundings {
  const workload::Layout& layout;
  const std::deque<recording::Portfolio>& portfolios;
  double slowdown = 1;
  Duration patience{};
  bool spare_core = true;
};

class PlayedTerminal {
 public:
  PlayedTerminal(Surroundings surroundings, const workload::LinkProfile& link, std::size_t number,
                 Script script);

  /// Takes all that was sent before `until` and that it has not had yet, and lives until then.
  void play(std::span<const Packet> sent, Duration until);
  /// Every read of its script has ended.
  [[nodiscard]] bool done() const { return next_ask_ == script_.asks.size() && readings_.empty(); }
  [[nodiscard]] const TerminalRecord& record() const { return record_; }

 private:
  void pass_through_weather(const Packet& packet);
  /// Gives false if nothing can begin before `until`.
  bool work_once(Duration until);
  void tick();
  void drain();
  void work_in_background();

  Surroundings surroundings_;
  Script script_;
  workload::Weather weather_;
  Duration link_delay_;
  std::size_t buffer_bytes_;
  Processor processor_;
  Processor spare_;
  std::deque<std::function<void()>> background_;
  std::optional<core::TerminalCore> core_;  ///< Let go once it is done.
  std::map<std::uint32_t, core::ReadId> watches_;
  std::deque<Packet> arriving_;  ///< In order of arrival.
  std::size_t next_ask_ = 0;
  std::list<Reading> readings_;
  Duration last_tick_;
  core::CoreStatus last_status_;
  TerminalRecord record_;
};

}  // namespace kestrel::lab::grid
