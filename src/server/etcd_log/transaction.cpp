#include "server/etcd_log/transaction.h"

#include <algorithm>

#include "base/record/basics.h"

namespace kestrel::etcd_log {

namespace {

using etcdserverpb::Compare;

void add_read(etcdserverpb::RequestOp& operation, const KeySpan& keys) {
  etcdserverpb::RangeRequest& range = *operation.mutable_range();
  range.set_key(keys.first);
  range.set_range_end(keys.end);
  range.set_serializable(true);
}

bool holds(const Compare& condition, const KeyValues& pairs) {
  if (condition.target() == Compare::VERSION) return !pairs.contains(condition.key());
  if (condition.target() != Compare::VALUE) throw FormatError("the log holds a foreign transaction");
  const auto found = pairs.find(condition.key());
  if (found == pairs.end()) return false;
  const int order = found->second.compare(condition.value());
  if (condition.result() == Compare::LESS) return order < 0;
  return condition.result() == Compare::GREATER ? order > 0 : order == 0;
}

}  // namespace

EtcdTransaction& EtcdTransaction::require(std::string_view key, std::string value, Relation relation) {
  Compare& condition = *request_.add_compare();
  condition.set_target(Compare::VALUE);
  condition.set_result(relation);
  condition.set_key(std::string(key));
  condition.set_value(std::move(value));
  return *this;
}

EtcdTransaction& EtcdTransaction::require_absent(std::string_view key) {
  Compare& condition = *request_.add_compare();
  condition.set_target(Compare::VERSION);  // The count of its writes, which is to equal zero.
  condition.set_key(std::string(key));
  return *this;
}

EtcdTransaction& EtcdTransaction::mark_if_refused(std::string_view key) {
  request_.add_failure()->mutable_put()->set_key(std::string(key));
  return *this;
}

EtcdTransaction& EtcdTransaction::put(std::string_view key, std::string value) {
  etcdserverpb::PutRequest& pair = *request_.add_success()->mutable_put();
  pair.set_key(std::string(key));
  pair.set_value(std::move(value));
  return *this;
}

EtcdTransaction& EtcdTransaction::erase(const KeySpan& keys) {
  etcdserverpb::DeleteRangeRequest& range = *request_.add_success()->mutable_delete_range();
  range.set_key(keys.first);
  range.set_range_end(keys.end);
  return *this;
}

EtcdTransaction& EtcdTransaction::read(const KeySpan& keys) {
  add_read(*request_.add_success(), keys);
  return *this;
}

EtcdTransaction& EtcdTransaction::read_if_refused(const KeySpan& keys) {
  add_read(*request_.add_failure(), keys);
  return *this;
}

KeyValues take_pairs(etcdserverpb::TxnResponse& response) {
  KeyValues pairs;
  for (auto& operation : *response.mutable_responses()) {
    for (auto& pair : *operation.mutable_range()->mutable_pairs()) {
      pairs[pair.key()] = std::move(*pair.mutable_value());
    }
  }
  return pairs;
}

bool would_succeed(const etcdserverpb::TxnRequest& request, const KeyValues& pairs) {
  return std::ranges::all_of(request.compare(), [&](const Compare& each) { return holds(each, pairs); });
}

void replay(const etcdserverpb::TxnRequest& request, KeyValues& pairs) {
  for (const auto& operation : would_succeed(request, pairs) ? request.success() : request.failure()) {
    if (operation.has_put()) pairs[operation.put().key()] = operation.put().value();
    if (!operation.has_delete_range()) continue;
    const auto& range = operation.delete_range();
    if (range.range_end().empty()) pairs.erase(range.key());
    if (range.key() < range.range_end()) {
      pairs.erase(pairs.lower_bound(range.key()), pairs.lower_bound(range.range_end()));
    }
  }
}

}  // namespace kestrel::etcd_log
