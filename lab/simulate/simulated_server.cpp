#include "lab/simulate/simulated_server.h"

namespace kestrel::lab::simulate {

SimulatedServer::SimulatedServer(Dice dice, Lineage lineage, const wire::SigningKey& key,
                                 const broadcast::AirSettings& settings, store::Store checkpoint)
    : dice_(dice),
      booted_(dice_.span(10s, 1000h)),
      state_({.feed = kFeed, .lineage = lineage, .store = std::move(checkpoint)}),
      broadcaster_(kFeed, lineage, key, settings, state_.store(),
                   [this](std::function<void()> job) { jobs_.push_back(std::move(job)); }) {}

void SimulatedServer::apply(const sequencer::Entry& entry, Time now) {
  state_.apply(entry, [&](const Changes& changes, const auto& write) {
    broadcaster_.committed(entry.commit, changes, write(), clock(now));
    broadcaster_.keep_bookmark(entry.bookmark);
  });
}

void SimulatedServer::poll(Time now, std::vector<Bytes>& datagrams) {
  // As with several threads, a job may overtake an earlier one.
  for (std::size_t left = dice_.chance(0.5) ? dice_.below(2 * jobs_.size() + 1) : 0;
       left > 0 && !jobs_.empty(); --left) {
    const auto job = jobs_.begin() + static_cast<std::ptrdiff_t>(dice_.count(1, jobs_.size()) - 1);
    (*job)();
    jobs_.erase(job);
  }
  if (clock(now) >= broadcaster_.next_poll() || dice_.chance(0.5)) broadcaster_.poll(clock(now), datagrams);
}

}  // namespace kestrel::lab::simulate
