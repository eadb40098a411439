#include "server/cluster/supervisor_link.h"

#include <fmt/format.h>

#include "base/os/clock.h"
#include "base/os/file.h"
#include "server/cluster/listed_callers.h"
#include "server/etcd_log/rpc.h"

namespace kestrel::cluster {

namespace {

constexpr Duration kChangeTimeout = kMembershipTimeout + kAskTimeout;
constexpr int kKeepAliveMilliseconds = 2000;

/// Long enough for a full log on a slow link.
constexpr Duration kReadLogTimeout = std::chrono::minutes(10);

LogPosition read_position(const supervision::MemberStatus::Position& at) {
  return {at.lineage(), at.generation(), at.term(),  at.index(),
          at.head(),    at.branch(),     at.bytes(), at.name()};
}

Landmark read_landmark(const supervision::MemberStatus::Landmark& at) {
  return {{at.origin(), at.lineage()}, at.version(), at.name()};
}

void write_landmark(const Landmark& landmark, supervision::MemberStatus::Landmark& at) {
  at.set_origin(landmark.rank.origin);
  at.set_lineage(landmark.rank.lineage);
  at.set_version(landmark.version);
  at.set_name(landmark.name);
}

void read_past(const supervision::MemberStatus& message, MemberStatus& status) {
  status.traces.served = read_landmark(message.served());
  std::copy_n(message.held().begin(), std::min<std::size_t>(message.held_size(), status.traces.held.size()),
              status.traces.held.begin());
  status.traces.seeded_for = message.seeded_for();
  status.aired = read_landmark(message.aired());
  status.served_name = message.served_name();
  for (const auto& each : message.history())
    status.history.push_back({each.lineage(), each.version(), each.name()});
  const LogPosition told = read_position(message.told());
  status.told = {told.lineage, told.generation, told.term, told.head};
  status.disproved = message.disproved();
  if (!message.has_memory()) return;
  const auto& sent = message.memory();
  Memory& memory = status.memory.emplace(
      Memory{.generation = sent.generation(), .member = sent.member(), .leaving = sent.leaving()});
  std::copy_n(sent.trusted().begin(), std::min<std::size_t>(sent.trusted_size(), memory.trusted.size()),
              memory.trusted.begin());
}

void write_past(const MemberStatus& status, supervision::MemberStatus& message) {
  write_landmark(status.traces.served, *message.mutable_served());
  message.mutable_held()->Assign(status.traces.held.begin(), status.traces.held.end());
  message.set_seeded_for(status.traces.seeded_for);
  write_landmark(status.aired, *message.mutable_aired());
  message.set_served_name(status.served_name);
  for (const Ancestor& each : status.history)
    write_landmark({{0, each.lineage}, each.last, each.name}, *message.add_history());
  const Commit& told = status.told;
  write_position(
      {.lineage = told.origin, .generation = told.generation, .term = told.term, .head = told.version},
      *message.mutable_told());
  message.set_disproved(status.disproved);
  if (!status.memory) return;
  auto& sent = *message.mutable_memory();
  sent.set_generation(status.memory->generation);
  sent.set_member(status.memory->member);
  sent.set_leaving(status.memory->leaving);
  sent.mutable_trusted()->Assign(status.memory->trusted.begin(), status.memory->trusted.end());
}

std::optional<MemberStatus> read_status(const supervision::MemberStatus& message) {
  if (message.phase() > static_cast<std::uint32_t>(Phase::kVoting)) return std::nullopt;
  MemberStatus status{
      .phase = static_cast<Phase>(message.phase()),
      .writes = message.writes(),
      .lineage = message.lineage(),
      .stop = message.stop(),
      .promise = {message.promised(), message.founding()},
      .description = message.description(),
      .clogged = message.clogged(),
      .follows = message.follows(),
      .holds_on = message.holds_on(),
      .voters = {message.latest_voters(), message.earlier_voters(), message.change_pending(),
                 message.unlisted_voters()},
      .etcd_minor = message.etcd_minor(),
      .room = message.room(),
      .traces = {{message.checkpoint_lineage(), message.checkpoint_version()},
                 {message.heard_origin(), message.heard_lineage()},
                 message.permitted()},
      .damaged = message.damaged(),
      .clock = FeedTime(Duration(message.clock_ns())),
      .disk = static_cast<Disk>(std::min(message.disk(), static_cast<std::uint32_t>(Disk::kUnwritable)))};
  try {
    status.list = config::decode_server_list(message.list());
    status.logged_list = config::decode_server_list(message.logged_list());
  } catch (const FormatError&) {
    return std::nullopt;
  }
  status.list_stored = message.list_stored();
  status.trimmed = message.trimmed();
  status.stopping = message.stopping();
  status.servers_off = {message.servers_off().begin(), message.servers_off().end()};
  status.slow_link = message.slow_link();
  status.branch = message.branch();
  status.unbroken = message.unbroken();
  status.reached = message.reached();
  status.restored = message.restored();
  status.revoked = {message.revoked().begin(), message.revoked().end()};
  status.serial = message.serial();
  status.refuses_asker = message.refuses_asker();
  status.dismisses_asker = message.dismisses_asker();
  read_past(message, status);
  if (message.has_position()) status.position = read_position(message.position());
  return status;
}

}  // namespace

void write_position(const LogPosition& position, supervision::MemberStatus::Position& at) {
  at.set_lineage(position.lineage);
  at.set_generation(position.generation);
  at.set_term(position.term);
  at.set_index(position.index);
  at.set_head(position.head);
  at.set_branch(position.branch);
  at.set_bytes(position.bytes);
  at.set_name(position.name);
}

supervision::MemberStatus write_status(const MemberStatus& status) {
  supervision::MemberStatus message;
  message.set_phase(static_cast<std::uint32_t>(status.phase));
  message.set_writes(status.writes);
  message.set_lineage(status.lineage);
  message.set_stop(status.stop);
  message.set_promised(status.promise.generation);
  message.set_founding(status.promise.founding);
  message.set_clogged(status.clogged);
  message.set_follows(status.follows);
  message.set_holds_on(status.holds_on);
  message.set_latest_voters(status.voters.latest.to_ulong());
  message.set_earlier_voters(status.voters.earlier.to_ulong());
  message.set_change_pending(status.voters.pending);
  message.set_unlisted_voters(status.voters.unlisted);
  message.set_etcd_minor(status.etcd_minor);
  message.set_room(status.room);
  message.set_checkpoint_lineage(status.traces.checkpointed.lineage);
  message.set_checkpoint_version(status.traces.checkpointed.version);
  message.set_heard_origin(status.traces.heard.origin);
  message.set_heard_lineage(status.traces.heard.lineage);
  message.set_permitted(status.traces.permitted.to_ulong());
  message.set_damaged(status.damaged);
  message.set_disk(static_cast<std::uint32_t>(status.disk));
  message.set_clock_ns(status.clock.time_since_epoch().count());
  message.set_list(config::encode_server_list(status.list));
  message.set_logged_list(config::encode_server_list(status.logged_list));
  message.set_list_stored(status.list_stored);
  message.set_trimmed(status.trimmed);
  message.set_stopping(status.stopping);
  message.mutable_servers_off()->Assign(status.servers_off.begin(), status.servers_off.end());
  message.set_slow_link(status.slow_link);
  message.set_branch(status.branch);
  message.set_unbroken(status.unbroken);
  message.set_reached(status.reached);
  message.set_restored(status.restored);
  message.mutable_revoked()->Assign(status.revoked.begin(), status.revoked.end());
  message.set_serial(status.serial);
  message.set_refuses_asker(status.refuses_asker);
  message.set_dismisses_asker(status.dismisses_asker);
  write_past(status, message);
  message.set_description(status.description);
  if (status.position) write_position(*status.position, *message.mutable_position());
  return message;
}

std::shared_ptr<grpc::ChannelCredentials> client_credentials(const ClusterSettings& settings) {
  const auto& [authority, own] = settings.certificates;
  return grpc::SslCredentials({authority, own.key, own.certificate});
}

std::shared_ptr<grpc::ServerCredentials> server_credentials(const ClusterSettings& settings) {
  const auto& [authority, own] = settings.certificates;
  grpc::SslServerCredentialsOptions options(GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  options.pem_root_certs = authority;
  options.pem_key_cert_pairs.push_back({own.key, own.certificate});
  auto credentials = grpc::SslServerCredentials(options);
  credentials->SetAuthMetadataProcessor(std::make_shared<ListedCallers>(settings));
  return credentials;
}

SupervisorLinks::SupervisorLinks(const ClusterSettings& settings) { connect(settings); }

void SupervisorLinks::announce(const ClusterSettings& settings) {
  searches_.clear();  // Waits for them.
  links_.clear();
  connect(settings);
  announced_ = config::encode_server_list(settings.list());
}

void SupervisorLinks::connect(const ClusterSettings& settings) {
  searches_.resize(settings.members.size());
  // Pings replace a connection that a partition has left waiting for TCP's next retransmission.
  grpc::ChannelArguments arguments = etcd_log::direct_channel_arguments();
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, kKeepAliveMilliseconds);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, kKeepAliveMilliseconds);
  const auto credentials = client_credentials(settings);
  for (const config::ServerAddress& member : settings.members) {
    Link& link = links_.emplace_back();
    link.envelope.set_feed(settings.feed);
    link.envelope.set_addressee(member.name);
    if (settings.self < settings.members.size())
      link.envelope.set_caller(settings.members[settings.self].name);
    const std::string target = fmt::format("dns:///{}:{}", member.host, member.supervisor_port);
    link.channel = grpc::CreateCustomChannel(target, credentials, arguments);
    link.stub = std::make_unique<Stub>(link.channel);
  }
}

void SupervisorLinks::search_for(std::size_t server) {
  searches_[server] = std::async(std::launch::async, [this, server] {
    // A quick failure is no sign of life: it also comes when the connection to a dark machine is given up.
    return ask(server).has_value();
  });
}

bool SupervisorLinks::is_known_silent(std::size_t server) {
  std::future<bool>& search = searches_[server];
  if (!search.valid()) return false;
  if (search.wait_for(Duration()) != std::future_status::ready) return true;
  if (search.get()) return false;
  search_for(server);
  return true;
}

MemberStatuses SupervisorLinks::ask_all(Duration timeout, bool about_links) {
  const Instant began = os::local_now();
  std::vector<std::future<std::pair<std::optional<MemberStatus>, Instant>>> answers(links_.size());
  for (std::size_t server = 0; server < links_.size(); ++server) {
    if (is_known_silent(server)) continue;
    answers[server] = std::async(std::launch::async, [=, this] {
      std::optional<MemberStatus> status = ask(server, timeout, about_links);
      return std::pair(std::move(status), os::local_now());
    });
  }
  MemberStatuses statuses(links_.size());
  for (std::size_t server = 0; server < links_.size(); ++server) {
    if (!answers[server].valid()) continue;
    auto [status, ended] = answers[server].get();
    if (!status && ended - began >= kAskTimeout / 2) search_for(server);
    statuses[server] = std::move(status);
  }
  return statuses;
}

std::optional<MemberStatus> SupervisorLinks::ask(std::size_t server, Duration timeout, bool about_links,
                                                 const Warning& warning) {
  supervision::Request request = links_[server].envelope;
  request.set_about_links(about_links);
  request.set_list(announced_);
  request.set_generation(warning.generation);
  request.set_term(warning.reach.term);
  request.set_index(warning.reach.index);
  request.set_member(warning.member);
  if (const auto message = etcd_log::call(*links_[server].stub, &Stub::Ask, request, timeout))
    return read_status(*message);
  etcd_log::reconnect_now(*links_[server].channel);
  return std::nullopt;
}

void SupervisorLinks::tell(std::size_t server, Telling& call, grpc::CompletionQueue& answers) {
  supervision::Request request = links_[server].envelope;
  request.set_lineage(call.commit.origin);
  request.set_generation(call.commit.generation);
  request.set_term(call.commit.term);
  request.set_version(call.commit.version);
  call.channel = links_[server].channel;
  call.context.set_deadline(etcd_log::rpc_deadline(kTellingTimeout));
  call.reader = links_[server].stub->AsyncRemember(&call.context, request, &answers);
  call.reader->Finish(&call.reply, &call.outcome, &call);
}

bool SupervisorLinks::obtain_promise(std::size_t server, const MemberStatus& reported,
                                     const Promise& promise) {
  supervision::Request request = links_[server].envelope;
  request.set_stop(reported.stop);
  request.set_may_forget(reported.disk == Disk::kUnwritable);
  request.set_generation(promise.generation);
  request.set_founding(promise.founding);
  if (!reported.heard_through) return send_promise(server, request);
  const Link& go_between = links_.at(*reported.heard_through);
  request.set_absent(request.addressee());
  request.set_addressee(go_between.envelope.addressee());
  return etcd_log::call(*go_between.stub, &Stub::PassPromise, request, kChangeTimeout).has_value();
}

bool SupervisorLinks::send_promise(std::size_t server, supervision::Request request) {
  request.set_addressee(links_[server].envelope.addressee());
  return etcd_log::call(*links_[server].stub, &Stub::Promise, request, kChangeTimeout).has_value();
}

std::optional<StoredLog> SupervisorLinks::read_log(std::size_t server, const std::stop_token& stop) {
  grpc::ClientContext context;
  context.set_deadline(etcd_log::rpc_deadline(kReadLogTimeout));
  const auto parts = links_[server].stub->ReadLog(&context, links_[server].envelope);
  const std::stop_callback cancel(stop, [&] { context.TryCancel(); });
  StoredLog log;
  for (supervision::LogPart part; parts->Read(&part);) {
    log.position = read_position(part.position());
    for (etcd::KeyValue& pair : *part.mutable_pairs())
      log.pairs[pair.key()] = std::move(*pair.mutable_value());
  }
  if (!parts->Finish().ok()) return std::nullopt;
  log.state = etcd_log::read_state(log.pairs);
  return log;
}

bool SupervisorLinks::excuse(std::size_t server, std::size_t absent) {
  supervision::Request request = links_[server].envelope;
  request.set_absent(links_[absent].envelope.addressee());
  return etcd_log::call(*links_[server].stub, &Stub::Excuse, request, kChangeTimeout).has_value();
}

std::optional<MemberStatus> SupervisorLinks::ask_through(std::size_t server, std::size_t absent) {
  supervision::Request request = links_[server].envelope;
  request.set_absent(links_[absent].envelope.addressee());
  const auto message = etcd_log::call(*links_[server].stub, &Stub::Hear, request, kAskTimeout);
  std::optional<MemberStatus> status = message ? read_status(*message) : std::nullopt;
  if (status) status->heard_through = server;
  return status;
}

void SupervisorLinks::ask_through_others(MemberStatuses& statuses) {
  std::vector<std::pair<std::size_t, std::future<std::optional<MemberStatus>>>> answers;
  for (std::size_t absent = 0; absent < statuses.size(); ++absent) {
    for (std::size_t server = 0; server < statuses.size(); ++server) {
      if (statuses[absent] || !statuses[server]) continue;
      answers.emplace_back(absent,
                           std::async(std::launch::async, [=, this] { return ask_through(server, absent); }));
    }
  }
  for (auto& [absent, answer] : answers) {
    if (std::optional<MemberStatus> heard = answer.get(); heard && !heard->writes)
      statuses[absent] = std::move(heard);
  }
}

bool SupervisorLinks::show_saved_list(std::size_t server, const config::ServerList& saved) {
  supervision::Request request = links_[server].envelope;
  request.set_saved_list(config::encode_server_list(saved));
  const auto answer = etcd_log::call(*links_[server].stub, &Stub::Ask, request, kAskTimeout);
  return answer && answer->takes_saved_list();
}

std::optional<Lineage> SupervisorLinks::recall_lineage(std::size_t server) {
  const auto known =
      etcd_log::call(*links_[server].stub, &Stub::RecallLineage, links_[server].envelope, kChangeTimeout);
  return known ? std::optional(known->branch()) : std::nullopt;
}

bool SupervisorLinks::stage_restore(std::size_t server, Checkpointed state,
                                    const std::filesystem::path& file) {
  const os::Descriptor source = os::open_for_reading(file);
  supervision::Request request = links_[server].envelope;
  request.set_lineage(state.lineage);
  request.set_version(state.version);
  grpc::ClientContext context;
  context.set_deadline(etcd_log::rpc_deadline(kReadLogTimeout));
  etcd::Empty reply;
  const auto parts = links_[server].stub->StageRestore(&context, &reply);
  Bytes part(kRestorePartBytes);
  // An empty part ends the file, so that one which is cut short is never taken for whole.
  do {
    request.set_part(part.data(), os::read_fully(source, part));
  } while (parts->Write(request) && !request.part().empty());
  parts->WritesDone();
  const grpc::Status status = parts->Finish();
  if (status.ok() || status.error_code() == grpc::FAILED_PRECONDITION) return status.ok();
  throw std::runtime_error(status.error_message());
}

bool SupervisorLinks::stand_down(std::size_t server, Lineage origin) {
  supervision::Request request = links_[server].envelope;
  request.set_lineage(origin);
  return etcd_log::call(*links_[server].stub, &Stub::StandDown, request, kChangeTimeout).has_value();
}

bool SupervisorLinks::resume(std::size_t server) {
  return etcd_log::call(*links_[server].stub, &Stub::Resume, links_[server].envelope, kChangeTimeout)
      .has_value();
}

bool SupervisorLinks::ask_to_leave(std::size_t server) {
  return etcd_log::call(*links_[server].stub, &Stub::Leave, links_[server].envelope, kAskTimeout).has_value();
}

bool SupervisorLinks::change_servers(std::size_t server, const config::ServerList& next,
                                     const std::string& serial) {
  supervision::Request request = links_[server].envelope;
  request.set_list(config::encode_server_list(next));
  request.set_serial(serial);
  return etcd_log::call(*links_[server].stub, &Stub::ChangeServers, request, kChangeTimeout).has_value();
}

std::optional<bool> SupervisorLinks::note_certificate(std::size_t server, const Grant& grant) {
  supervision::Request request = links_[server].envelope;
  request.set_absent(grant.holder.name);
  request.set_serial(grant.serial);
  request.set_replaces(grant.replaces);
  const auto noted = etcd_log::call(*links_[server].stub, &Stub::NoteCertificate, request, kChangeTimeout);
  return noted ? std::optional(noted->stored()) : std::nullopt;
}

bool SupervisorLinks::order_restore(std::size_t server, const RestoreOrder& order) {
  supervision::Request request = links_[server].envelope;
  request.mutable_left_out()->Assign(order.left_out.begin(), order.left_out.end());
  request.mutable_recipients()->Assign(order.recipients.begin(), order.recipients.end());
  request.mutable_stops()->Assign(order.stops.begin(), order.stops.end());
  request.mutable_revoked()->Assign(order.revoked.begin(), order.revoked.end());
  request.set_spares_running_log(order.spares_running_log);
  request.set_lineage(order.state.lineage);
  request.set_version(order.state.version);
  request.set_list(config::encode_server_list(order.servers));
  return etcd_log::call(*links_[server].stub, &Stub::OrderRestore, request, kChangeTimeout).has_value();
}

std::optional<etcd::MemberListResponse> SupervisorLinks::list_members(std::size_t server) {
  return etcd_log::call(*links_[server].stub, &Stub::ListMembers, links_[server].envelope, kChangeTimeout);
}

std::optional<LogPosition> SupervisorLinks::read_head(std::size_t server) {
  const auto head =
      etcd_log::call(*links_[server].stub, &Stub::ReadHead, links_[server].envelope, kChangeTimeout);
  return head ? std::optional(read_position(*head)) : std::nullopt;
}

bool SupervisorLinks::confirm_off(std::size_t server, std::size_t absent) {
  supervision::Request request = links_[server].envelope;
  request.set_absent(links_[absent].envelope.addressee());
  return etcd_log::call(*links_[server].stub, &Stub::ConfirmOff, request, kChangeTimeout).has_value();
}

bool SupervisorLinks::remove_member(std::size_t server, etcd_log::MemberId member, bool for_good) {
  supervision::Request request = links_[server].envelope;
  request.set_for_good(for_good);
  request.set_member(member);
  return etcd_log::call(*links_[server].stub, &Stub::RemoveMember, request, kChangeTimeout).has_value();
}

bool SupervisorLinks::evict_learner(std::size_t server, etcd_log::MemberId member) {
  supervision::Request request = links_[server].envelope;
  request.set_member(member);
  return etcd_log::call(*links_[server].stub, &Stub::EvictLearner, request, kChangeTimeout).has_value();
}

std::optional<supervision::Enrolment> SupervisorLinks::add_learner(std::size_t server,
                                                                   const std::string& peer_url) {
  supervision::Request request = links_[server].envelope;
  request.set_peer_url(peer_url);
  return etcd_log::call(*links_[server].stub, &Stub::AddLearner, request, kChangeTimeout);
}

bool SupervisorLinks::doubt_copy(std::size_t server) {
  return etcd_log::call(*links_[server].stub, &Stub::DoubtCopy, links_[server].envelope, kAskTimeout)
      .has_value();
}

bool SupervisorLinks::promote_member(std::size_t server, etcd_log::MemberId member) {
  supervision::Request request = links_[server].envelope;
  request.set_member(member);
  return etcd_log::call(*links_[server].stub, &Stub::PromoteMember, request, kChangeTimeout).has_value();
}

}  // namespace kestrel::cluster
