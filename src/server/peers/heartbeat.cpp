#include "server/peers/heartbeat.h"

#include <algorithm>

#include "base/record/commit.h"
#include "server/sequencer/timing.h"

namespace kestrel::peers {
namespace {

void write_time(Writer& out, FeedTime time) { out.signed_varint(time.time_since_epoch().count()); }

// Times and spans are added to one another, so each is kept within reach. A server with a wild one is still
// heard.
FeedTime read_time(Reader& in) {
  return std::clamp(FeedTime(Duration(in.signed_varint())), FeedTime(), kLatestTime);
}
Duration read_span(Reader& in) {
  constexpr Duration kLongest = std::chrono::years(1);
  return std::clamp(Duration(in.signed_varint()), -kLongest, kLongest);
}

/// Each row's number is given as a step from the one before.
void write_rows(Writer& out, const repair::HeardRows& rows) {
  out.varint(rows.of.lineage);
  out.varint(rows.of.epoch);
  out.varint(rows.of.serial);
  out.varint(rows.of.channel);
  out.varint(rows.stream);
  std::uint64_t last = 0;
  const auto write_row = [&](std::uint64_t row) { out.varint(row - std::exchange(last, row)); };
  write_row(rows.span.first);
  out.varint(rows.holes.size());
  for (const repair::RowSpan& hole : rows.holes) {
    write_row(hole.first);
    write_row(hole.end);
  }
  write_row(rows.span.end);
}

repair::HeardRows read_rows(Reader& in) {
  repair::HeardRows rows{{in.varint(), in.bounded<Epoch>(), in.bounded<std::uint32_t>(),
                          in.bounded<std::uint8_t>(kMaxChannels - 1)},
                         wire::BulkStream{in.bounded<std::uint8_t>()}};
  std::uint64_t last = 0;
  const auto read_row = [&] { return last += in.bounded(UINT64_MAX - last); };
  rows.span.first = read_row();
  rows.holes.resize(in.bounded(repair::kMostNamedHoles));
  for (repair::RowSpan& hole : rows.holes) hole = {read_row(), read_row()};
  rows.span.end = read_row();
  return rows;
}

/// Channels of which nothing is known are left out.
void write_hearing(Writer& out, const Heartbeat& heartbeat) {
  ChannelSet known;
  for (const ChannelIndex channel : ChannelSet::every()) {
    if (heartbeat.watermarks[channel].heard > 0 || heartbeat.newest_heard[channel] > 0) known.add(channel);
  }
  out.varint(known.bits());
  for (const ChannelIndex channel : known) {
    sequencer::write_watermark(out, heartbeat.watermarks[channel]);
    out.varint(heartbeat.newest_heard[channel]);
    out.varint(heartbeat.delivered[channel]);
  }
  out.varint(heartbeat.heard_rows.size());
  for (const repair::HeardRows& rows : heartbeat.heard_rows) write_rows(out, rows);
  out.varint(heartbeat.heard_keys.size());
  for (const auto& [name, count] : heartbeat.heard_keys) {
    out.fixed(name);
    out.varint(count);
  }
}

void read_hearing(Reader& in, Heartbeat& heartbeat) {
  for (const ChannelIndex channel : ChannelSet::from_bits(in.bounded<std::uint16_t>())) {
    heartbeat.watermarks[channel] = sequencer::read_watermark(in);
    heartbeat.newest_heard[channel] = in.varint();
    heartbeat.delivered[channel] = in.varint();
  }
  for (auto left = in.bounded(in.remaining()); left > 0; --left)
    heartbeat.heard_rows.push_back(read_rows(in));
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    const auto name = in.fixed<std::uint64_t>();
    heartbeat.heard_keys[name] = in.varint();
  }
}

}  // namespace

Bytes encode_heartbeat(const Heartbeat& heartbeat) {
  Bytes bytes;
  Writer out(bytes);
  out.text(heartbeat.name);
  out.varint(heartbeat.lineage);
  out.varint(heartbeat.ready ? 1 : 0);
  out.varint(heartbeat.disk_full ? 1 : 0);
  failover::write_reach(out, heartbeat.reach);
  write_hearing(out, heartbeat);
  out.signed_varint(heartbeat.monitor_lag.count());
  out.varint(heartbeat.checkpoint ? *heartbeat.checkpoint + 1 : 0);
  out.varint(heartbeat.key_serial);
  write_air_rank(out, heartbeat.highest_air);
  write_time(out, heartbeat.wall);
  out.varint(heartbeat.feed_time ? 1 : 0);
  if (heartbeat.feed_time) write_time(out, *heartbeat.feed_time);
  out.varint(heartbeat.listed_publishers);
  out.varint(heartbeat.broadcasting ? 1 : 0);
  out.signed_varint(heartbeat.commit_time.count());
  out.signed_varint(heartbeat.commit_time_age.count());
  out.varint(heartbeat.synchronised ? 1 : 0);
  out.varint(heartbeat.set_back.count());
  out.varint(heartbeat.catching_up ? 1 : 0);
  out.varint(heartbeat.log_memory_bytes);
  out.varint(heartbeat.applied);
  failover::write_survey(out, heartbeat.survey);
  out.varint(heartbeat.saved);
  out.varint(heartbeat.origin);
  out.signed_varint(heartbeat.apply_time.count());
  return bytes;
}

Heartbeat decode_heartbeat(ByteView bytes) {
  Reader in(bytes);
  Heartbeat heartbeat;
  heartbeat.name = in.text();
  heartbeat.lineage = in.varint();
  heartbeat.ready = in.bounded(1) == 1;
  heartbeat.disk_full = in.bounded(1) == 1;
  heartbeat.reach = failover::read_reach(in);
  read_hearing(in, heartbeat);
  heartbeat.monitor_lag = read_span(in);
  if (const Version after = in.varint(); after > 0) heartbeat.checkpoint = after - 1;
  heartbeat.key_serial = in.bounded<std::uint32_t>();
  heartbeat.highest_air = read_air_rank(in);
  heartbeat.wall = read_time(in);
  if (in.bounded(1) == 1) heartbeat.feed_time = read_time(in);
  heartbeat.listed_publishers = in.varint();
  heartbeat.broadcasting = in.bounded(1) == 1;
  heartbeat.commit_time = read_span(in);
  heartbeat.commit_time_age = read_span(in);
  heartbeat.synchronised = in.bounded(1) == 1;
  heartbeat.set_back = read_set_back(in);
  heartbeat.catching_up = in.bounded(1) == 1;
  heartbeat.log_memory_bytes = in.varint();
  heartbeat.applied = in.varint();
  heartbeat.survey = failover::read_survey(in);
  heartbeat.saved = in.varint();
  heartbeat.origin = in.varint();
  heartbeat.apply_time = read_span(in);
  return heartbeat;
}

void Peers::receive(Heartbeat heartbeat, Instant now) {
  const std::scoped_lock lock(mutex_);
  auto& latest = latest_[heartbeat.name];
  HeartbeatGaps& gaps = gaps_[heartbeat.name];
  // A server that was starting, or was out of touch for longer than any standby waits, had not just stalled.
  const Duration gap = now - latest.second;
  if (latest.first.ready && heartbeat.ready && gap <= sequencer::kStallPatience) gaps.note(gap, now);
  heartbeat.longest_gap = gaps.longest();
  latest = {std::move(heartbeat), now};
}

void Peers::note_knock(const std::string& server, Instant heard, bool is_answered) {
  const std::scoped_lock lock(mutex_);
  const auto found = latest_.find(server);
  if (found != latest_.end() && found->second.second == heard)
    found->second.first.answers_knock = is_answered;
}

std::optional<Instant> Peers::last_heard(const std::string& server) const {
  const std::scoped_lock lock(mutex_);
  const auto found = latest_.find(server);
  return found == latest_.end() ? std::nullopt : std::optional(found->second.second);
}

os::Wakeup& Peers::wakeup_for(const std::string& server) {
  const std::scoped_lock lock(mutex_);
  return wakeups_[server];
}

void Peers::wake_origins(const std::function<bool(std::uint64_t)>& test) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, latest] : latest_) {
    if (test(latest.first.origin)) wakeups_[name].notify();
  }
}

std::vector<Heartbeat> Peers::live(Instant now) const {
  const std::scoped_lock lock(mutex_);
  std::vector<Heartbeat> heartbeats;
  for (const auto& [name, latest] : latest_) {
    const Duration age = now - latest.second;
    if (age > sequencer::kHeartbeatLifetime) continue;
    Heartbeat& heartbeat = heartbeats.emplace_back(latest.first);
    heartbeat.age = age;
    heartbeat.wall += age;
    if (heartbeat.feed_time) *heartbeat.feed_time += age;
  }
  return heartbeats;
}

}  // namespace kestrel::peers
