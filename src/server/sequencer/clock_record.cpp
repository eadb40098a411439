#include "server/sequencer/clock_record.h"

namespace kestrel::sequencer {

void write_clock_record(Writer& out, const ClockRecord& record) {
  out.varint(record.set_back.count());
  out.fixed(record.since.time_since_epoch().count());
  out.fixed(record.doubted_until.time_since_epoch().count());
  out.varint(record.standings.size());
  for (const auto& [server, standing] : record.standings) {
    out.text(server);
    out.varint(static_cast<std::uint64_t>(standing));
  }
}

ClockRecord read_clock_record(Reader& in) {
  ClockRecord record{read_set_back(in), read_feed_time(in), read_feed_time(in)};
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    const std::string server(in.text());
    record.standings[server] =
        static_cast<ClockStanding>(in.bounded(static_cast<std::uint64_t>(ClockStanding::kLevel)));
  }
  return record;
}

}  // namespace kestrel::sequencer
