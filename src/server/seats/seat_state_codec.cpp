// The seats and keys in a checkpoint. docs/formats/keys.md describes their bytes.
#include <utility>

#include "server/seats/seat_state.h"

namespace kestrel::seats {
namespace {

void write_week(Writer& out, const Week& week) {
  out.varint(week.number);
  out.raw(week.secret);
}

Week read_week(Reader& in) { return {in.bounded<std::uint32_t>(), cipher::read_secret(in)}; }

void write_air_key(Writer& out, const AirKey& key) {
  write_week(out, key.week);
  out.raw(key.common);
}

AirKey read_air_key(Reader& in) { return {read_week(in), cipher::read_secret(in)}; }

Duration read_air_time(Reader& in) { return Duration(in.bounded(INT64_MAX / 2)); }

/// Calls `visit` with each key that the state has.
void for_each_air_key(auto& state, const auto& visit) {
  if (state.previous) visit(*state.previous);
  if (state.current) visit(*state.current);
  for (auto& coming : state.coming) visit(coming.key);
}

void write_steps(Writer& out, const SeatState& state) {
  out.varint(state.lost_at);
  out.varint(state.week.step);
  for_each_air_key(state, [&](const AirKey& key) {
    out.varint(key.week.step);
    out.varint(key.step);
    out.varint(key.announced_at);
  });
}

void read_steps(Reader& in, SeatState& state) {
  state.lost_at = in.varint();
  state.week.go_on(in.bounded(cipher::kMostWeekSteps));
  for_each_air_key(state, [&](AirKey& key) {
    key.week.go_on(in.bounded(cipher::kMostWeekSteps));
    key.step = in.bounded(cipher::kMostKeySteps);
    key.announced_at = in.varint();
  });
}

void write_sure_time(Writer& out, const SeatState& state) {
  for (const FeedTime time : {state.sure_time, state.untried_time})
    out.fixed(time.time_since_epoch().count());
  out.varint(state.untried_age.count());
  out.varint(state.stranding ? state.stranding->revision : 0);
  if (state.stranding) out.varint(state.stranding->aired.count());
}

void read_sure_time(Reader& in, SeatState& state) {
  for (FeedTime* time : {&state.sure_time, &state.untried_time}) *time = read_feed_time(in);
  state.untried_age = read_air_time(in);
  if (const std::uint64_t revision = in.varint()) state.stranding = {revision, read_air_time(in)};
}

}  // namespace

void write_seat_state(Writer& out, const SeatState& state) {
  out.varint(state.changes);
  if (!state.exists()) return;
  out.fixed(state.last_change);
  out.varint(state.revision);
  out.raw(state.master);
  out.raw(state.seed);
  out.varint(state.key_rate);
  out.varint(state.today);
  write_week(out, state.week);
  write_week(out, state.next_week);
  for (const std::optional<AirKey>& key : {state.previous, state.current}) {
    out.varint(key ? 1 : 0);
    if (key) write_air_key(out, *key);
  }
  out.varint(state.coming.size());
  for (const ComingKey& coming : state.coming) {
    write_air_key(out, coming.key);
    out.varint(coming.aired.count());
    out.varint(coming.air_owed.count());
  }
  out.varint(state.owes_key ? 1 : 0);
  out.varint(state.keys_used);
  out.varint(state.week_age.count());
  out.varint(state.heard);
  out.fixed(state.heard_at.time_since_epoch().count());
  out.varint(state.rows().size());
  for (Seat before = 0; const SeatRow& row : state.rows()) {
    write_grant(out, row.grant, std::exchange(before, row.grant.seat));
    out.varint(row.barred_through);
    out.varint(row.gained_at);
  }
  write_steps(out, state);
  write_sure_time(out, state);
  out.varint(state.renewal ? 1 : 0);
  if (!state.renewal) return;
  write_week(out, state.renewal->week);
  write_week(out, state.renewal->next_week);
  out.varint(state.renewal->air_owed.count());
}

SeatState read_seat_state(Reader& in, bool is_outdated) {
  SeatState state{.changes = in.varint()};
  if (!state.exists()) return state;
  state.last_change = in.fixed<cipher::Name>();
  state.revision = in.varint();
  state.master = cipher::read_secret(in);
  state.seed = cipher::read_secret(in);
  state.key_rate = std::max(in.bounded<std::uint32_t>(kMostKeyRate), 1U);
  state.today = in.bounded<Day>();
  state.week = read_week(in);
  state.next_week = read_week(in);
  for (std::optional<AirKey>* key : {&state.previous, &state.current}) {
    if (in.bounded(1) == 1) *key = read_air_key(in);
  }
  state.coming.resize(in.bounded(kMostComingKeys));
  for (ComingKey& coming : state.coming) coming = {read_air_key(in), read_air_time(in), read_air_time(in)};
  state.owes_key = in.bounded(1) == 1;
  state.keys_used = in.varint();
  state.week_age = read_air_time(in);
  state.heard = in.varint();
  state.heard_at = read_feed_time(in);
  std::vector<SeatRow> rows(in.bounded(in.remaining()));
  for (Seat before = 0; SeatRow & row : rows) {
    row = {read_grant(in, before), in.bounded<std::uint32_t>(), in.varint()};
    before = row.grant.seat;
    state.barred_through = std::max(state.barred_through, row.barred_through);
  }
  state.table = std::make_shared<const std::vector<SeatRow>>(std::move(rows));
  if (is_outdated) return state;
  read_steps(in, state);
  read_sure_time(in, state);
  if (in.bounded(1) == 1) state.renewal = {read_week(in), read_week(in), read_air_time(in)};
  return state;
}

}  // namespace kestrel::seats
