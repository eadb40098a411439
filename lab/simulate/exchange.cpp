#include "lab/simulate/exchange.h"

#include "base/record/limits.h"
#include "format/report_codec/change_codec.h"
#include "server/store/planner.h"
#include "server/store/store_builder.h"

namespace kestrel::lab::simulate {
namespace {

constexpr Duration kCheckpointInterval = 12s;
constexpr Duration kUnheardTimeout = 1s;

}  // namespace

Exchange::Exchange(Dice dice, broadcast::AirSettings settings, const Schema& schema,
                   const std::vector<Row>& rows, Publishers publishers)
    : dice_(dice), settings_(std::move(settings)), publishers_(std::move(publishers)), key_(signing_key(1)) {
  Chronicle& history = truth_.emplace(1, Chronicle(schema, rows)).first->second;
  store::StoreBuilder builder(schema);
  for (const Row& row : rows) builder.add(row);
  checkpoints_.push_back(builder.finish());
  for (const Row& row : rows) {
    const auto& key = std::get<std::string>(row[kKeyField]);
    history.place(key, checkpoints_.back().find(key).value());
  }
  for (auto& server : servers_) server = start_station({});
}

std::unique_ptr<SimulatedServer> Exchange::start_station(Time at) {
  auto server =
      std::make_unique<SimulatedServer>(dice_.fork(), lineage(), key_, settings_, checkpoints_.front());
  server->troubles.paused_until = at;
  return server;
}

void Exchange::restart(bool sender, Time back_at) {
  servers_[(sender_ + (sender ? 0 : 1 + dice_.below(2))) % servers_.size()] = start_station(back_at);
}

void Exchange::restore(Time back_at) {
  checkpoints_.erase(checkpoints_.begin() + 1, checkpoints_.end());
  const store::Store& backup = checkpoints_.front();
  Chronicle fork = chronicle();
  fork.rewind(backup.version(), backup.schema());
  truth_.emplace(lineage() + 1, std::move(fork));
  log_.clear();
  next_schema_.reset();
  epoch_ = 0;
  heard_ = backup.version();
  for (auto& server : servers_) server = start_station(back_at);
}

void Exchange::rotate_key() {
  key_ = signing_key(key_.serial + 1);
  for (auto& server : servers_) server->broadcaster().change_key(key_);
}

void Exchange::change_rate(std::uint64_t bits_per_second, Time now) {
  former_rate_ = std::max(now < former_rate_until_ ? former_rate_ : 0, settings_.rate_bits_per_second);
  former_rate_until_ = now + 1s;
  settings_.rate_bits_per_second = bits_per_second;
  for (auto& server : servers_) server->broadcaster().change_settings(settings_);
}

void Exchange::change_packet_bytes(std::size_t bytes) {
  settings_.max_packet_bytes = bytes;
  for (auto& server : servers_) server->broadcaster().change_settings(settings_);
}

std::vector<Bytes> Exchange::frames_of_a_later_release() {
  Bytes payload{UINT8_MAX, 1, 0};  // A frame of an unknown kind.
  const Bytes model{INT8_MAX, static_cast<std::uint8_t>(dice_.bits())};
  const auto group = static_cast<GroupIndex>(dice_.below(chronicle().schema().groups.size()));
  wire::write_frame(payload, wire::ModelFrame{group, model});
  if (group != kKeyGroup) {
    wire::write_frame(payload, wire::PageFrame{.version = heard_,
                                               .page = static_cast<PageNumber>(dice_.below(4)),
                                               .group = group,
                                               .model = wire::model_id(group, model),
                                               .coded = as_bytes("unreadable")});
  }
  return wire::BlockEncoder(kFeed, key_, settings_.max_packet_bytes)
      .encode({.epoch = --stray_epoch_, .lineage = lineage(), .with_certificate = true}, payload, 0);
}

std::vector<Bytes> Exchange::step(Time now) {
  std::vector<Bytes> air;
  const std::size_t first = dice_.below(servers_.size());
  for (std::size_t turn = 0; turn < servers_.size(); ++turn) {
    const std::size_t index = (first + turn) % servers_.size();
    SimulatedServer& server = *servers_[index];
    if (now < server.troubles.paused_until) continue;
    transmit(server, now, air);  // First, so that a deposed sender wakes before it learns the news.
    if (now >= std::max(server.troubles.paused_until, server.troubles.cut_from_log_until))
      follow_log(index, now);
  }
  check_rate(air, now);
  // No sender can take back what it had already handed on, so this one batch is outside the rate.
  while (!held_.empty() && held_.begin()->first <= now)
    air.push_back(std::move(held_.extract(held_.begin()).mapped()));
  listen(air, now);
  return air;
}

void Exchange::follow_log(std::size_t index, Time now) {
  SimulatedServer& server = *servers_[index];
  const bool unheard = packets_went_missing_ && now - last_hearing_ > kUnheardTimeout;
  if (server.epoch != 0 && (server.epoch != epoch_ || unheard)) {
    server.broadcaster().stand_down();
    server.epoch = 0;
  }
  while (server.store().version() < chronicle().head())
    server.apply(log_.at(server.store().version() + 1), now);
  if (server.epoch == 0 && now >= server.troubles.cut_from_air_until &&
      now - last_sign_of_life_ > kTakeoverTimeout)
    take_over(index, now);
  if (server.epoch != 0) server.broadcaster().heard(heard_);
  if (server.epoch != 0 && now >= next_commit_) commit(server, now);
}

void Exchange::take_over(std::size_t index, Time now) {
  SimulatedServer& server = *servers_[index];
  sender_ = index;
  server.epoch = ++epoch_;
  takeovers_.push_back(now);
  next_commit_ = last_hearing_ = now;
  packets_went_missing_ = false;
  // What the servers know to have been heard lags a little.
  server.broadcaster().take_over(epoch_, heard_ - std::min<Version>(heard_, dice_.below(4)),
                                 server.clock(now));
}

void Exchange::commit(SimulatedServer& server, Time now) {
  Chronicle& history = truth_.rbegin()->second;
  sequencer::Entry entry{.schema = std::exchange(next_schema_, std::nullopt),
                         .commit = {.version = history.head() + 1, .time = kBeginning + now + 1ns}};
  entry.bookmark = server.broadcaster().bookmark(server.clock(now));
  Batch batch = publishers_(history);
  store::Planner planner(server.store());
  planner.add(batch);
  store::Plan plan = planner.plan();
  entry.commit.changes = report_codec::encode_changes(history.schema(), plan.changes, plan.previous);
  if (entry.commit.changes.size() > server.broadcaster().report_room()) {
    entry.commit.changes.clear();
    batch = {};
    plan = {};
  }
  if (entry.schema) history.extend_schema(*entry.schema);
  entry.commit.schema_version = history.schema().version;
  history.commit(batch, entry.commit.time);
  for (const auto& [id, row] : plan.changes.listings)
    history.place(std::get<std::string>(row[kKeyField]), id);
  server.apply(log_[history.head()] = std::move(entry), now);

  last_sign_of_life_ = now;
  next_commit_ = now + server.broadcaster().report_interval();
  if (kBeginning + now - history.time(checkpoints_.back().version()) < kCheckpointInterval) return;
  checkpoints_.push_back(server.store());
  if (checkpoints_.size() > 2) checkpoints_.pop_front();
}

void Exchange::transmit(SimulatedServer& server, Time now, std::vector<Bytes>& air) {
  std::vector<Bytes> datagrams;
  server.poll(now, datagrams);
  if (datagrams.empty()) return;
  if (now < server.troubles.cut_from_air_until) {
    packets_went_missing_ = true;
    return;
  }
  if (midway_pause_ == Duration{}) {
    std::ranges::move(datagrams, back_inserter(air));
    return;
  }
  server.troubles.paused_until = now + std::exchange(midway_pause_, {});
  for (Bytes& datagram : datagrams) held_.emplace(server.troubles.paused_until, std::move(datagram));
}

void Exchange::listen(const std::vector<Bytes>& air, Time now) {
  for (const Bytes& datagram : air) {
    const auto block = tap_.hear(datagram, now);
    for (auto& server : servers_) {
      if (block && server->epoch == 0 && now >= server->troubles.paused_until) {
        server->broadcaster().overheard(*block, server->clock(now));
      }
    }
  }
  tap_.advance(now);
  for (; tap_.lineage() == lineage() && tap_.has_report(heard_ + 1); ++heard_) last_hearing_ = now;
  if (heard_ == chronicle().head()) return;
  // Admission allows for one takeover. Past that the promise rests on the acknowledgement, which waits.
  const Time committed = chronicle().time(heard_ + 1) - kBeginning;
  const bool excused = takeovers_.size() > 1 && takeovers_[takeovers_.size() - 2] > committed;
  require(now - (excused ? takeovers_.back() : committed) <= kOnAirDeadline,
          "P1: version {} is not on air after 10 s", heard_ + 1);
  require(now - committed <= 3 * kOnAirDeadline, "P1: takeovers have kept version {} off the air for 30 s",
          heard_ + 1);
}

void Exchange::check_rate(const std::vector<Bytes>& air, Time now) {
  for (const Bytes& datagram : air) {
    require(wire::air_bytes(datagram) <= settings_.max_packet_bytes, "a packet has {} bytes",
            wire::air_bytes(datagram));
    last_second_.add(Instant(now), wire::air_bytes(datagram));
  }
  const std::size_t bits = 8 * last_second_.bytes(Instant(now));
  const std::uint64_t rate =
      std::max(now < former_rate_until_ ? former_rate_ : 0, settings_.rate_bits_per_second);
  require(bits <= rate, "{} bits in one second pass the rate of {}", bits, rate);
}

}  // namespace kestrel::lab::simulate
