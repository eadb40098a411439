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
  });
}

void SimulatedServer::poll(Time now, std::vector<Bytes>& datagrams) {
  if (!jobs_.empty() && dice_.chance(0.2)) {
    jobs_.front()();
    jobs_.pop_front();
  }
  if (clock(now) >= broadcaster_.next_poll() || dice_.chance(0.5)) broadcaster_.poll(clock(now), datagrams);
}

}  // namespace kestrel::lab::simulate
