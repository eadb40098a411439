#include "lab/simulate/exchange.h"

#include <spdlog/spdlog.h>

#include "base/record/limits.h"
#include "server/store/store_builder.h"

namespace kestrel::lab::simulate {
namespace {

/// A longer step is a sleep of the whole world, and counts against no deadline.
constexpr Duration kLongestStep = 50ms;

checkpoint::Checkpoint first_checkpoint(const Schema& schema, const std::vector<Row>& rows) {
  store::ChannelsBuilder builder(schema);
  for (const Row& row : rows) builder.add(row);
  return {.feed = kFeed, .lineage = 1, .time = kBeginning, .store = builder.finish()};
}

}  // namespace

Exchange::Exchange(Dice dice, broadcast::AirSettings settings, const Schema& schema,
                   const std::vector<Row>& rows, Publishers publishers, const ClusterSettings& cluster,
                   std::size_t connections)
    : dice_(dice),
      settings_(std::move(settings)),
      publishers_(std::move(publishers)),
      backup_(first_checkpoint(schema, rows)),
      cluster_(dice_.fork(), cluster, settings_, backup_, [this](ByteView entry) { committed(entry); }),
      publishing_(dice_.fork(), cluster_, connections, std::bind_front(&Exchange::lacking, this)) {
  static std::once_flag silenced;
  std::call_once(silenced, [] { spdlog::set_level(spdlog::level::off); });
  state_.emplace(backup_);
  cycles_.begin(backup_.lineage, backup_.store);
  truth_.emplace(1, Chronicle(schema, rows));
  place_arrivals();
  await_reports(channels(), 0);
  cluster_.on_forward = std::bind_front(&Publishing::forwarded, &publishing_);
  cluster_.on_warning = [](std::size_t, const std::string&) {};
}

Exchange::~Exchange() {
  for (auto& server : cluster_.servers) server.reset();
}

void Exchange::restore(Time back_at) {
  for (const ServerDisk& disk : cluster_.disks) {
    if (!disk.checkpoints.empty() && disk.checkpoints.front().lineage == lineage())
      backup_ = disk.checkpoints.front();
  }
  Chronicle fork = chronicle();
  fork.rewind(backup_.store.version(), backup_.store.schema());
  backup_.lineage = lineage() + 1;
  truth_.emplace(backup_.lineage, std::move(fork));
  state_.emplace(backup_);
  cycles_.begin(backup_.lineage, backup_.store);
  cluster_.restore(backup_, back_at);
  publishing_.begin_lineage(true);
  next_schema_.reset();
  epochs_.clear();
  await_reports(channels(), backup_.store.version());
}

Exchange::Disks Exchange::copy_disks() {
  return {cluster_.copy(), chronicle(), state_.value().copy(), epochs_};
}

void Exchange::restart_all(Time back_at) { begin_generation(copy_disks(), back_at); }

void Exchange::restart_all_from(Disks disks, Time back_at) {
  begin_generation(std::move(disks), back_at);
  publishing_.begin_lineage(false);
  next_schema_.reset();
  await_reports(channels(), chronicle().head());
}

void Exchange::begin_generation(Disks disks, Time back_at) {
  const Lineage next = lineage() + 1;
  truth_.emplace(next, std::move(disks.chronicle));
  cycles_.begin(next, disks.state.store);
  disks.state.lineage = next;
  state_.emplace(std::move(disks.state));
  epochs_ = std::move(disks.epochs);
  cluster_.restart_all(std::move(disks.servers), next, back_at);
}

void Exchange::rotate_key() {
  cluster_.reconfigure([](ServerDisk& disk) { disk.key = signing_key(disk.key.serial + 1); });
}

void Exchange::change_rate(std::uint64_t bits_per_second) {
  broadcast::AirSettings settings = settings_;
  settings.rate_bits_per_second = bits_per_second;
  change_air(settings);
}

void Exchange::change_packet_bytes(std::size_t bytes) {
  broadcast::AirSettings settings = settings_;
  settings.max_packet_bytes = bytes;
  change_air(settings);
}

void Exchange::change_air(const broadcast::AirSettings& settings) {
  former_settings_ = allowed();
  former_until_ = now_ + 1s;
  settings_ = settings;
  cluster_.reconfigure([&](ServerDisk& disk) { disk.config.air.settings = settings; });
}

Exchange::Allowance Exchange::allowed() const {
  const Allowance former = now_ < former_until_ ? former_settings_ : Allowance();
  return {std::max(former.bits_per_second, settings_.rate_bits_per_second),
          std::max(former.packet_bytes, settings_.max_packet_bytes)};
}

std::vector<Bytes> Exchange::frames_of_a_later_release() {
  Bytes payload{UINT8_MAX, 1, 0};  // A frame of an unknown kind.
  const Bytes model{INT8_MAX, static_cast<std::uint8_t>(dice_.bits())};
  const auto group = static_cast<GroupIndex>(dice_.below(chronicle().schema().groups.size()));
  wire::write_frame(payload, wire::ModelFrame{group, model});
  if (group != kKeyGroup) {
    wire::write_frame(payload, wire::PageFrame{.version = aired(),
                                               .page = static_cast<PageNumber>(dice_.below(4)),
                                               .group = group,
                                               .model = wire::model_id(group, model),
                                               .coded = as_bytes("unreadable")});
  }
  const std::uint32_t serial = std::max(cluster_.disks.front().highest_air.key_serial, 1U);
  const etcd_log::LogHead& head = cluster_.log.head();
  return wire::SealWriter(kFeed, signing_key(serial), settings_.max_packet_bytes)
      .write({.epoch = --stray_epoch_,
              .lineage = lineage(),
              .with_certificate = true,
              .name = head.name,
              .origin = head.origin,
              .reach = head.version},
             payload);
}

std::vector<Bytes> Exchange::step(Time now) {
  const Duration length = std::min(now - std::exchange(now_, now), kLongestStep);
  offer_schema();
  std::vector<Bytes> air = cluster_.transmit(now);
  check_rate(air);
  // No sender can take back what it had already handed on, so this one batch is outside the rate.
  std::ranges::move(cluster_.release_held(now), back_inserter(air));
  listen(air);
  check_deadline(length);
  cluster_.listen(air, now);
  publishing_.step(now, length);
  if (now < next_batch_) return air;
  const auto& sender = cluster_.servers[cluster_.broadcaster()];
  next_batch_ =
      now + std::max<Duration>(sender ? sender->parts().transmitter.report_interval() : 100ms, 25ms);
  if (Batch batch = publishers_(chronicle()); !batch.commands.empty())
    publishing_.publish(std::move(batch), now);
  return air;
}

void Exchange::offer_schema() {
  if (next_schema_ && next_schema_->version <= chronicle().schema().version) next_schema_.reset();
  const auto& sender = cluster_.servers[cluster_.broadcaster()];
  if (!next_schema_ || !sender || now_ < next_offer_) return;
  sender->parts().leader_inbox.propose(*next_schema_);
  next_offer_ = now_ + 500ms;
}

void Exchange::committed(ByteView bytes) {
  const sequencer::Entry entry = sequencer::decode_entry(bytes);
  Chronicle& history = truth_.rbegin()->second;
  require(entry.lineage == lineage() && entry.commit.version == history.head() + 1,
          "P6: version {} follows version {} in the log", entry.commit.version, history.head());
  require(epochs_.empty() || entry.commit.time > history.time(history.head()),
          "feed time goes back at version {}", entry.commit.version);
  if (entry.epoch > epoch_of(history.head())) {
    epochs_[entry.commit.version] = entry.epoch;
    ++takeovers_;
    // The first successor of a change's own sender must still air it in time.
    for (const ChannelIndex channel : channels()) {
      const std::optional<Version> awaited = listeners_[channel].delivery.first_awaited_change();
      if (awaited && std::distance(epochs_.upper_bound(*awaited), epochs_.end()) > 1) calm_for_ = {};
    }
  }
  if (on_entry) on_entry(entry);
  if (entry.schema) await_reports(entry.schema->channels.all() - channels(), history.head());
  if (entry.schema) history.extend_schema(*entry.schema);
  const Batch batches = publishing_.committed(entry);
  for (const ChannelIndex channel : channels())
    listeners_[channel].delivery.committed(entry.commit.version, bytes.size(), batches);
  history.commit(batches, entry.commit.time, now_);
  history.note_reading(entry.commit.reading());
  state_.value().apply(entry, [&](std::span<const FlatChanges> changes, const auto& write) {
    write();
    for (const ChannelIndex channel : channels()) {
      cycles_.committed({lineage(), channel}, history.schema(), changes[channel].as_changes(), now_);
      for (const auto& [id, row] : changes[channel].keys.listings) {
        const auto& key = std::get<std::string>(row[kKeyField]);
        if (history.channel_of(key, history.head()) == channel) history.place(key, id);
      }
    }
  });
  if (entry.schema) place_arrivals();
}

void Exchange::await_reports(ChannelSet channels, Version base) {
  for (const ChannelIndex channel : channels) {
    if (channel == listeners_.size()) listeners_.emplace_back(channel);
    listeners_[channel].delivery = Delivery(lineage(), base, channel);
  }
}

void Exchange::place_arrivals() {
  Chronicle& history = truth_.rbegin()->second;
  const Version head = history.head();
  const auto has_come = [&](const std::string& key) {
    return head == 0 || history.channel_of(key, head) != history.channel_of(key, head - 1);
  };
  for (const std::string& key : history.keys_with("", has_come, SIZE_MAX, head))
    history.place(key, state_.value().store()[history.channel_of(key, head)].find(key).value());
}

std::optional<std::string> Exchange::lacking(Version version, std::span<const std::string> keys) const {
  // Every try has a mark, which is a key of this channel.
  ChannelSet touched = ChannelSet::only(kRestChannel);
  for (const std::string& key : keys) touched.add(chronicle().channel_of(key, version));
  for (const ChannelIndex channel : touched) {
    const auto& [tap, delivery] = listeners_[channel];
    if (const auto what = delivery.lacking(version, tap, chronicle()))
      return fmt::format("{} on channel {}", *what, channel);
  }
  return std::nullopt;
}

Version Exchange::aired() const {
  Version least = UINT64_MAX;
  for (const ChannelIndex channel : channels())
    least = std::min(least, listeners_[channel].delivery.through());
  return least;
}

Epoch Exchange::epoch_of(Version version) const {
  const auto later = epochs_.upper_bound(version);
  return later == epochs_.begin() ? 0 : std::prev(later)->second;
}

void Exchange::listen(const std::vector<Bytes>& air) {
  if (now_ < former_until_) cycles_.interrupted(lineage());
  for (const Bytes& datagram : air) {
    if (wire::channel_of(datagram) == wire::kProbeChannel) continue;
    Listener& listener = listeners_.at(wire::channel_of(datagram).value());
    listener.tap.hear(datagram, now_, [&](const wire::Block& block) {
      listener.delivery.hear(block, now_);
      cycles_.hear(block, now_);
      if (block.from_rows) truth_.at(block.label.lineage).note_aired(block.payload);
    });
    listener.delivery.hear(datagram, now_);
    cycles_.hear_packet(wire::channel_of(datagram).value(), now_);
  }
  for (auto& [tap, delivery] : listeners_) {
    tap.advance(now_);
    delivery.advance(tap);
  }
}

void Exchange::check_deadline(Duration length) {
  if (cluster_.in_storm(now_) || cluster_.troubled_servers(now_) > 1) calm_for_ = {};
  calm_for_ += length;
  for (const ChannelIndex channel : channels()) {
    const std::optional<Version> version = listeners_[channel].delivery.first_awaited_change();
    if (!version) continue;
    require(std::min(calm_for_, now_ - chronicle().made(*version)) <= kOnAirDeadline,
            "P1: version {} is not on air after 10 s with at most one server in trouble", *version);
  }
}

void Exchange::check_rate(const std::vector<Bytes>& air) {
  const Allowance most = allowed();
  for (const Bytes& datagram : air) {
    require(wire::air_bytes(datagram) <= most.packet_bytes, "a packet has {} bytes",
            wire::air_bytes(datagram));
    last_second_.add(Instant(now_), wire::air_bytes(datagram));
  }
  const std::size_t bits = 8 * last_second_.bytes(Instant(now_));
  require(bits <= most.bits_per_second, "{} bits in one second pass the rate of {}", bits,
          most.bits_per_second);
}

void Exchange::check_stores() {
  for (std::size_t index = 0; index < cluster_.servers.size(); ++index) {
    const auto& server = cluster_.servers[index];
    require(server && server->parts().node_status.get().ready(), "P6: {} is not ready", server_name(index));
    // Nobody may read a store that is ahead of the log.
    if (server->parts().transmitter.gate().is_shut()) continue;
    const store::ChannelStores& store = server->parts().state_machine.store();
    const std::vector<std::string> keys = chronicle().keys_with(
        "", [](const std::string&) { return true; }, SIZE_MAX, store.version());
    require(keys.size() == store.record_count(), "P6: {} has {} records, and not {}", server_name(index),
            store.record_count(), keys.size());
    for (const std::string& key : keys) {
      Row held = store.row_of(key);
      Row saved = chronicle().row(key, store.version());
      held.resize(store.schema().fields.size());
      saved.resize(held.size());
      require(held == saved, "P6: {} has a wrong record {}", server_name(index), key);
    }
  }
}

}  // namespace kestrel::lab::simulate
