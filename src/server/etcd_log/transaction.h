// Builds etcd transactions. They never compare revisions, so they can be replayed anywhere.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "server/etcd_log/etcd.pb.h"

namespace kestrel::etcd_log {

using KeyValues = std::map<std::string, std::string, std::less<>>;

/// From `first` up to but not including `end`. An empty `end` means `first` alone.
struct KeySpan {
  std::string first;
  std::string end;
};

class EtcdTransaction {
 public:
  using Relation = etcdserverpb::Compare::Result;

  EtcdTransaction& require(std::string_view key, std::string value,
                           Relation relation = etcdserverpb::Compare::EQUAL);
  EtcdTransaction& require_absent(std::string_view key);
  EtcdTransaction& put(std::string_view key, std::string value);
  EtcdTransaction& erase(const KeySpan& keys);
  /// A transaction that only reads is answered by the local member, from what it has applied.
  EtcdTransaction& read(const KeySpan& keys);
  EtcdTransaction& mark_if_refused(std::string_view key);
  EtcdTransaction& read_if_refused(const KeySpan& keys);

  [[nodiscard]] const etcdserverpb::TxnRequest& request() const { return request_; }

 private:
  etcdserverpb::TxnRequest request_;
};

/// Moves out all that the transaction read.
KeyValues take_pairs(etcdserverpb::TxnResponse& response);

/// Whether etcd would find its conditions met. Throws as replay() does.
bool would_succeed(const etcdserverpb::TxnRequest& request, const KeyValues& pairs);
/// Does to `pairs` what etcd would do. Throws FormatError for a transaction that we cannot have built.
void replay(const etcdserverpb::TxnRequest& request, KeyValues& pairs);

}  // namespace kestrel::etcd_log
