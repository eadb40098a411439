#include "server/cluster/member_start.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/os/clock.h"
#include "server/cluster/logged_past.h"
#include "server/cluster/logged_servers.h"
#include "server/cluster/new_lineage.h"
#include "server/cluster/servers_off.h"
#include "server/etcd_log/member_reads.h"

namespace kestrel::cluster {

namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(25);
constexpr Duration kStatusTimeout = std::chrono::milliseconds(500);
constexpr Duration kCopyTimeout = std::chrono::seconds(20);
/// Long enough to receive a snapshot of a full log.
constexpr Duration kProgressPatience = std::chrono::seconds(90);
constexpr Duration kAnnouncementPatience = std::chrono::milliseconds(300);
/// A link is slow if it has held a copy up for this long, below that rate.
constexpr Duration kLinkPatience = std::chrono::seconds(5);
constexpr double kSlowBytesPerSecond = 1e6;

void require(bool done, std::string_view failure) {
  if (!done) throw std::runtime_error(std::string(failure));
}

/// An etcd cluster takes up a new version once all its members run it, and then refuses older ones.
void require_current(const EtcdProgram& program, const MemberStatuses& statuses) {
  const auto is_no_newer = [&](const std::optional<MemberStatus>& each) {
    return each && each->phase == Phase::kVoting && each->etcd_minor <= program.minor;
  };
  require(std::ranges::any_of(statuses, is_no_newer),
          fmt::format("every voter runs a newer etcd than this server's 3.{}: upgrade it here too",
                      program.minor));
}

std::optional<FeedTime> last_reading(const StoredLog& log, const ClusterSettings& settings) {
  try {
    const std::optional<Bytes> entry = log.entry(log.position.head);
    return entry ? std::optional(settings.read_clock(*entry)) : std::nullopt;
  } catch (const FormatError&) {
    return std::nullopt;
  }
}

/// etcd answers no call until it has applied its own announcement. If that came within a snapshot, it waits
/// over 5 s to make another, but it makes one at every start. Says whether it has started the learner again.
bool hasten_announcement(RunningMember& learner) {
  if (learner.announced || !learner.process.has_taken_snapshot()) return false;
  const Instant now = os::local_now();
  learner.took_snapshot_at = learner.took_snapshot_at.value_or(now);
  if (now - *learner.took_snapshot_at < kAnnouncementPatience) return false;
  learner.announced = true;
  learner.process.restart();
  return true;
}

}  // namespace

bool belongs_to(const etcd::Member& member, const ClusterSettings& settings, std::size_t server) {
  return member.name() == settings.members[server].name ||
         std::ranges::count(member.peer_urls(), peer_url(settings, server)) > 0;
}

const etcd::Member* find_member(const etcd::MemberListResponse& members, const ClusterSettings& settings,
                                std::size_t server) {
  for (const etcd::Member& member : members.members()) {
    if (belongs_to(member, settings, server)) return &member;
  }
  return nullptr;
}

const etcd::Member* find_stray(const etcd::MemberListResponse& members, const ClusterSettings& settings) {
  if (settings.revision == 0) return nullptr;  // Settings may spell an address differently on each server.
  for (const etcd::Member& member : members.members()) {
    bool listed = false;
    for (std::size_t server = 0; server < settings.members.size(); ++server)
      listed = listed || std::ranges::count(member.peer_urls(), peer_url(settings, server)) > 0;
    if (!listed) return &member;
  }
  return nullptr;
}

std::size_t count_voters(const etcd::MemberListResponse& members) {
  return std::ranges::count(members.members(), false, &etcd::Member::is_learner);
}

Voters voters_of(const StoredMembers& members, const ClusterSettings& settings) {
  Voters voters{.pending = members.pending};
  for (const etcd::Member& member : members.list.members()) {
    if (member.is_learner()) continue;
    bool listed = false;
    for (std::size_t server = 0; server < settings.members.size(); ++server) {
      if (!belongs_to(member, settings, server)) continue;
      listed = true;
      voters.latest[server] = voters.latest[server] || member.id() != members.leaving;
      voters.earlier[server] = voters.earlier[server] || member.id() != members.promoted;
    }
    // One without a name may be a server that has moved.
    if (!listed && !member.name().empty()) ++voters.unlisted;
  }
  const bool known = (voters.latest | voters.earlier).count() + voters.unlisted == count_voters(members.list);
  return known ? voters : Voters{.unlisted = voters.unlisted};
}

std::unique_ptr<RunningMember> MemberStarter::seed(const MemberStatuses& statuses, const Decision& decision) {
  const EtcdProgram program = find_etcd();
  const std::size_t holder = decision.sponsor;
  const Generation generation = decision.promise.generation;
  for (const std::size_t server : decision.promisers) {
    require(links_.obtain_promise(server, *statuses[server], decision.promise),
            settings_.members[server].name + " did not agree to a new generation");
  }
  require(status_.core()->begin_seeding(generation), "another server is starting a later generation");
  std::optional<StoredLog> log =
      holder == settings_.self ? folder_.best_log() : links_.read_log(holder, stop_);
  require(log && log->position.rank() == statuses[holder]->position->rank(),
          settings_.members[holder].name + " no longer has the log that it reported");
  etcd_log::EtcdTransaction confirmed_off;
  for (std::size_t server = 0; server < statuses.size(); ++server) {
    if (statuses[server] && statuses[server]->excused) put_off(confirmed_off, settings_.members[server].name);
  }
  etcd_log::replay(confirmed_off.request(), log->pairs);
  // No disk can tell that it is an old copy, so every generation may fork the history.
  if (settings_.heard) {
    end_lineage(log->state.head, log->pairs);
    branch(log->state, lineage_of_next_generation(log->state, settings_.heard(), middle_clock(statuses),
                                                  last_reading(*log, settings_)));
    spdlog::info("log: going on from version {} as lineage {}", log->position.head, log->state.head.lineage);
  }
  status_.core()->launch_seed();
  return launch_alone(program, std::move(*log), generation);
}

std::unique_ptr<RunningMember> MemberStarter::launch_alone(const EtcdProgram& program, StoredLog log,
                                                           Generation generation) {
  const std::string url = peer_url(settings_, settings_.self);
  const std::string alone = settings_.members[settings_.self].name + "=" + url;
  auto member = std::make_unique<RunningMember>(
      settings_, folder_, EtcdLaunch{program, folder_.make_member_folder(), alone, url, true});
  await(*member, "elect itself", {}, [](const etcd::StatusResponse& status) { return status.leader() != 0; });
  copy_log(*member, std::move(log), generation);
  status_.prepare_to_vote();
  return member;
}

void MemberStarter::copy_log(RunningMember& member, StoredLog log, Generation generation) {
  const auto send = [&](const etcd_log::EtcdTransaction& batch) {
    status_.begin_step(kCopyTimeout + OwnStatus::kLongestStep);
    require(!stop_.stop_requested() && member.client->transact(batch.request(), kCopyTimeout),
            "the new member did not take the log");
  };
  etcd_log::KeyValues& pairs = log.pairs;
  etcd_log::write_state(log.state, pairs);
  carry_servers(settings_.list(), pairs);
  note_seeded_for(settings_.members.size(), pairs);
  while (!pairs.empty()) {
    etcd_log::EtcdTransaction batch;
    for (auto& [key, value] : take_batch(pairs)) batch.put(key, std::move(value));
    send(batch);
  }
  // A folder without this key is never taken for a log, so a seed or a copy that stops half way is harmless.
  etcd_log::EtcdTransaction last;
  etcd_log::put_checked(last, etcd_log::kGenerationKey, etcd_log::spell_number(generation));
  send(last);
}

std::unique_ptr<RunningMember> MemberStarter::join(const MemberStatuses& statuses, std::size_t sponsor) {
  const EtcdProgram program = find_etcd();
  require_current(program, statuses);
  chosen_sponsor_ = statuses[sponsor].value();
  status_.core()->begin_joining();
  remove_dead_members(sponsor);
  const std::filesystem::path folder = folder_.make_member_folder();
  const auto enrolment = links_.add_learner(sponsor, peer_url(settings_, settings_.self));
  require(enrolment.has_value(), "the cluster did not take a new learner");
  const std::string urls = fmt::format("{}", fmt::join(enrolment->added().member().peer_urls(), ","));
  auto member = std::make_unique<RunningMember>(
      settings_, folder_, EtcdLaunch{program, folder, list_for_launch(enrolment->added()), urls});
  await_sound_copy(*member, sponsor, enrolment->committed_index());
  status_.prepare_to_vote();
  await(
      *member, "be promoted", sponsor,
      [&](const etcd::StatusResponse& status) {
        if (status.is_learner()) links_.promote_member(sponsor, enrolment->added().member().id());
        return !status.is_learner();
      },
      true);
  return member;
}

/// etcd's leader sends its database as it is. Damage in it shows in a checksum, or ends the learner.
void MemberStarter::await_sound_copy(RunningMember& member, std::size_t sponsor, std::uint64_t index) {
  try {
    // etcd's own test would promote a learner that lacks a tenth of the log.
    await(member, "catch up", sponsor,
          [&](const etcd::StatusResponse& status) { return status.applied_index() >= index; });
    const auto keep_joining = [&] {
      status_.begin_step();
      require(!stop_.stop_requested(), "the server is stopping");
    };
    require(etcd_log::check_whole_copy(*member.client, keep_joining), "the new member's copy cannot be read");
  } catch (const FormatError& error) {
    links_.doubt_copy(sponsor);
    throw std::runtime_error(
        fmt::format("the copy from {} is damaged: {}", settings_.members[sponsor].name, error.what()));
  } catch (const std::runtime_error&) {
    if (!member.process.is_running()) links_.doubt_copy(sponsor);
    throw;
  }
}

/// A request names the member by id, so that one which arrives late cannot remove this server's next member.
void MemberStarter::remove_dead_members(std::size_t sponsor) {
  const auto members = links_.list_members(sponsor);
  require(members.has_value(), settings_.members[sponsor].name + " did not list the members");
  for (const etcd::Member& member : members->members()) {
    if (belongs_to(member, settings_, settings_.self)) {
      status_.core()->give_up_seat();
      require(links_.remove_member(sponsor, member.id()), "no quorum removed this server's old member");
    }
  }
  for (const etcd::Member& member : members->members()) {
    if (!member.is_learner() || belongs_to(member, settings_, settings_.self)) continue;
    require(is_abandoned(member, sponsor) && links_.evict_learner(sponsor, member.id()),
            "another server's learner is in the way");
  }
}

bool MemberStarter::is_abandoned(const etcd::Member& learner, std::size_t sponsor) {
  std::optional<MemberStatus> owner;
  for (std::size_t server = 0; server < settings_.members.size() && !owner; ++server) {
    if (belongs_to(learner, settings_, server)) owner = links_.ask_through(sponsor, server);
  }
  return status_.core()->is_abandoned(learner.id(), owner, os::local_now());
}

std::string MemberStarter::list_for_launch(const etcd::MemberAddResponse& added) const {
  std::vector<std::string> items;
  for (const etcd::Member& member : added.members()) {
    const bool own = member.id() == added.member().id();
    const std::string name = own ? settings_.members[settings_.self].name : fmt::format("#{:x}", member.id());
    for (const std::string& url : member.peer_urls()) items.push_back(fmt::format("{}={}", name, url));
  }
  return fmt::format("{}", fmt::join(items, ","));
}

void MemberStarter::judge_link(const RunningMember& learner, std::size_t sponsor, Duration copying_for) {
  if (copying_for < kLinkPatience || status_.get().slow_link) return;
  const EtcdProcess::Copy copy = learner.process.copy();
  if (static_cast<double>(copy.bytes) >= kSlowBytesPerSecond * seconds(copying_for)) return;
  if (copy.receives_snapshot || links_.ask(sponsor, kAskTimeout, true).value_or(MemberStatus()).clogged)
    status_.core()->note_slow_link();
}

void MemberStarter::await(RunningMember& member, std::string_view goal, std::optional<std::size_t> sponsor,
                          const std::function<bool(const etcd::StatusResponse&)>& done, bool promoting) {
  const std::string failure = fmt::format("the new member did not {}: ", goal);
  const Instant began = os::local_now();
  Instant progressed = began;
  Instant sponsored = began;
  std::uint64_t applied = 0;
  for (;; os::sleep_until(os::local_now() + kPollInterval)) {
    status_.begin_step();
    require(!stop_.stop_requested(), failure + "the server is stopping");
    require(member.process.is_running(), failure + "it ended, see " + (folder_.path() / "etcd.log").string());
    if (const auto status = member.client->status(kStatusTimeout)) {
      member.announced = true;
      restart_in_doubt_ = false;
      if (done(*status)) return;
      if (std::exchange(applied, status->applied_index()) != status->applied_index())
        progressed = os::local_now();
    }
    if (sponsor && !restart_in_doubt_) restart_in_doubt_ = hasten_announcement(member);
    const std::optional<MemberStatus> heard = sponsor ? links_.ask(*sponsor) : std::nullopt;
    if (heard && !promoting) judge_link(member, *sponsor, os::local_now() - began);
    if (!sponsor || still_sponsors(heard, chosen_sponsor_)) sponsored = os::local_now();
    require(os::local_now() - sponsored < patience_with(heard, promoting),
            failure + "its sponsor cannot write");
    require(os::local_now() - progressed < kProgressPatience, failure + "it makes no progress");
  }
}

}  // namespace kestrel::cluster
