#include "lab/crowd/full_terminal.h"

#include "terminal/core/terminal_core.h"

namespace kestrel::lab::crowd {
namespace {

/// Opens a read when it is due, and notes when it is first answered.
struct TimedRead {
  core::Query query;
  std::optional<core::ReadId> id;
  Duration wait = kNever;

  void pursue(core::TerminalCore& core, Duration asked, Duration now) {
    if (now < asked || wait != kNever) return;
    if (!id) id = core.open(query);
    if (!std::holds_alternative<core::CoreAnswer>(core.answer(*id, Instant(now)))) return;
    wait = now - asked;
    core.close(*id);
  }
};

std::vector<std::string> price_fields(const Schema& schema) {
  std::vector<std::string> names;
  for (const Field& field : schema.fields_of(kFirstGroup)) names.push_back(field.name);
  return names;
}

}  // namespace

Experience run_full_terminal(const RecordedAir& air, const AirMap& map, std::size_t cache_bytes,
                             const LostPackets& lost, Duration warm_up, const Asking& ask) {
  core::TerminalCore core({air.source.feed, air.source.root_key, cache_bytes}, {}, Instant{},
                          map.first_packets_time);
  TimedRead prices{{.keys = *ask.keys, .fields = price_fields(map.schema)}};
  TimedRead records{{.keys = *ask.keys}};
  core::CoreStatus warm;
  auto next_lost = lost.begin();
  std::size_t place = 0;
  Duration next_tick{};
  for (const auto& [at, datagram] : air.packets) {
    for (; next_tick <= at; next_tick += kTick) {
      const Instant now(next_tick);
      core.advance(now);
      if (const auto wanted = core.to_remember(now, map.first_packets_time + next_tick)) core.saved(*wanted);
      if (next_tick < warm_up) warm = core.status(now);
      prices.pursue(core, ask.at, next_tick);
      records.pursue(core, ask.at, next_tick);
    }
    // The copies of a seal have one digest, so only their places tell them apart.
    if (place < map.digests.size() && map.digests[place] == workload::digest_text(as_text(datagram))) ++place;
    if (next_lost != lost.end() && *next_lost < place) {
      ++next_lost;
    } else {
      core.receive(datagram, Instant(at));
    }
  }
  const core::CoreStatus last = core.status(Instant(next_tick));
  return {last.gaps - warm.gaps, last.gaps_abandoned - warm.gaps_abandoned, prices.wait, records.wait};
}

}  // namespace kestrel::lab::crowd
