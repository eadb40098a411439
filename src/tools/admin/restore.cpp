#include "tools/admin/restore.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/os/clock.h"
#include "base/os/scratch_folder.h"
#include "base/os/udp_address.h"
#include "server/cluster/disk_rule.h"
#include "server/cluster/logged_past.h"
#include "server/cluster/memory_file.h"
#include "server/cluster/new_lineage.h"
#include "server/peers/part_settings.h"
#include "server/status/server_reports.h"
#include "server/uplink/highest_air.h"
#include "tools/admin/backup.h"
#include "tools/admin/certifier.h"
#include "tools/admin/create_feed.h"
#include "tools/admin/patience.h"
#include "tools/admin/salvage.h"
#include "tools/admin/unfinished_start.h"

namespace kestrel::admin {
namespace {

constexpr Duration kRestartPatience = std::chrono::minutes(2);
constexpr Duration kResumePatience = std::chrono::seconds(30);
/// Time enough to give every server its order.
constexpr std::chrono::seconds kHoldOfChanges{20};

/// A bundle may be restored before it is certified.
bool has_certificates(const settings::ServerConfig& server) {
  if (!server.tls) return true;
  for (const auto& file : {server.tls->authority, server.tls->certificate, server.tls->key}) {
    if (exists(file)) continue;
    spdlog::warn("{} is missing, so the other servers were not asked. Run `kestrel certify` before the start",
                 file.string());
    return false;
  }
  return true;
}

/// A file on a read-only medium must not hold up a restore.
void record_seats(const std::filesystem::path& root_file) {
  try {
    change_root_key(root_file, [](settings::RootKey& key) { key.has_seats = true; });
  } catch (const std::runtime_error& error) {
    spdlog::warn("add `has_seats = true` to {} before any rebuild: {}", root_file.string(), error.what());
  }
}

void require_current_key(const settings::ServerConfig& server, std::uint32_t current) {
  const std::uint32_t held = settings::read_best_signing_key(server).serial;
  if (held >= current) return;
  throw InputError(
      fmt::format("{} holds key {}, which key {} has retired, so terminals would refuse it. Put that key, or "
                  "a new one from `kestrel rotate-key`, in every server's bundle, and run this again",
                  server.signing_key_file.string(), held, current));
}

bool is_this_machine(const std::string& host) {
  try {
    const os::UdpAddress address = os::UdpAddress::parse(host + ":1");
    return config::is_loopback(address.host_text()) || !os::interface_with(address).empty();
  } catch (const InputError&) {
    return false;
  }
}

std::string describe_loss(const std::optional<cluster::LogPosition>& log) {
  if (!log) return "gives up whatever its disk holds";
  return fmt::format("gives up lineage {}, which has reached version {}", log->branch, log->head);
}

}  // namespace

Restoration::Restoration(settings::ServerConfig config, const std::vector<std::string>& confirmed_off,
                         const config::ServerList& saved, bool is_dry_run)
    : config_(std::move(config)), statuses_(config_.servers.size()) {
  const std::uint64_t own_revision = config_.servers_revision;
  if (has_certificates(config_)) ask_servers(saved, is_dry_run);
  for (const std::string& name : confirmed_off) {
    if (std::ranges::count(config_.servers, name, &settings::ServerAddress::name) == 0)
      throw InputError("the feed has no server called " + name);
  }
  cluster::ServerSet unconfirmed;
  for (std::size_t server = 0; server < statuses_.size(); ++server) {
    const std::string& name = config_.servers[server].name;
    if (statuses_[server]) {
      answering_.insert(name == config_.name ? answering_.begin() : answering_.end(), server);
    } else if (name != config_.name) {
      off_.set(server);
      unconfirmed[server] = std::ranges::count(confirmed_off, name) == 0;
    }
  }
  if (config_.servers_revision != own_revision) {
    spdlog::warn(
        "the servers are {} as of revision {}, which is later than these settings. If they have changed "
        "again, put their list in the settings, with a higher servers_revision",
        fmt::join(config_.list().names(), ", "), config_.servers_revision);
  }
  if (unconfirmed.any()) {
    throw InputError(fmt::format(
        "no answer from {}, so nothing has been changed. Start every server that you can, even one with an "
        "empty disk, and run this again. Name those that stay switched off, as in --confirm-off {}",
        names_of(unconfirmed), names_of(off_)));
  }
  if (is_stopped_here() && exists(config_.log_folder())) own_disk_.emplace(config_.log_folder());
}

void Restoration::ask_servers(const config::ServerList& saved, bool is_dry_run) {
  const std::uint64_t own_revision = config_.servers_revision;
  for (config::ServerList list = config_.list();;) {
    const cluster::ClusterSettings settings = peers::cluster_settings_of(config_);
    cluster::SupervisorLinks& links = links_.emplace(settings);
    // As this server would at its start, since one that has not heard of it refuses its certificate.
    if (list.revision == own_revision && !is_dry_run) links.announce(settings);
    statuses_ = links.ask_all(cluster::kSilenceTimeout);
    if (list == saved && !is_dry_run) end_waits_for_moves(saved);
    for (const std::optional<cluster::MemberStatus>& status : statuses_) {
      if (status && status->list.revision > list.revision) list = status->list;
    }
    const bool runs = std::ranges::any_of(statuses_, [](const auto& each) { return each && each->writes; });
    if (!runs && saved.revision > list.revision && saved.holds(config_.self())) list = saved;
    if (list.revision == config_.servers_revision) return;
    if (!list.holds(config_.self()))
      throw InputError(config_.name + " is no longer among the feed's servers. Run this on one of them");
    config_.servers = list.servers;
    config_.servers_revision = list.revision;
  }
}

/// Once every disk is lost, only the backup knows that the moves in the servers' bundles have been made.
void Restoration::end_waits_for_moves(const config::ServerList& saved) {
  std::vector<std::size_t> starting;
  for (std::size_t server = 0; server < statuses_.size() && saved.revision > 0; ++server) {
    if (!statuses_[server] && links_.value().show_saved_list(server, saved)) starting.push_back(server);
  }
  for (const std::size_t server : starting) {
    holds_within(kResumePatience, config_.servers[server].name + " to start",
                 [&] { return (statuses_[server] = links_->ask(server)).has_value(); });
  }
}

bool Restoration::is_stopped_here() const { return answering_.size() + off_.count() < statuses_.size(); }

bool Restoration::majority_answers() const {
  return answering_.size() >= cluster::majority_of(statuses_.size() - left_out_.size());
}

std::string Restoration::names_of(cluster::ServerSet servers) const {
  std::vector<std::string> names;
  for (std::size_t server = 0; server < statuses_.size(); ++server) {
    if (servers[server]) names.push_back(config_.servers[server].name);
  }
  return fmt::format("{}", fmt::join(names, ","));
}

bool Restoration::can_commit() {
  // A member takes a moment to find that its quorum is gone.
  for (const std::size_t server : answering_)
    statuses_[server]->writes = statuses_[server]->writes && links_.value().read_head(server);
  return std::ranges::any_of(answering_, [&](std::size_t server) { return statuses_[server]->writes; });
}

bool Restoration::majority_is_off() const { return off_.count() >= cluster::majority_of(statuses_.size()); }

/// Whether the other of two sites is off, and this one has gone on without it or has no log to do so with.
bool Restoration::is_last_site() {
  std::set<std::string> others;
  std::size_t here = 0;
  for (std::size_t server = 0; server < statuses_.size(); ++server) {
    const std::string& site = config_.servers[server].site;
    if (site == config_.self().site) {
      ++here;
    } else if (others.insert(site); !off_[server]) {
      return false;
    }
  }
  if (others.size() != 1 || here >= cluster::majority_of(statuses_.size())) return false;
  const auto began_here = [&](std::size_t seeded_for) { return seeded_for <= here; };  // Zero without a log.
  if (is_stopped_here()) {
    const std::optional<cluster::StoredLog> log = own_disk_ ? own_disk_->best_log() : std::nullopt;
    return !log || began_here(cluster::seeded_for_in(log->pairs));
  }
  const cluster::MemberStatus& own = *statuses_[answering_.front()];
  return began_here(own.list.servers.size()) ||
         (own.phase == cluster::Phase::kSurveyed && began_here(own.traces.seeded_for));
}

/// A majority that starts first may go on without this server, and would never hear of the restore. Two of
/// three need their memories for that, which begin() takes away if they are on this machine.
void Restoration::require_final() {
  if (!majority_is_off()) return;
  bool are_here = statuses_.size() == config::kFewestServers;
  for (std::size_t server = 0; server < statuses_.size(); ++server)
    are_here = are_here && (!off_[server] || is_this_machine(config_.servers[server].host));
  is_last_site_ = is_last_site();
  if (are_here || is_last_site_) return;
  throw InputError(fmt::format(
      "{} are a majority of the servers, and could go on with the history that this is to discard. So "
      "nothing has been changed. Start enough of them that fewer than {} are off, if only with empty disks, "
      "and run this again. If they are a site that is lost, first run `kestrel survive`",
      names_of(off_), cluster::majority_of(statuses_.size())));
}

SettledState Restoration::stop_and_salvage(Past past, const OperatorsWord& word) {
  is_for_one_site_ = true;
  // A running log may be unreadable for a moment, and the servers are asked for what it holds anyway.
  std::optional<checkpoint::Checkpoint> trial = disk_state(config_);
  std::ignore = settle(trial ? std::move(*trial) : replay(config_, std::nullopt).state, past, word);
  Lineage known = 0;
  for (const std::size_t server : answering_) {
    known = std::max(known, statuses_[server]->lineage);
    if (statuses_[server]->writes) halted_.push_back(server);
  }
  require_room();
  require_no_later_history(known);
  for (const std::size_t server : answering_) links_.value().stand_down(server, known);
  has_stopped_ = true;
  for (const std::size_t server : answering_) {
    const auto has_read_its_disk = [&] {
      if (!links_->stand_down(server, known)) {
        require_no_later_history(known);
        if (links_->ask(server, cluster::kSilenceTimeout)) return false;
        throw InputError(config_.servers[server].name + " no longer answers. Start it, and run this again");
      }
      statuses_[server] = links_->ask(server);
      return statuses_[server] && statuses_[server]->phase == cluster::Phase::kSurveyed;
    };
    if (!holds_within(kRestartPatience, config_.servers[server].name + " to stop its log and read its disk",
                      has_read_its_disk))
      throw std::runtime_error(config_.servers[server].name + " has not read its disk. Run this again");
    stops_.push_back(statuses_[server]->stop);
  }
  is_reunion_ = off_.none();
  return settle(salvage_stopped(), past, word);
}

/// A log that runs is not stopped for a server that could not take its successor.
void Restoration::require_room() const {
  for (const std::size_t server : answering_) {
    const cluster::MemberStatus& status = *statuses_[server];
    if (halted_.empty() ||
        (status.room >= cluster::kRoomToStart && status.disk != cluster::Disk::kUnwritable))
      continue;
    throw InputError(
        fmt::format("the disk of {} is full or takes no writes, so nothing has been changed. Repair "
                    "it, and run this again",
                    config_.servers[server].name));
  }
}

std::string Restoration::resume() {
  if (!has_stopped_) return "";
  constexpr const char* kStopped = ". The feed is stopped until this command succeeds";
  bool resumed = true;
  for (const std::size_t server : answering_) {
    if (config_.servers[server].site == config_.self().site)
      resumed = links_.value().resume(server) && resumed;
  }
  if (!resumed) return kStopped;
  if (halted_.empty()) return "";
  const auto writes = [&](std::size_t server) { return links_->read_head(server).has_value(); };
  const bool goes_on = holds_within(kResumePatience, "the log to go on as it was",
                                    [&] { return std::ranges::all_of(halted_, writes); });
  return goes_on ? ". The feed was stopped meanwhile, and goes on as it was" : kStopped;
}

/// Another command may have begun one while this one read the disk, and that log must not be stopped.
void Restoration::require_no_later_history(Lineage known) {
  for (const std::size_t server : answering_) {
    const std::optional<cluster::MemberStatus> now = links_.value().ask(server, cluster::kSilenceTimeout);
    if (!now || now->lineage <= known) continue;
    has_stopped_ = false;
    throw InputError(
        config_.servers[server].name +
        " has begun a later history meanwhile, so nothing has been changed: see `kestrel status`");
  }
}

checkpoint::Checkpoint Restoration::salvage_stopped() {
  const cluster::LogFolder folder(config_.log_folder(), cluster::LogFolder::Unlocked());
  std::optional<cluster::StoredLog> log = folder.best_log(cluster::LogFolder::Accept::kDamagedToo);
  const std::optional<std::size_t> holder = cluster::best_log(statuses_);
  const cluster::LogPosition best = holder ? *statuses_[*holder]->position : cluster::LogPosition();
  if (holder && (!log || !log->damage.empty() || log->position.rank() < best.rank()))
    log = links_.value().read_log(*holder, {});
  Salvage found = replay(config_, log);
  for (const std::string& problem : found.problems) spdlog::warn("{}", problem);
  const cluster::Checkpointed reached{found.state.lineage, found.state.store.version()};
  const auto checkpointed = [&](std::size_t server) { return statuses_[server]->traces.checkpointed; };
  const auto others = std::span(answering_).subspan(answering_.size() > 1 ? 1 : 0);
  const std::size_t furthest = std::ranges::max(others, {}, checkpointed);
  if (std::max({checkpointed(furthest), checkpointed(answering_.front()),
                cluster::Checkpointed{best.branch, best.head}}) > reached) {
    throw InputError(fmt::format(
        "this site holds more than version {}, which is as far as this server's checkpoints lead. {}",
        reached.version,
        answering_.size() > 1 ? "Run this on " + config_.servers[furthest].name : "See `kestrel recover`"));
  }
  return std::move(found.state);
}

void Restoration::rely_on(cluster::MemberStatuses judged) {
  judged_ = std::move(judged);
  require_unmoved();
}

/// A log that has gone on may have acknowledged writes, which nobody has agreed to lose.
void Restoration::require_unmoved() {
  if (!judged_) return;
  const auto reach = [](const cluster::MemberStatus& status) {
    return std::pair(status.position.value_or(cluster::LogPosition()).rank(), status.traces.checkpointed);
  };
  for (const std::size_t server : answering_) {
    const std::optional<cluster::MemberStatus>& before = judged_->at(server);
    const std::optional<cluster::MemberStatus> now = links_.value().ask(server, cluster::kSilenceTimeout);
    if (before && now && !cluster::runs_member(*now) && reach(*now) == reach(*before)) continue;
    std::string_view news = now ? "has gone on meanwhile" : "no longer answers";
    if (!before) news = "has only just answered";
    throw InputError(fmt::format("{} {}, so nothing has been changed. Run this again",
                                 config_.servers[server].name, news));
  }
}

void Restoration::leave_out_the_silent() {
  for (std::size_t server = 0; server < statuses_.size(); ++server) {
    if (off_[server]) left_out_.push_back(config_.servers[server].name);
  }
}

std::string Restoration::describe() {
  std::string lines;
  for (std::size_t server = 0; server < statuses_.size(); ++server) {
    std::string fate = "is off, so what it holds is unknown";
    if (const std::optional<cluster::MemberStatus>& status = statuses_[server]) {
      fate = describe_loss(status->writes ? links_.value().read_head(server) : status->position);
    } else if (!off_[server]) {
      const auto log =
          own_disk_ ? own_disk_->best_log(cluster::LogFolder::Accept::kDamagedToo) : std::nullopt;
      fate = "is stopped, and " + describe_loss(log ? std::optional(log->position) : std::nullopt);
    }
    lines += fmt::format("{} {}.\n", config_.servers[server].name, fate);
  }
  return lines;
}

std::vector<Memory> Restoration::recall() const {
  std::vector<Memory> memories;
  if (std::ranges::any_of(answering_, [&](std::size_t server) { return statuses_[server]->writes; })) {
    try {
      memories.emplace_back(memory_of(live_state(config_))).is_live = true;
    } catch (const std::runtime_error& error) {
      spdlog::warn("{}", error.what());
    }
  }
  const bool has_live_state = !memories.empty();
  for (const std::size_t server : answering_) {
    if (has_live_state && statuses_[server]->writes) continue;
    if (auto memory = recall_from(config_, config_.servers[server])) memories.push_back(std::move(*memory));
  }
  if (const auto own = is_stopped_here() ? disk_state(config_) : std::nullopt)
    memories.push_back(memory_of(*own));
  return memories;
}

SettledState Restoration::settle(checkpoint::Checkpoint state, Past past, OperatorsWord word) {
  if (past != Past::kOfAnotherFeed && !is_for_one_site_) require_final();
  require_good_certificates(state.revoked);
  if (word.heard.key_serial == 0 && past != Past::kWhole) {
    throw InputError(
        "the signing key may have changed since that state. Give the feed's root.key as --root, or its "
        "`last_serial` as --key-serial");
  }
  word.heard.key_serial = std::max(word.heard.key_serial, uplink::read_highest_air(config_).key_serial);
  if (!memories_) {
    for (const std::size_t server : answering_)
      progress_[server] = hold_changes(config_, config_.servers[server], {});
    memories_ = recall();
  }
  const std::uint32_t key_serial = current_key_serial(memory_of(state), *memories_, word);
  require_current_key(config_, key_serial);
  if (past == Past::kWhole) require_key_everywhere(key_serial);
  return settle_authority(config_, std::move(state), past, *memories_, word);
}

void Restoration::require_known_revocations(const checkpoint::Checkpoint& backup) const {
  const Memory saved = memory_of(backup);
  const auto has_gone_on_from_it = [&](const Memory& each) {
    return each.began_with(saved) &&
           std::pair(each.lineage, each.version) >= std::pair(saved.lineage, saved.version);
  };
  if (!config_.tls || std::ranges::any_of(memories_.value(), has_gone_on_from_it)) return;
  throw InputError(
      "no disk knows whether a server was moved or removed after that backup, and its certificate would work "
      "again. If one may have been, first give the servers new certificates with `kestrel certify --renew`. "
      "To "
      "vouch that they have new ones or that none has left, add --confirm-certificates");
}

/// A server with a revoked certificate would take the restore, and then be kept out by the others.
void Restoration::require_good_certificates(cluster::Serials revoked) const {
  revoked.merge(cluster::CertificateNotes::read(config_.certificates_file()).revoked());
  for (const std::size_t server : answering_)
    revoked.insert(statuses_[server]->revoked.begin(), statuses_[server]->revoked.end());
  cluster::ServerSet refused;
  const std::size_t self = config_.list().place_of(config_.name).value();
  refused[self] = config_.tls && links_ && cluster::is_revoked(revoked, serial_in(*config_.tls));
  for (const std::size_t server : answering_) {
    if (statuses_[server]->refuses_asker) refused.set(self);
    if (cluster::is_revoked(revoked, statuses_[server]->serial)) refused.set(server);
  }
  if (refused.none()) return;
  throw InputError(fmt::format(
      "the feed no longer takes the certificate of {}, which has been revoked, so nothing has been restored. "
      "Replace the tls folder of each such bundle with one from `kestrel certify`, restart its server if "
      "that "
      "runs, and run this again",
      names_of(refused)));
}

/// A server with a retired key vouches for no report, so a feed that runs would stop.
void Restoration::require_key_everywhere(std::uint32_t current) const {
  for (const auto& [server, progress] : progress_) {
    if (!progress || progress->held_key_serial >= current) continue;
    throw InputError(
        fmt::format("{} holds key {}, which key {} has retired. Give it that key, and run this again",
                    config_.servers[server].name, progress->held_key_serial, current));
  }
}

void Restoration::hold_further_changes() const {
  for (const auto& [server, before] : progress_) {
    const std::optional<Progress> now = hold_changes(config_, config_.servers[server], kHoldOfChanges);
    const auto has_it = std::bind_front(&Progress::is_within, now.value_or(Progress()));
    if (now ? now == before || now == Progress{.held_key_serial = now->held_key_serial} ||
                  std::ranges::any_of(memories_.value(), has_it)
            : !statuses_[server]->writes)
      continue;
    for (const std::size_t other : answering_) hold_changes(config_, config_.servers[other], {});
    throw InputError(
        config_.servers[server].name +
        (now ? " has taken a change of publishers, seats or channels meanwhile" : " no longer answers") +
        ", so nothing has been restored. Run this again");
  }
}

Lineage Restoration::highest_known(std::uint32_t key_serial) {
  Lineage known = 0;
  for (const std::size_t server : answering_) {
    const std::optional<Lineage> recalled = links_.value().recall_lineage(server);
    if (!recalled)
      throw InputError(config_.servers[server].name + " no longer answers, so nothing has been changed");
    known = std::max(known, *recalled);
  }
  if (own_disk_) {
    known = std::max({known, own_disk_->highest_origin(), own_disk_->permitted_lineage(),
                      own_disk_->read_promise().founding});
    std::ignore = own_disk_->best_log(
        cluster::LogFolder::Accept::kSoundOnly,
        [&](const cluster::StoredLog& log) { known = std::max(known, log.position.branch); });
  }
  for (const checkpoint::CheckpointFile& file : checkpoint::list_checkpoints(config_.checkpoint_folder()))
    known = std::max(known, file.lineage);
  const peers::AirRank heard = uplink::read_highest_air(config_);
  return heard.key_serial >= key_serial ? std::max(known, heard.lineage) : known;
}

Lineage Restoration::begin(SettledState& settled) {
  checkpoint::Checkpoint state = std::move(settled.state);
  const peers::AirRank& heard = settled.heard;
  state.lineage = cluster::lineage_after(
      std::max({heard.lineage, state.lineage, highest_known(heard.key_serial)}), os::wall_now());
  state.servers = config_.servers_revision > 0 ? config::encode_server_list(config_.list()) : "";
  stage(state);
  require_unmoved();
  hold_further_changes();
  for (std::size_t server = 0; server < statuses_.size() && majority_is_off() && !is_for_one_site_;
       ++server) {
    if (off_[server])
      cluster::void_memories(cluster::machine_mark_of(config_.feed, config_.servers[server].name));
  }
  if (is_stopped_here()) cluster::void_memories(cluster::machine_mark_of(config_.feed, config_.name));
  if (!settled.unmarked_root.empty()) record_seats(settled.unmarked_root);
  cluster::RestoreOrder order{
      {state.lineage, state.store.version()}, left_out_, {}, config_.list(), stops_, state.revoked};
  order.spares_running_log = judged_.has_value();
  for (const std::size_t server : answering_) order.recipients.push_back(config_.servers[server].name);
  // If the others can go on alone, a permit on a stopped disk could only grow old.
  if (!majority_answers() && is_stopped_here()) {
    if (!own_disk_) own_disk_.emplace(config_.log_folder());
    order.recipients.push_back(config_.name);
    keep_membership(config_, order.servers, order.revoked);
    start_lineage(config_, state, order.recipients);
  }
  has_stopped_ = false;  // Once any server has the order, no log may go on as it was.
  deliver(order);
  // An earlier restore's permit would keep this server out.
  if (majority_answers() && own_disk_) own_disk_->drop_permit();
  own_disk_.reset();
  return await_quorum(state.lineage);
}

void Restoration::stage(const checkpoint::Checkpoint& state) {
  if (answering_.empty()) return;
  const os::ScratchFolder scratch;
  const std::filesystem::path file = scratch.path() / "restored";
  checkpoint::write_checkpoint(file, state);
  for (const std::size_t server : answering_) {
    try {
      if (links_.value().stage_restore(server, {state.lineage, state.store.version()}, file)) continue;
    } catch (const std::runtime_error& error) {
      throw InputError(
          fmt::format("{} did not take the restored state, so nothing has been changed: {}. Repair it, {}",
                      config_.servers[server].name, error.what(),
                      is_reunion_ ? "and run this again" : "or switch it off and name it in --confirm-off"));
    }
    throw InputError(fmt::format("another restore is under way on {}, so this one has changed nothing",
                                 config_.servers[server].name));
  }
}

/// This server takes its order first. So if the command is cut short, a second run here finds the new state.
void Restoration::deliver(const cluster::RestoreOrder& order) {
  if (answering_.empty()) return;
  cluster::ServerSet missed;
  for (const std::size_t server : answering_) {
    missed[server] = !links_.value().order_restore(server, order);
    if (!is_reunion_ || server != answering_.front()) continue;
    // A second run is refused if another disk has the order, and this one has lost it.
    const auto has_saved = [&] {
      return !yet_to_take(order.state.lineage, links_.value().ask_all())[server];
    };
    if (missed[server] || !holds_within(kRestartPatience, config_.name + " to store the restore", has_saved))
      throw std::runtime_error(config_.name + " did not confirm the restore. Run this again");
  }
  // A server keeps the order only in memory, until it has stopped and given its disk the permit.
  std::string awaited;
  if (missed.none() && holds_within(kRestartPatience, awaited, [&] {
        missed = yet_to_take(order.state.lineage, links_.value().ask_all());
        awaited = names_of(missed) + " to store the restore and start again";
        return missed.none();
      }))
    return;
  throw std::runtime_error(fmt::format(
      "{} did not confirm the restore, though others may have begun it. Run this again", names_of(missed)));
}

cluster::ServerSet Restoration::yet_to_take(Lineage lineage, const cluster::MemberStatuses& now) const {
  cluster::ServerSet late;
  for (const std::size_t server : answering_) {
    const Lineage held = now[server].value_or(cluster::MemberStatus()).lineage;
    if (held > lineage)
      throw std::runtime_error("a later restore has taken the place of this one: see `kestrel status`");
    late[server] = held < lineage;
  }
  return late;
}

Lineage Restoration::await_quorum(Lineage lineage) {
  if (!majority_answers()) return lineage;
  Lineage on_air = lineage;
  std::string awaited;
  has_quorum_ = holds_within(kRestartPatience, awaited, [&] {
    const cluster::MemberStatuses now = links_.value().ask_all();
    awaited = "a quorum";
    for (const std::size_t server : answering_)
      awaited += fmt::format(". {}: {}", config_.servers[server].name,
                             now[server] ? now[server]->description : "no answer");
    if (yet_to_take(lineage, now).any()) return false;
    for (std::size_t absent = 0; absent < now.size(); ++absent) {
      if (statuses_[absent] || now[absent] || !left_out_.empty()) continue;
      for (const std::size_t server : answering_) links_->excuse(server, absent);
    }
    for (const std::size_t server : answering_) on_air = std::max(on_air, now[server]->branch);
    const auto writers =
        std::ranges::count_if(answering_, [&](std::size_t server) { return now[server]->writes; });
    return std::cmp_greater_equal(writers, cluster::majority_of(now.size() - left_out_.size()));
  });
  return on_air;
}

std::string Restoration::finish() {
  if (!majority_answers()) {
    if (is_last_site_)
      return "Run `kestrel survive` here. Before the other site's servers start, move their `data` folders "
             "away, "
             "or they go on with the old history.\n";
    if (off_.none()) return "Start the server. Like every start, that gives the feed a later lineage.\n";
    return fmt::format(
        "Start the stopped servers. Like every start, that gives the feed a later lineage. If {} may have "
        "gone on alone with an earlier history, all wait and ask "
        "for "
        "this command again.\n",
        names_of(off_));
  }
  if (!has_quorum_) {
    throw std::runtime_error(
        "the servers took the restore, but have no quorum yet. `kestrel members` says what each waits for");
  }
  bool on_air = false;
  holds_within(kRestartPatience, "a monitor to hear the air", [&] {
    const std::vector<status::Report> reports = status::gather_reports(config_);
    on_air =
        std::ranges::any_of(reports, [](const status::Report& each) { return each.value("on_air", false); });
    return on_air || std::ranges::any_of(reports, [](const status::Report& each) {
             return !each.value("refusing", "").empty();
           });
  });
  std::string lines =
      on_air ? "The feed goes on from there." : "The feed is not on air yet: see `kestrel status`.";
  lines += " Each server keeps what it gave up in data/discarded.\n";
  if (answering_.size() + left_out_.size() < statuses_.size())
    lines += "A stopped server does the same when you start it.\n";
  return lines;
}

}  // namespace kestrel::admin
