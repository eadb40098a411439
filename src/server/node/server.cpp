#include "server/node/server.h"

#include <algorithm>

#include "base/os/clock.h"
#include "base/os/file.h"
#include "base/record/text.h"
#include "server/cluster/machine_trial.h"
#include "server/cluster/memory_file.h"
#include "server/cluster/supervisor.h"
#include "server/etcd_log/etcd_log.h"
#include "server/node/background_tasks.h"
#include "server/node/engine.h"
#include "server/node/latent_faults.h"
#include "server/node/peer_handlers.h"
#include "server/node/publisher_service.h"
#include "server/node/status_report.h"
#include "server/peers/part_settings.h"
#include "server/sequencer/entry.h"
#include "server/sequencer/timing.h"
#include "server/settings/fixed_settings.h"
#include "server/settings/peer_key.h"
#include "server/settings/shared_settings.h"
#include "server/status/server_reports.h"
#include "server/status/status_server.h"

namespace kestrel::node {
namespace {

constexpr Duration kLongestHandover = std::chrono::seconds(3);
/// For replies to leave. A publisher that keeps sending is refused meanwhile, so its buffers never empty.
constexpr Duration kLongestFlush = std::chrono::seconds(1);
/// For the command that asked this server to leave, which may have been interrupted.
constexpr Duration kLongestChange = std::chrono::seconds(20);
constexpr Duration kListLookInterval = std::chrono::milliseconds(500);
/// In a report: the revision of the log's list of servers, if the server has heard of a later one.
constexpr const char* kOutdatedRevision = "outdated_servers_revision";

void wait_for(Duration most, const std::function<bool()>& done) {
  for (const Instant deadline = os::local_now() + most; !done() && os::local_now() < deadline;)
    os::sleep_until(os::local_now() + std::chrono::milliseconds(5));
}

os::Descriptor claim_folder(const std::filesystem::path& folder) {
  os::make_folder(folder);
  return os::lock_folder(folder);
}

cluster::ClusterSettings supervisor_settings(const settings::ServerConfig& config) {
  cluster::ClusterSettings settings = peers::cluster_settings_of(config);
  settings.heard = [&config] {
    const peers::AirRank heard = uplink::read_highest_air(config);
    return HeardLineages{heard.lineage, heard.latest};
  };
  if (!config.only_site_left) settings.list_file = config.server_list_file();
  settings.list_changed = [&config](const config::ServerList& list) { config.directory->set(list); };
  settings.certificates_file = config.certificates_file();
  settings.memory_file = cluster::memory_file_of(config.feed, config.self().name);
  settings.machine_mark = cluster::machine_mark_of(config.feed, config.self().name);
  settings.discard_folder = uplink::discard_folder(config);
  settings.heard_file = uplink::highest_air_file(config);
  settings.staging_file = checkpoint::staged_path(config.checkpoint_folder());
  settings.checkpoints = [&config] {
    std::vector<cluster::StoredCheckpoint> files;
    for (const checkpoint::CheckpointFile& file : checkpoint::list_checkpoints(config.checkpoint_folder()))
      files.push_back({{file.lineage, file.version}, file.path});
    return files;
  };
  settings.read_clock = [](ByteView bytes) { return sequencer::decode_entry(bytes).commit.reading(); };
  return settings;
}

/// The authority that publishers trust, if the servers have none of their own.
std::optional<std::string> shared_authority_of(const settings::ServerConfig& config) {
  if (!config.tls || exists(settings::servers_tls_folder(*config.tls))) return std::nullopt;
  return std::string(as_text(os::read_file(config.tls->authority)));
}

settings::ServerConfig with_directory(settings::ServerConfig config) {
  config.directory = std::make_shared<config::ServerDirectory>(config.list());
  return config;
}

}  // namespace

struct Server::Parts {
  Parts(settings::ServerConfig settings, Recall read_disk, OwnSettings read_bundle)
      : config(with_directory(std::move(settings))),
        recall(std::move(read_disk)),
        own_settings(std::move(read_bundle)) {
    settings::save_peer_key(config);
    fixed_settings = settings::fixed_settings_of(config);
  }

  resp::RespSettings resp_settings() {
    resp::RespSettings settings = peers::resp_settings_of(config);
    settings.warn = [this](const std::string& message) { resp_log.warn(message); };
    return settings;
  }

  /// Before the engine starts, so that no write meets a RESP server that has not heard of a revocation.
  NodeContext& connect_access() {
    node.access.tell(std::bind_front(&resp::RespServer::change_publishers, &resp_server));
    return node;
  }

  peers::PeerServer::Handlers peer_handlers() {
    peers::PeerServer::Handlers handlers = peer_handlers_of(
        node, [this] { return status::to_text(report()); }, [this] { return recall(config); }, own_settings);
    handlers.revoked = [this] { return supervisor.revoked(); };
    return handlers;
  }

  status::Report report() {
    status::Report own = own_report(node, supervisor.describe(), resp_server.counters());
    own["latent_faults"] = latent_faults.list();
    if (shared_authority && cluster::has_untracked_certificates(*shared_authority, supervisor.revoked(),
                                                                config.list().revision > 0))
      own["latent_faults"].push_back(
          "may accept a former server's certificate: see `kestrel certify --renew`");
    own.update(doubt_of_list());
    const std::shared_ptr<const Schema> schema = node.state_machine.schema();
    const std::scoped_lock lock(air_mutex);
    if (const auto name =
            schema ? settings::unknown_channel(latest_air.settings, schema->channels) : std::nullopt)
      own["latent_faults"].push_back("has settings under [air] for " + in_quotes(*name) +
                                     ", which is no channel");
    own["shared_settings"] = settings::shared_settings_of(config, latest_air);
    own["planned_settings"] = planned_settings;
    return own;
  }

  status::Report doubt_of_list() const {
    status::Report doubt = status::Report::object();
    if (latent_faults.has_outdated_list()) doubt[kOutdatedRevision] = config.list().revision;
    return doubt;
  }

  /// Servers that a restore has overlooked would lack the writes, and they may be a whole site. They call
  /// only the servers on their own list, so any server's finding counts, unless that one has merely fallen
  /// behind.
  void mind_overlooked_servers(Instant now) {
    if (now < next_list_look) return;
    next_list_look = now + kListLookInterval;
    const auto doubts_this_list = [revision = config.list().revision](const status::Report& each) {
      return each.contains(kOutdatedRevision) && each.at(kOutdatedRevision) >= revision;
    };
    node.forwarder.veto(std::ranges::any_of(peer_reports.with(doubt_of_list()), doubts_this_list)
                            ? "a server has a later list of servers than the log's"
                            : "");
  }

  /// One that is cut off, if only from the broadcaster, or whose member has stopped, only holds writes up.
  bool serves_publishers() {
    const failover::NodeStatus status = node.node_status.get();
    const auto is_recent = [](std::optional<Instant> time) {
      return time && os::local_now() - *time < sequencer::kHoldLimit;
    };
    return status.ready() && is_recent(status.applied_at) &&
           (status.broadcaster == config.name || is_recent(node.peers.last_heard(status.broadcaster)));
  }

  std::string status_text() {
    const status::Report own = report();
    return status::to_text(status::server_status(own, peer_reports.with(own)));
  }

  settings::ServerConfig config;
  Recall recall;
  OwnSettings own_settings;
  std::optional<std::string> shared_authority = shared_authority_of(config);
  settings::FixedSettings fixed_settings;
  std::mutex air_mutex;
  settings::AirConfig latest_air = config.air;  ///< As it was last read.
  settings::SharedSettings planned_settings;
  Instant next_list_look;
  peers::FoldedLog resp_log;  ///< Apart from the warnings in the status, which anybody may read.
  os::Descriptor folder_lock = claim_folder(config.data_folder);
  cluster::Supervisor supervisor{supervisor_settings(config)};
  NodeContext node{config, supervisor.log()};
  LatentFaults latent_faults{node, folder_lock};
  PublisherService service{node};
  resp::RespServer resp_server{resp_settings(), service};
  peers::PeerServer peer_server{config, peer_handlers()};
  status::PeerReports peer_reports{config};
  status::StatusServer status_server{
      {config.listen_host, config.self().status_port},
      {[this] { return serves_publishers(); }, [this] { return status_text(); }}};
  BackgroundTasks background_tasks{node};
  Engine engine{connect_access()};
};

Server::Server(settings::ServerConfig config, Recall recall, OwnSettings own_settings)
    : parts_(std::make_unique<Parts>(std::move(config), std::move(recall), std::move(own_settings))) {}

Server::~Server() = default;

void Server::try_machine(settings::ServerConfig settings) {
  const settings::ServerConfig config = with_directory(std::move(settings));
  const os::Descriptor folder_lock = claim_folder(config.data_folder);
  cluster::require_fit_machine(supervisor_settings(config));
  etcd_log::MemberSlot no_member(nullptr, nullptr, nullptr);
  etcd_log::EtcdLog no_log(no_member);
  NodeContext node(config, no_log);
  PublisherService service(node);
  const resp::RespServer publishers(peers::resp_settings_of(config), service);
}

void Server::check() {
  parts_->engine.check();
  parts_->supervisor.note_aired(parts_->node.highest_air.last_version());
  parts_->latent_faults.look(os::local_now(),
                             !parts_->config.only_site_left && parts_->supervisor.has_heard_later_list());
  parts_->mind_overlooked_servers(os::local_now());
}

std::vector<std::string> Server::reload(const settings::ServerConfig& config) {
  if (config.feed != parts_->config.feed) throw InputError("the settings are for another feed");
  parts_->latent_faults.judge_key_file(config);
  const settings::FixedSettings fixed_settings = settings::fixed_settings_of(config);
  NodeContext& node = parts_->node;
  if (const std::shared_ptr<const Schema> schema = node.state_machine.schema())
    settings::check_room_for_channels(config.air.settings, schema->channels);
  node.transmitter.reload(uplink::read_air_setup(config));
  node.sending.reload(config.air);
  node.access.reload(config);
  const std::scoped_lock lock(parts_->air_mutex);
  parts_->latest_air = config.air;
  return settings::changed_settings(parts_->fixed_settings, fixed_settings);
}

void Server::note_plan(const settings::ServerConfig& config) {
  const std::scoped_lock lock(parts_->air_mutex);
  parts_->planned_settings = settings::rolling_settings_of(config);
}

broadcast::AirSettings Server::air_in_use() const { return parts_->node.transmitter.settings(); }

std::optional<cluster::RestoreOrder> Server::ordered_restore() const {
  return parts_->supervisor.ordered_restore();
}

bool Server::is_unwanted() const {
  return parts_->supervisor.must_leave() || parts_->supervisor.is_displaced();
}

bool Server::await_displacement(const std::function<bool()>& stopped) {
  cluster::Supervisor& supervisor = parts_->supervisor;
  supervisor.note_left();
  wait_for(kLongestChange, [&] { return supervisor.is_displaced() || stopped(); });
  return supervisor.is_displaced();
}

void Server::leave() {
  parts_->supervisor.note_shutdown();
  NodeContext& node = parts_->node;
  node.forwarder.close("the server is stopping");
  node.leaving = true;
  wait_for(kLongestHandover, [&] {
    const failover::NodeStatus status = node.node_status.get();
    const bool relieved =
        status.role != failover::Role::kBroadcaster && status.broadcaster != node.config.name;
    const bool relief_exists =
        std::ranges::count(node.peers.live(os::local_now()), true, &peers::Heartbeat::ready) > 0;
    return relieved || !relief_exists || status.role < failover::Role::kStandby;
  });
  wait_for(sequencer::kReceiptDeadline + kLongestFlush,
           [&] { return node.forwarder.counters().unanswered == 0; });
  wait_for(kLongestFlush, [&] { return parts_->resp_server.counters().buffered_bytes == 0; });
}

}  // namespace kestrel::node
