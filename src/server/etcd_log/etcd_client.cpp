#include "server/etcd_log/etcd_client.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <deque>

#include "base/os/clock.h"
#include "server/etcd_log/log_layout.h"
#include "server/etcd_log/rpc.h"

namespace kestrel::etcd_log {

namespace {

/// The prompt copies span an election. Later ones back off, so that a slow disk is not buried.
constexpr Duration kResendInterval = std::chrono::milliseconds(70);
constexpr std::size_t kPromptCopies = 10;
/// A commit may queue behind another, and behind a sync of etcd's database.
constexpr int kCommitsInFlight = 3;
/// Every copy of a larger request costs the disks as much as the first, so none is prompt.
constexpr std::size_t kMostPromptBytes = std::size_t{128} * 1024;
/// Enough to keep etcd's network, disk and database busy at once.
constexpr std::size_t kMostSentTogether = 8;

/// Goes through the folder's descriptor, because a socket's path is limited to 107 bytes.
std::shared_ptr<grpc::Channel> connect(const os::Descriptor& folder) {
  grpc::ChannelArguments arguments = direct_channel_arguments();
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetString(GRPC_ARG_DEFAULT_AUTHORITY, "localhost");
  return grpc::CreateCustomChannel(fmt::format("unix:/proc/self/fd/{}/{}", folder.get(), kEtcdSocketName),
                                   grpc::InsecureChannelCredentials(), arguments);
}

/// Requests that are in flight at once. They are usually copies of one.
class Race {
 public:
  Race() = default;
  Race(const Race&) = delete;
  Race& operator=(const Race&) = delete;
  ~Race() {
    for (Copy& copy : copies_) copy.context.TryCancel();
    drain(queue_);
  }

  void send(etcd::KV::Stub& stub, const etcd::TxnRequest& request, Duration timeout) {
    Copy& copy = copies_.emplace_back();
    copy.context.set_deadline(rpc_deadline(timeout));
    copy.call = stub.AsyncTxn(&copy.context, request, &queue_);
    copy.call->Finish(&copy.response, &copy.status, &copy);
  }

  std::optional<etcd::TxnResponse> await(Duration timeout) {
    const gpr_timespec deadline = rpc_deadline(timeout);
    void* tag = nullptr;
    bool ok = false;
    while (!all_ended() && queue_.AsyncNext(&tag, &ok, deadline) == grpc::CompletionQueue::GOT_EVENT) {
      Copy& copy = *static_cast<Copy*>(tag);
      ++ended_;
      copy.succeeded = copy.status.ok() && copy.response.succeeded();
      if (copy.status.ok()) return std::move(copy.response);
    }
    return std::nullopt;
  }

  [[nodiscard]] std::size_t sent() const { return copies_.size(); }
  [[nodiscard]] bool has_succeeded(std::size_t copy) const {
    return copy < sent() && copies_[copy].succeeded;
  }
  [[nodiscard]] bool all_ended() const { return ended_ == copies_.size(); }

 private:
  struct Copy {
    grpc::ClientContext context;
    std::unique_ptr<grpc::ClientAsyncResponseReader<etcd::TxnResponse>> call;
    etcd::TxnResponse response;
    grpc::Status status;
    bool succeeded = false;
  };

  grpc::CompletionQueue queue_;
  std::deque<Copy> copies_;
  std::size_t ended_ = 0;
};

}  // namespace

etcd::MemberId name_member(MemberId member) {
  etcd::MemberId request;
  request.set_id(member);
  return request;
}

EtcdClient::EtcdClient(const std::filesystem::path& folder)
    : folder_(open(folder.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC), "cannot open " + folder.string()),
      channel_(connect(folder_)),
      pairs_(channel_),
      watches_(channel_),
      cluster_(channel_),
      maintenance_(channel_) {}

std::optional<etcd::TxnResponse> EtcdClient::commit(const etcd::TxnRequest& request, Duration timeout,
                                                    int& copies) {
  const Duration usual = usual_commit_;
  timeout += kCommitsInFlight * usual;
  const Instant deadline = os::local_now() + timeout;
  Race race;
  Duration interval = std::max(kResendInterval, usual);
  const bool large = request.ByteSizeLong() > kMostPromptBytes;
  for (Duration left = timeout; left > Duration::zero(); left = deadline - os::local_now()) {
    race.send(pairs_, request, left);
    ++copies;
    if (large || race.sent() > kPromptCopies) interval *= 2;
    if (auto response = race.await(std::min(interval, left))) {
      note_term(response->header());
      return response;
    }
    if (race.all_ended()) break;
  }
  return std::nullopt;
}

std::size_t EtcdClient::commit_together(std::size_t count,
                                        const std::function<etcd::TxnRequest(std::size_t)>& request,
                                        Duration timeout) {
  const Duration patience = kCommitsInFlight * std::max<Duration>(kResendInterval, usual_commit_);
  Race race;
  std::size_t done = 0;
  while (done < count) {
    while (race.sent() < std::min(count, done + kMostSentTogether))
      race.send(pairs_, request(race.sent()), timeout + patience);
    const std::optional<etcd::TxnResponse> response = race.await(patience);
    if (!response || !response->succeeded()) break;
    while (race.has_succeeded(done)) ++done;
  }
  return done;
}

bool EtcdClient::probe(Duration timeout) {
  int copies = 0;
  return commit(EtcdTransaction().put(kMarkerKey, "").request(), timeout, copies).has_value();
}

void EtcdClient::write_fillers(std::size_t count, Duration timeout) {
  Race race;
  while (race.sent() < count) race.send(pairs_, EtcdTransaction().put(kFillerKey, "").request(), timeout);
  while (race.await(timeout)) {
  }
}

std::optional<etcd::TxnResponse> EtcdClient::transact(const etcd::TxnRequest& request, Duration timeout) {
  auto response = call(pairs_, &etcd::KV::Stub::Txn, request, timeout);
  if (response) note_term(response->header());
  return response;
}

void EtcdClient::note_term(const etcd::ResponseHeader& header) {
  for (std::uint64_t last = term_;
       last < header.term() && !term_.compare_exchange_weak(last, header.term());) {
  }
}

std::optional<etcd::TxnResponse> EtcdClient::read_in_turn(const etcd::TxnRequest& request, Duration timeout) {
  etcd::TxnResponse response;
  std::int64_t revision = 0;
  for (const etcd::RequestOp& operation : request.success()) {
    etcd::RangeRequest range = operation.range();
    range.set_revision(revision);
    std::optional<etcd::RangeResponse> found = call(pairs_, &etcd::KV::Stub::Range, range, timeout);
    if (!found) return std::nullopt;
    if (revision == 0) revision = found->header().revision();
    *response.add_responses()->mutable_range() = std::move(*found);
  }
  return response;
}

bool EtcdClient::compact(std::int64_t revision, Duration timeout) {
  etcd::CompactionRequest request;
  request.set_revision(revision);
  return call(pairs_, &etcd::KV::Stub::Compact, request, timeout).has_value();
}

std::optional<etcd::StatusResponse> EtcdClient::status(Duration timeout) {
  auto answer = call(maintenance_, &etcd::Maintenance::Stub::Status, {}, timeout);
  if (!answer) reconnect_now(*channel_);
  return answer;
}

std::optional<etcd::MemberListResponse> EtcdClient::members(Duration timeout) {
  return call(cluster_, &etcd::Cluster::Stub::MemberList, {}, timeout);
}

std::optional<etcd::MemberAddResponse> EtcdClient::add_learner(const std::vector<std::string>& peer_urls,
                                                               Duration timeout) {
  etcd::MemberAddRequest request;
  request.mutable_peer_urls()->Add(peer_urls.begin(), peer_urls.end());
  request.set_is_learner(true);
  return call(cluster_, &etcd::Cluster::Stub::MemberAdd, request, timeout);
}

bool EtcdClient::promote(MemberId member, Duration timeout) {
  return call(cluster_, &etcd::Cluster::Stub::MemberPromote, name_member(member), timeout).has_value();
}

bool EtcdClient::remove(MemberId member, Duration timeout) {
  return call(cluster_, &etcd::Cluster::Stub::MemberRemove, name_member(member), timeout).has_value();
}

bool EtcdClient::move_leader(MemberId member, Duration timeout) {
  return call(maintenance_, &etcd::Maintenance::Stub::MoveLeader, name_member(member), timeout).has_value();
}

}  // namespace kestrel::etcd_log
