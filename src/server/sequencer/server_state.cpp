#include "server/sequencer/server_state.h"

namespace kestrel::sequencer {

void ServerState::apply(const Entry& entry) {
  apply_but_receipts(entry);
  take_receipts(entry);
}

void ServerState::apply_but_receipts(const Entry& entry) {
  starts_lineage = false;
  if (!first_stamp) first_stamp = entry.is_outdated ? FeedTime() : entry.commit.time;
  silence = silence_after(entry);
  if (!entry.commit.silent_part) silent_publishers = entry.commit.silent_publishers;
  if (entry.silent_publishers) silent_publishers = *entry.silent_publishers;
  if (entry.controls) controls = *entry.controls;
  seats.apply(entry.commit, entry.seat_change, furthest_heard(entry.watermarks()),
              {entry.holds_key, entry.is_outdated, entry.doubts_time, entry.day_follows_clock});
}

void ServerState::take_receipts(const Entry& entry) {
  for (const Outcome& outcome : entry.outcomes) {
    if (outcome.remember) retries.remember(*outcome.remember, outcome.receipt);
  }
  // These come last, since a batch of the name that commits in the same entry would bring it back.
  for (const Outcome& outcome : entry.outcomes) {
    if (outcome.ends) retries.forget(*outcome.ends);
  }
}

publishers::Silence ServerState::silence_after(const Entry& entry) const {
  publishers::Silence after = silence;
  after.inherit(controls.publishers);
  const publishers::PublisherTable& table = entry.controls ? entry.controls->publishers : controls.publishers;
  after.pass(entry.commit.reading(), entry.signs_of_life, table, silent_publishers, entry.is_outdated);
  return after;
}

Bytes encode_server_state(const ServerState& state) {
  Bytes bytes;
  Writer out(bytes);
  out.fixed(kServerStateFormat);
  state.retries.write(out);
  write_names(out, state.silent_publishers);
  out.varint(state.starts_lineage ? 1 : 0);
  write_controls(out, state.controls);
  state.silence.write(out);
  out.varint(state.first_stamp ? 1 : 0);
  if (state.first_stamp) out.fixed(state.first_stamp->time_since_epoch().count());
  if (state.seats.exists()) seats::write_seat_state(out, state.seats);
  return bytes;
}

ServerState decode_server_state(ByteView bytes) {
  if (bytes.empty()) return {};
  Reader in(bytes);
  const auto format = in.fixed<std::uint8_t>();
  if (format == 0 || format > kServerStateFormat) throw FormatError("a later release wrote it");
  ServerState state{.retries = RetryTable::read(in, format), .starts_lineage = false};
  state.silent_publishers = read_names(in);
  if (format > 1) state.starts_lineage = in.bounded(1) == 1;
  if (format < 6 && !state.starts_lineage) state.first_stamp = FeedTime();
  if (format == 1) return state;
  state.controls = read_controls(in);
  if (format >= 5) state.silence = publishers::Silence::read(in);
  if (format < 5) state.silence.inherit(state.controls.publishers);  // A restore may narrow the rights.
  if (format >= 6 && in.bounded(1) == 1) state.first_stamp = read_feed_time(in);
  if (format >= 5 && !in.done()) state.seats = seats::read_seat_state(in, format < 6);
  return state;
}

}  // namespace kestrel::sequencer
