#include "server/cluster/supervisor_endpoint.h"

#include "base/os/clock.h"
#include "server/cluster/certificate_book.h"
#include "server/cluster/clogged_links.h"
#include "server/cluster/etcd_process.h"
#include "server/cluster/listed_callers.h"
#include "server/cluster/logged_servers.h"
#include "server/cluster/member_start.h"
#include "server/cluster/servers_off.h"
#include "server/cluster/supervisor_link.h"
#include "server/etcd_log/member_reads.h"

namespace kestrel::cluster {

namespace {

using grpc::ServerContext;
using grpc::Status;
using supervision::Request;

/// Shorter than the leader waits for the answer.
constexpr Duration kRelayedAskTimeout = kAskTimeout / 2;
constexpr Duration kLookForApplied = std::chrono::milliseconds(2);
constexpr int kMostThreads = 32;
constexpr int kMostRequestBytes = kRestorePartBytes + 4096;

class Service final : public supervision::Supervision::Service {
 public:
  Service(const ClusterSettings& settings, OwnStatus& status, RestoreStaging& staging, ListKeeper& others,
          MemberRemoval& removal)
      : settings_(settings),
        self_(settings.members[settings.self]),
        status_(status),
        staging_(staging),
        others_(others),
        removal_(removal) {}

  Status Ask(ServerContext* context, const Request* request, supervision::MemberStatus* reply) override {
    return answer(*request, [&] {
      const Serials revoked = settings_.revoked();
      const config::ServerList its_list = config::decode_server_list(request->list());
      if (!revoked.empty() && is_revoked(revoked, serial_of_caller(*context->auth_context()))) {
        *reply = write_status(for_former_server(its_list));
        return true;
      }
      status_.core()->hear_of(its_list);
      status_.core()->warn({request->generation(), {request->term(), request->index()}, request->member()});
      MemberStatus status = status_.get();
      status.clogged = request->about_links() && status.writes && has_clogged_link(self_.etcd_peer_port);
      status.revoked = revoked;
      status.serial = serial_;
      *reply = write_status(status);
      return !status_.hangs();
    });
  }

  Status Promise(ServerContext* /*context*/, const Request* request, etcd::Empty* /*reply*/) override {
    return answer(*request, [&] {
      return status_.promise(request->stop(), {request->generation(), request->founding()}, request->caller(),
                             request->may_forget());
    });
  }

  Status ReadLog(ServerContext* /*context*/, const Request* request,
                 grpc::ServerWriter<supervision::LogPart>* parts) override {
    return answer(*request, [&] {
      std::optional<StoredLog> log = status_.surveyed_log();
      while (log && !log->pairs.empty()) {
        supervision::LogPart part;
        write_position(log->position, *part.mutable_position());
        for (auto& [key, value] : take_batch(log->pairs)) {
          etcd::KeyValue& pair = *part.add_pairs();
          pair.set_key(key);
          pair.set_value(std::move(value));
        }
        if (!parts->Write(part)) return false;
      }
      return log.has_value();
    });
  }

  Status Excuse(ServerContext* /*context*/, const Request* request, etcd::Empty* /*reply*/) override {
    return answer(*request, [&] { return status_.core()->excuse(request->absent(), os::local_now()); });
  }

  Status Hear(ServerContext* /*context*/, const Request* request, supervision::MemberStatus* reply) override {
    return answer(*request, [&] {
      const std::optional<MemberStatus> heard = others_.ask(request->absent(), kRelayedAskTimeout);
      if (heard) *reply = write_status(*heard);
      return heard.has_value();
    });
  }

  Status PassPromise(ServerContext* /*context*/, const Request* request, etcd::Empty* /*reply*/) override {
    return answer(*request, [&] { return others_.pass_promise(*request); });
  }

  Status Leave(ServerContext* /*context*/, const Request* request, etcd::Empty* /*reply*/) override {
    return answer(*request, [&] { return status_.leave.make(); });
  }

  Status Remember(ServerContext* context, const Request* request, etcd::Empty* /*reply*/) override {
    return answer(*request, [&] {
      const Commit commit{request->lineage(), request->generation(), request->term(), request->version()};
      if (commit.term != 0) return status_.core()->remember(commit);
      const Instant deadline = os::local_now() + kTellingTimeout;
      while (!status_.core()->remember_if_applied(commit)) {
        if (context->IsCancelled() || os::local_now() > deadline) return false;
        os::sleep_until(os::local_now() + kLookForApplied);
      }
      return true;
    });
  }

  Status RecallLineage(ServerContext* /*context*/, const Request* request,
                       supervision::MemberStatus::Position* reply) override {
    return answer(*request, [&] {
      const MemberStatus status = status_.get();
      Lineage known = std::max({status.lineage, status.branch, status.promise.founding,
                                status.position.value_or(LogPosition()).branch,
                                settings_.heard ? settings_.heard().highest : 0});
      for (const StoredCheckpoint& each : settings_.checkpoints())
        known = std::max(known, each.state.lineage);
      reply->set_branch(known);
      return true;
    });
  }

  Status StageRestore(ServerContext* /*context*/, grpc::ServerReader<Request>* parts,
                      etcd::Empty* /*reply*/) override {
    Request first;
    if (!parts->Read(&first)) return Status::CANCELLED;
    return answer(first, [&] {
      return staging_.stage({first.lineage(), first.version()}, [&](os::AtomicFile& file) {
        for (Request next = first; !next.part().empty();) {
          file.write(as_bytes(next.part()));
          if (!parts->Read(&next)) return false;
        }
        return true;
      });
    });
  }

  Status OrderRestore(ServerContext* /*context*/, const Request* request, etcd::Empty* /*reply*/) override {
    return answer(*request, [&] {
      const std::scoped_lock lock(ordering_);
      const MemberStatus status = status_.get();
      const bool stands = status_.stand_down.made && !runs_member(status) &&
                          std::ranges::count(request->stops(), status.stop) > 0;
      if (!request->stops().empty() && !stands) return false;
      if (request->spares_running_log() && runs_member(status)) return false;
      return request->lineage() > status.lineage &&
             staging_.order({{request->lineage(), request->version()},
                             {request->left_out().begin(), request->left_out().end()},
                             {request->recipients().begin(), request->recipients().end()},
                             config::decode_server_list(request->list()),
                             {},
                             {request->revoked().begin(), request->revoked().end()}});
    });
  }

  Status StandDown(ServerContext* /*context*/, const Request* request, etcd::Empty* /*reply*/) override {
    return answer(*request,
                  [&] { return status_.get().lineage <= request->lineage() && status_.stand_down.make(); });
  }

  /// An order that rests on the stop must be refused from here on, since the log may take writes again.
  Status Resume(ServerContext* /*context*/, const Request* request, etcd::Empty* /*reply*/) override {
    return answer(*request, [&] {
      const std::scoped_lock lock(ordering_);
      if (staging_.ordered()) return false;
      status_.stand_down.made = false;
      return true;
    });
  }

  Status ListMembers(ServerContext* /*context*/, const Request* request,
                     etcd::MemberListResponse* reply) override {
    return forward(*request, [&](etcd_log::EtcdClient& member) {
      const auto members = member.members(kMembershipTimeout);
      if (members) *reply = *members;
      return members.has_value();
    });
  }

  Status ReadHead(ServerContext* /*context*/, const Request* request,
                  supervision::MemberStatus::Position* reply) override {
    return forward(*request, [&](etcd_log::EtcdClient& member) {
      const std::optional<etcd_log::LogState> state = etcd_log::read_sound_state(member);
      if (!state) return false;
      const etcd_log::LogHead& head = state->head;
      write_position({.lineage = head.origin,
                      .generation = state->generation,
                      .head = head.version,
                      .branch = head.lineage},
                     *reply);
      return true;
    });
  }

  Status ChangeServers(ServerContext* /*context*/, const Request* request, etcd::Empty* /*reply*/) override {
    return forward(*request, [&](etcd_log::EtcdClient& member) {
      return commit_servers(member, config::decode_server_list(request->list()), kMembershipTimeout,
                            status_.get().list, request->serial());
    });
  }

  Status NoteCertificate(ServerContext* /*context*/, const Request* request,
                         supervision::Noted* reply) override {
    return forward(*request, [&](etcd_log::EtcdClient& member) {
      const auto holder = config::find_server(status_.get().list.servers, request->absent());
      if (!holder) return false;
      const Grant grant{*holder, request->serial(), request->replaces()};
      reply->set_stored(CertificateNotes::read(settings_.certificates_file).shows(grant));
      return reply->stored() || commit_certificate(member, grant, kMembershipTimeout);
    });
  }

  Status ConfirmOff(ServerContext* /*context*/, const Request* request, etcd::Empty* /*reply*/) override {
    return forward(*request, [&](etcd_log::EtcdClient& member) {
      return commit_off(member, request->absent(), kMembershipTimeout);
    });
  }

  Status RemoveMember(ServerContext* /*context*/, const Request* request, etcd::Empty* /*reply*/) override {
    return answer(*request, [&] {
      const std::shared_ptr<etcd_log::EtcdClient> member = status_.voter();
      const std::size_t majority = majority_of(status_.get().list.servers.size());
      return member && (request->for_good() ? removal_.dismiss(*member, request->member(), majority)
                                            : removal_.remove(*member, request->member()));
    });
  }

  Status AddLearner(ServerContext* /*context*/, const Request* request,
                    supervision::Enrolment* reply) override {
    return forward(*request, [&](etcd_log::EtcdClient& member) {
      const auto members = member.members(kMembershipTimeout);
      if (!members) return false;
      const auto added =
          member.add_learner(spell_for_joining(request->peer_url(), *members), kMembershipTimeout);
      const auto status = added ? member.status(kMembershipTimeout) : std::nullopt;
      if (!status) return false;
      *reply->mutable_added() = *added;
      reply->set_committed_index(status->committed_index());
      return true;
    });
  }

  Status PromoteMember(ServerContext* /*context*/, const Request* request, etcd::Empty* /*reply*/) override {
    return forward(*request, [&](etcd_log::EtcdClient& member) {
      status_.core()->sponsor(request->caller());
      if (settle_fate(request->member(), Fate::kPromotion))
        return member.promote(request->member(), kMembershipTimeout);
      removal_.remove(member, request->member());  // Or it would stay a learner for ever.
      return false;
    });
  }

  /// etcd cannot make a removal conditional. One that came after the promotion of the second voter would
  /// leave the first to commit alone, with its log open. But then both requests come through this supervisor.
  Status EvictLearner(ServerContext* /*context*/, const Request* request, etcd::Empty* /*reply*/) override {
    return forward(*request, [&](etcd_log::EtcdClient& member) {
      const auto members = member.members(kMembershipTimeout).value_or(etcd::MemberListResponse());
      const auto learner = std::ranges::find(members.members(), request->member(), &etcd::Member::id);
      return learner != members.members().end() && learner->is_learner() &&
             (settle_fate(learner->id(), Fate::kEviction) || count_voters(members) > 1) &&
             removal_.remove(member, learner->id());
    });
  }

  Status DoubtCopy(ServerContext* /*context*/, const Request* request, etcd::Empty* /*reply*/) override {
    return answer(*request, [&] {
      status_.copy_doubted = true;
      return true;
    });
  }

 private:
  enum class Fate : std::uint8_t { kPromotion, kEviction };

  /// It names no server. One whose list is out of date has been removed or moved, and ends on hearing that. A
  /// command with its bundle waits for `list_stored`, which here also says that its member has gone.
  MemberStatus for_former_server(const config::ServerList& its_list) {
    const MemberStatus own = status_.get();
    const std::shared_ptr<etcd_log::EtcdClient> member = status_.voter();
    const auto members = own.writes && member ? member->members(kRelayedAskTimeout) : std::nullopt;
    const ClusterSettings present{.members = own.list.servers, .revision = own.list.revision};
    return {.phase = Phase::kStarting,
            .description = "no longer takes this bundle's certificate",
            .list_stored = own.list_stored && members && find_stray(*members, present) == nullptr,
            .refuses_asker = true,
            .dismisses_asker = own.list.revision > its_list.revision};
  }

  /// False if the other has been asked for, since a request that timed out may yet take effect.
  bool settle_fate(etcd_log::MemberId learner, Fate fate) {
    const std::scoped_lock lock(fates_mutex_);
    return fates_.try_emplace(learner, fate).first->second == fate;
  }

  Status answer(const Request& request, const std::function<bool()>& act) {
    if (request.feed() != settings_.feed || request.addressee() != self_.name) {
      return {grpc::INVALID_ARGUMENT, "this is another server, or of another feed"};
    }
    try {
      return act() ? Status::OK : Status(grpc::FAILED_PRECONDITION, "not now");
    } catch (const std::runtime_error& error) {
      status_.describe(error.what());
      return {grpc::INTERNAL, error.what()};
    }
  }

  /// A leader outlasts its quorum by a moment. What it said of the members then would be out of date, and a
  /// change that it took would stay pending in the best log, so that no seed could do without silent servers.
  Status forward(const Request& request, const std::function<bool(etcd_log::EtcdClient&)>& act) {
    return answer(request, [&] {
      const std::shared_ptr<etcd_log::EtcdClient> member = status_.voter();
      return member && member->probe(kMembershipTimeout) && act(*member);
    });
  }

  const ClusterSettings settings_;  ///< As of the start, so not for its list of servers.
  const config::ServerAddress self_;
  const std::string serial_ = serial_of(settings_.certificates.own.certificate);
  OwnStatus& status_;
  RestoreStaging& staging_;
  ListKeeper& others_;
  MemberRemoval& removal_;
  std::mutex ordering_;
  std::mutex fates_mutex_;
  std::map<etcd_log::MemberId, Fate> fates_;
};

}  // namespace

SupervisorEndpoint::SupervisorEndpoint(const ClusterSettings& settings, OwnStatus& status,
                                       RestoreStaging& staging, ListKeeper& others, MemberRemoval& removal)
    : service_(std::make_unique<Service>(settings, status, staging, others, removal)) {
  grpc::ServerBuilder builder;
  builder.SetResourceQuota(grpc::ResourceQuota().SetMaxThreads(kMostThreads));
  builder.SetMaxReceiveMessageSize(kMostRequestBytes);
  builder.RegisterService(service_.get());
  const std::string address = listen_address(settings, settings.members[settings.self].supervisor_port);
  server_.emplace(builder, config::HostPort::parse(address), server_credentials(settings));
}

}  // namespace kestrel::cluster
