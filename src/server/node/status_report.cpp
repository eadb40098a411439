#include "server/node/status_report.h"

#include <cmath>

#include "base/os/clock.h"
#include "server/failover/uplink_choice.h"
#include "server/sequencer/timing.h"

namespace kestrel::node {
namespace {

using Json = status::Report;

constexpr std::array kRoleNames{"starting", "catching_up", "standby", "broadcaster"};

Json disks_json(const broadcast::AirStatus& air) {
  Json disks = Json::array();
  for (const wire::DiskPlan& disk : air.disks) {
    if (disk.kind == wire::DiskPlan::Kind::kHotRecords)
      disks.push_back({{"kind", "hot"}, {"period_s", seconds(disk.period)}});
    for (GroupSet groups = disk.groups; groups != 0;) {
      const GroupIndex group = take_lowest(groups);
      const Duration wait = group <= kFirstGroup ? air.outlook.price_wait : air.outlook.record_wait;
      disks.push_back({{"kind", "pages"},
                       {"group", group},
                       {"first_page", 0},
                       {"end_page", air.page_count},
                       {"cached", disk.kind == wire::DiskPlan::Kind::kPages && wait == Duration::zero()},
                       {"period_s", seconds(disk.period)}});
    }
  }
  return disks;
}

bool is_heard(const failover::NodeStatus& status, const sequencer::Watermarks& watermarks,
              ChannelIndex channel) {
  return watermarks[channel].heard > std::max(watermarks[channel].given_up, status.base) &&
         status.unheard_for[channel] < sequencer::kUnheardLimit / 2;
}

Json by_section(double first, double other) { return {{"first", first}, {"other", other}}; }

Json air_json(NodeContext& node) {
  uplink::Transmitter& transmitter = node.transmitter;
  broadcast::AirStatus air;
  std::size_t room = 0;
  ChannelSet channels;
  transmitter.with_multiplex([&](const broadcast::Multiplex& multiplex) {
    channels = multiplex.channels();
    air = multiplex.status(channels);
    room = multiplex.room().link.room;
  });
  const auto& [first, other] = air.repair;
  const uplink::DestinationsStatus destinations = node.sending.status();
  Json json{
      {"sending", air.sending},
      {"rate_bits_per_s", transmitter.rate_bits_per_second()},
      {"cycle_s", seconds(air.cycle)},
      {"backlog_s", seconds(air.backlog)},
      {"room_bytes", room},
      {"page_budget_bytes", static_cast<std::uint64_t>(air.outlook.room_for_pages)},
      {"market_bytes", air.market_bytes()},
      {"headroom_bytes", std::llround(air.outlook.headroom)},
      {"first_read_wait_s", by_section(seconds(air.outlook.price_wait), seconds(air.outlook.record_wait))},
      {"power_on_wait_s", by_section(seconds(air.outlook.price_start), seconds(air.outlook.record_start))},
      {"repair_window_s", by_section(seconds(first.window), seconds(other.window))},
      {"repair_speed", by_section(first.speed, other.speed)},
      {"history_versions", air.history_versions},
      {"key_serial", transmitter.key_serial()},
      {"failed_sends", destinations.failed_sends},
      {"unreachable", destinations.causes},
      {"awaited", Json::array()},
      {"group_withheld", destinations.group_withheld},
      {"bytes_sent", Json::object()},
      {"disks", disks_json(air)}};
  for (const auto& [use, bytes] : air.bytes_sent) json["bytes_sent"][use] = bytes;
  for (const auto& [address, lacking] : destinations.awaited) {
    if (lacking.meets(channels)) json["awaited"].push_back(address);
  }
  return json;
}

Json monitor_json(const wire::ReceiverCounters& counters) {
  return {{"datagrams", counters.datagrams},    {"damaged", counters.damaged},
          {"other_feed", counters.other_feed},  {"bad_signature", counters.bad_signature},
          {"blocks", counters.blocks},          {"blocks_repaired", counters.blocks_repaired},
          {"blocks_lost", counters.blocks_lost}};
}

Json monitors_json(const uplink::Monitors& monitors) {
  Json sums = monitor_json({});
  for (const ChannelIndex channel : monitors.channels()) {
    const Json own = monitor_json(monitors.counters(channel));
    for (const auto& [name, count] : own.items())
      sums[name] = sums[name].get<std::uint64_t>() + count.get<std::uint64_t>();
  }
  return sums;
}

std::string state_of(bool on_air, bool filling, std::size_t spare_copies) {
  std::string state = on_air ? "on air" : "not heard";
  if (filling) return state + ", filling: " + std::to_string(spare_copies) + " copied";
  return spare_copies > 0 ? state + ", with " + std::to_string(spare_copies) + " moved records to remove"
                          : state;
}

Json channels_json(NodeContext& node, const failover::NodeStatus& status,
                   const sequencer::Watermarks& watermarks) {
  Json list = Json::array();
  node.transmitter.with_multiplex([&](const broadcast::Multiplex& multiplex) {
    const store::ChannelStores& stores = multiplex.stores();
    const ChannelTable& table = stores.schema().channels;
    const broadcast::LinkRoom room = multiplex.room();
    for (const ChannelIndex channel : multiplex.channels()) {
      const broadcast::AirStatus air = multiplex[channel].status();
      std::uint64_t sent = 0;
      for (const auto& [use, bytes] : air.bytes_sent) sent += bytes;
      const bool on_air = is_heard(status, watermarks, channel) && !watermarks[channel].awaits_pages();
      list.push_back({{"name", table.name(channel)},
                      {"address", node.config.air.line_of(channel).address.to_string()},
                      {"filling", table.filling().has(channel)},
                      {"records", stores[channel].record_count() - stores.spare_copies(channel)},
                      {"spare_copies", stores.spare_copies(channel)},
                      {"heard", watermarks[channel].heard},
                      {"unheard_s", seconds(status.unheard_for[channel])},
                      {"on_air", on_air},
                      {"state", state_of(on_air, table.filling().has(channel), stores.spare_copies(channel))},
                      {"max_rate_bits_per_s", multiplex.cap(channel)},
                      {"cycle_s", seconds(air.cycle)},
                      {"backlog_s", seconds(air.backlog)},
                      {"room_bytes", std::min(room.link.room, room.channels[channel].room)},
                      {"market_bytes", air.market_bytes()},
                      {"bytes_sent", sent}});
    }
  });
  return list;
}

Json publishing_json(const NodeContext& node, const resp::RespCounters& counters) {
  const ingest::BatchForwarder::Counters forwarder = node.forwarder.counters();
  const auto count = [&](publishers::Receipt::Status status) {
    return forwarder.receipts.at(static_cast<std::size_t>(status));
  };
  const ingest::RecentReceipts::Tally& lately = forwarder.recent.tally();
  return {
      {"connections", counters.connections},
      {"refused_connections", counters.refused_connections},
      {"failed_logins", counters.failed_logins},
      {"unanswered", forwarder.unanswered},
      {"writes", node.access.writes()},
      {"lately",
       {{"batches", lately.batches},
        {"refused", lately.refused},
        {"reason", lately.reason},
        {"refused_ago_s", lately.refused > 0 ? Json(seconds(os::local_now() - lately.refused_at)) : Json()},
        {"wait_s", seconds(counters.longest_wait)},
        {"held_back_s", seconds(counters.longest_holdup)}}},
      {"batches",
       {{"acknowledged", count(publishers::Receipt::Status::kAcknowledged)},
        {"try_again", count(publishers::Receipt::Status::kTryAgain)},
        {"rejected", count(publishers::Receipt::Status::kRejected)},
        {"unknown", count(publishers::Receipt::Status::kUnknown)}}}};
}

Json uplink_json(NodeContext& node, const failover::NodeStatus& status) {
  const failover::Observation seen = engine::view_servers(node.config, node.heartbeats(node.gauges()));
  const bool sends = status.role == failover::Role::kBroadcaster;
  const std::optional<failover::Permille> loss =
      sends ? air_loss(seen, node.config.name) : probe_loss(seen, seen.self);
  const double planned = node.config.air.settings.design_loss * failover::kAllLost;
  return {
      {"kind", !seen.self.survey.has_uplink ? "none"
               : seen.self.survey.may_probe ? "probing"
                                            : "silent"},
      {"loss", loss ? Json(*loss / double{failover::kAllLost}) : Json()},
      // A few idle probes can only show that an uplink is dead.
      {"fails", sends ? loss.value_or(0) >= failover::kNotableLoss + planned : loss == failover::kAllLost}};
}

Json witnesses_json(const NodeContext& node, const failover::NodeStatus& status) {
  Json troubles = Json::object();
  const FeedTime now = status.feed_time(os::local_now()).value_or(FeedTime()) + status.stamp_lead;
  for (const status::Testimony& each : node.witnesses.testimonies())
    troubles[each.name] = each.trouble(status.lineage, now);
  return troubles;
}

Json peers_json(const NodeContext& node) {
  Json peers = Json::object();
  for (const std::string& name : engine::other_servers(node.config)) peers[name] = "silent";
  for (const peers::Heartbeat& heartbeat : node.peers.live(os::local_now())) {
    if (peers.contains(heartbeat.name)) peers[heartbeat.name] = heartbeat.ready ? "ready" : "not ready";
  }
  return peers;
}

Json loads_json(const NodeContext& node, std::optional<FeedTime> now) {
  Json list = Json::array();
  node.state_machine.read([&](const store::ChannelStores* store) {
    if (store == nullptr) return;
    for (const loads::UnfinishedLoad& load : node.state_machine.loads().unfinished) {
      const Duration idle = std::max(now.value_or(load.last_batch) - load.last_batch, Duration::zero());
      list.push_back({{"name", load.name},
                      {"publisher", load.publisher},
                      {"batches", load.batches},
                      {"idle_s", seconds(idle)}});
    }
  });
  return list;
}

}  // namespace

status::Report own_report(NodeContext& node, const std::string& member, const resp::RespCounters& counters) {
  const failover::NodeStatus status = node.node_status.get();
  const peers::Heartbeat heartbeat = node.own_heartbeat(node.gauges());
  const Duration commit_age = os::local_now() - status.applied_at;
  const bool live = status.epoch > 0 && commit_age < sequencer::kHeartbeatLifetime;
  bool heard = false;
  for (const ChannelIndex channel : node.monitor.channels())
    heard = heard || is_heard(status, heartbeat.watermarks, channel);
  return {{"name", node.config.name},
          {"site", node.config.self().site.empty() ? Json() : Json(node.config.self().site)},
          {"only_site_left", live && (node.config.only_site_left || node.holders.rests_on_one_site())},
          {"reachable", true},
          {"ready", status.ready()},
          {"role", kRoleNames.at(static_cast<std::size_t>(status.role))},
          {"broadcaster", live ? Json(status.broadcaster) : Json()},
          {"on_air", live && heard && status.barred.empty()},
          {"lineage", status.lineage},
          {"epoch", status.epoch},
          {"version", status.version},
          {"heard", node.monitor.view().heard_on_all},
          {"given_up",
           std::ranges::max(heartbeat.watermarks, {}, &sequencer::DeliveryWatermark::given_up).given_up},
          {"unheard_s", seconds(std::ranges::max(status.unheard_for))},
          {"commit_age_s", status.epoch > 0 ? Json(seconds(commit_age)) : Json()},
          {"records", status.records},
          {"checkpoint", heartbeat.checkpoint ? Json(*heartbeat.checkpoint) : Json()},
          {"disk_full", heartbeat.disk_full},
          {"wall_ahead_of_feed_s",
           heartbeat.feed_time ? Json(seconds(heartbeat.wall - *heartbeat.feed_time - status.stamp_lead))
                               : Json()},
          {"takeovers", status.takeovers},
          {"takeover_timeout_s", seconds(status.takeover_timeout)},
          {"busy_s",
           {{"plan", seconds(status.busy.planning)},
            {"commit", seconds(status.busy.appending)},
            {"apply", seconds(status.busy.applying)}}},
          {"refusing", status.refusing},
          {"frozen", node.state_machine.is_frozen()},
          {"silent_publishers", status.silent_publishers},
          {"unfinished_loads", loads_json(node, heartbeat.feed_time)},
          {"peers", peers_json(node)},
          {"log",
           {{"member", member},
            {"quota_used", node.log.quota_used()},
            {"bytes", status.log_bytes},
            {"trimmed", node.trimmed.load()}}},
          {"publishing", publishing_json(node, counters)},
          {"air", air_json(node)},
          {"channels", channels_json(node, status, heartbeat.watermarks)},
          {"witnesses", witnesses_json(node, status)},
          {"uplink", uplink_json(node, status)},
          {"monitor", monitors_json(node.monitor)},
          {"warnings", node.warnings.counts()}};
}

}  // namespace kestrel::node
