#include "lab/simulate/simulated_server.h"

#include "format/report_codec/change_codec.h"

namespace kestrel::lab::simulate {

SimulatedServer::SimulatedServer(Dice dice, Lineage lineage, const wire::SigningKey& key,
                                 const broadcast::AirSettings& settings, store::Store checkpoint)
    : dice_(dice),
      booted_(dice_.span(10s, 1000h)),
      store_(std::move(checkpoint)),
      broadcaster_(kFeed, lineage, key, settings, store_,
                   [this](std::function<void()> job) { jobs_.push_back(std::move(job)); }) {}

void SimulatedServer::apply(const LogEntry& entry, Time now) {
  if (entry.schema) store_.extend_schema(*entry.schema);
  Changes changes;
  report_codec::decode_changes(store_.schema(), entry.commit.changes, changes);
  const Replaced replaced = store_.apply(changes);
  broadcaster_.committed(entry.commit, changes, replaced, clock(now));
}

void SimulatedServer::poll(Time now, std::vector<Bytes>& datagrams) {
  if (!jobs_.empty() && dice_.chance(0.2)) {
    jobs_.front()();
    jobs_.pop_front();
  }
  if (clock(now) >= broadcaster_.next_poll() || dice_.chance(0.5)) broadcaster_.poll(clock(now), datagrams);
}

}  // namespace kestrel::lab::simulate
