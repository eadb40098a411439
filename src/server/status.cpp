#include "server/status.h"

#include <nlohmann/json.hpp>

#include "os/clock.h"
#include "server/timing.h"

namespace kestrel::server {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::array kRoleNames{"starting", "catching_up", "standby", "broadcaster"};

Json disk_json(const DiskPlan& disk) {
  if (disk.kind == DiskPlan::Kind::kHotRecords) return {{"kind", "hot"}, {"period_s", seconds(disk.period)}};
  return {{"kind", "pages"},
          {"group", disk.group},
          {"first_page", disk.first_page},
          {"end_page", disk.end_page},
          {"period_s", seconds(disk.period)}};
}

Json air_json(Transmitter& transmitter) {
  AirStatus air;
  std::size_t room = 0;
  transmitter.with_broadcaster([&](const Broadcaster& broadcaster) {
    air = broadcaster.status();
    room = broadcaster.report_room();
  });
  Json json{{"sending", air.sending},
            {"rate_bits_per_s", transmitter.rate_bits_per_second()},
            {"cycle_s", seconds(air.cycle)},
            {"backlog_s", seconds(air.backlog)},
            {"room_bytes", room},
            {"marks", air.marks.size()},
            {"second_chances", air.second_chances},
            {"key_serial", transmitter.key_serial()},
            {"failed_sends", transmitter.failed_sends()},
            {"bytes_sent", Json::object()},
            {"disks", Json::array()}};
  for (const auto& [use, bytes] : air.bytes_sent) json["bytes_sent"][use] = bytes;
  for (const DiskPlan& disk : air.disks) json["disks"].push_back(disk_json(disk));
  return json;
}

Json monitor_json(const ReceiverCounters& counters) {
  return {{"datagrams", counters.datagrams},    {"damaged", counters.damaged},
          {"other_feed", counters.other_feed},  {"bad_signature", counters.bad_signature},
          {"blocks", counters.blocks},          {"blocks_repaired", counters.blocks_repaired},
          {"blocks_lost", counters.blocks_lost}};
}

Json publishing_json(const Station& station, const RespCounters& front_door) {
  const Desk::Counters desk = station.desk.counters();
  const auto count = [&](Receipt::Status status) {
    return desk.receipts.at(static_cast<std::size_t>(status));
  };
  return {{"connections", front_door.connections},
          {"refused_connections", front_door.refused_connections},
          {"failed_logins", front_door.failed_logins},
          {"unanswered", desk.unanswered},
          {"writes", station.publishers.writes()},
          {"batches",
           {{"acknowledged", count(Receipt::Status::kAcknowledged)},
            {"try_again", count(Receipt::Status::kTryAgain)},
            {"rejected", count(Receipt::Status::kRejected)},
            {"unknown", count(Receipt::Status::kUnknown)}}}};
}

Json peers_json(const Station& station) {
  Json peers = Json::object();
  for (const std::string& name : servers_after(station.config, station.config.name)) peers[name] = "silent";
  for (const Pulse& pulse : station.peers.live(local_now()))
    peers[pulse.name] = pulse.ready ? "ready" : "not ready";
  return peers;
}

}  // namespace

std::string status_json(Station& station, const std::string& member, const RespCounters& front_door) {
  const Standing standing = station.standing.get();
  const Pulse pulse = station.own_pulse();
  const Duration commit_age = local_now() - standing.applied_at;
  const bool live = standing.epoch > 0 && commit_age < kPulseLifetime;
  const bool heard = pulse.hearing.heard > std::max(pulse.hearing.given_up, standing.base) &&
                     standing.unheard_for < kUnheardLimit / 2;
  const Json json{
      {"name", station.config.name},
      {"reachable", true},
      {"ready", standing.ready()},
      {"role", kRoleNames.at(static_cast<std::size_t>(standing.role))},
      {"broadcaster", live ? Json(standing.broadcaster) : Json()},
      {"on_air", live && heard && standing.barred.empty()},
      {"lineage", standing.lineage},
      {"epoch", standing.epoch},
      {"version", standing.version},
      {"heard", pulse.hearing.heard},
      {"given_up", pulse.hearing.given_up},
      {"unheard_s", seconds(standing.unheard_for)},
      {"commit_age_s", standing.epoch > 0 ? Json(seconds(commit_age)) : Json()},
      {"records", standing.records},
      {"checkpoint", pulse.checkpoint ? Json(*pulse.checkpoint) : Json()},
      {"disk_full", pulse.disk_full},
      {"wall_ahead_of_feed_s", pulse.feed_time ? Json(seconds(pulse.wall - *pulse.feed_time)) : Json()},
      {"takeovers", standing.takeovers},
      {"takeover_timeout_s", seconds(standing.takeover_timeout)},
      {"busy_s",
       {{"plan", seconds(standing.busy.planning)},
        {"commit", seconds(standing.busy.appending)},
        {"apply", seconds(standing.busy.applying)}}},
      {"refusing", standing.refusing},
      {"silent_publishers", standing.silent_publishers},
      {"peers", peers_json(station)},
      {"log",
       {{"member", member},
        {"quota_used", station.log.quota_used()},
        {"bytes", standing.log_bytes},
        {"trimmed", station.trimmed.load()}}},
      {"publishing", publishing_json(station, front_door)},
      {"air", air_json(station.transmitter)},
      {"monitor", monitor_json(station.monitor.view().counters)},
      {"warnings", station.warnings.counts()}};
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace kestrel::server
