// Calls to one etcd member on this machine. Each gives nothing, or false, if it has no answer in time.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <optional>

#include "base/os/descriptor.h"
#include "base/record/basics.h"
#include "server/etcd_log/etcd.grpc.pb.h"

namespace kestrel::etcd_log {

namespace etcd = etcdserverpb;
using MemberId = std::uint64_t;

/// etcd wants a unix socket's name to look like a host and a port.
inline constexpr std::string_view kEtcdSocketName = "client:0";
inline constexpr std::int64_t kEtcdQuotaBytes = 4'000'000'000;

class EtcdClient {
 public:
  /// The member's socket is in this folder, or will be.
  explicit EtcdClient(const std::filesystem::path& folder);

  /// A leader that dies swallows what was forwarded to it, so the request is sent again and again until one
  /// copy is answered. It must be safe to repeat. Adds the number of copies to `copies`.
  std::optional<etcd::TxnResponse> commit(const etcd::TxnRequest& request, Duration timeout, int& copies);
  /// Sends `request(index)` once for each index below `count`, several at a time, until one fails or the
  /// answers stop. Gives how many from the first are known to have succeeded.
  std::size_t commit_together(std::size_t count, const std::function<etcd::TxnRequest(std::size_t)>& request,
                              Duration timeout);
  /// Says whether a write that changes nothing commits.
  bool probe(Duration timeout);
  /// Makes so many such writes at once, and waits for them.
  void write_fillers(std::size_t count, Duration timeout);
  /// One copy only.
  std::optional<etcd::TxnResponse> transact(const etcd::TxnRequest& request, Duration timeout);
  /// A learner takes no transaction, so this makes the reads of one in turn, all at one revision.
  std::optional<etcd::TxnResponse> read_in_turn(const etcd::TxnRequest& request, Duration timeout);
  bool compact(std::int64_t revision, Duration timeout);

  std::optional<etcd::StatusResponse> status(Duration timeout);
  /// As far as this member has applied the log.
  std::optional<etcd::MemberListResponse> members(Duration timeout);
  std::optional<etcd::MemberAddResponse> add_learner(const std::vector<std::string>& peer_urls,
                                                     Duration timeout);
  bool promote(MemberId member, Duration timeout);
  bool remove(MemberId member, Duration timeout);
  bool move_leader(MemberId member, Duration timeout);

  etcd::Watch::Stub& watches() { return watches_; }

  /// The latest raft term in an answer to a transaction, or in one of a watch that it has been shown.
  [[nodiscard]] std::uint64_t term() const { return term_; }
  void note_term(const etcd::ResponseHeader& header);

  /// How long its disk makes a commit take. Each is given a few times that on top of its timeout.
  void expect_commits_to_take(Duration usual) { usual_commit_ = usual; }

 private:
  std::atomic<Duration> usual_commit_{};
  std::atomic<std::uint64_t> term_ = 0;
  os::Descriptor folder_;
  std::shared_ptr<grpc::Channel> channel_;
  etcd::KV::Stub pairs_;
  etcd::Watch::Stub watches_;
  etcd::Cluster::Stub cluster_;
  etcd::Maintenance::Stub maintenance_;
};

etcd::MemberId name_member(MemberId member);

}  // namespace kestrel::etcd_log
