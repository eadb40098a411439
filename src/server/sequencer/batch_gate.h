// Checks, where a batch is ordered, what the server that took it could judge only by its own view.
#pragma once

#include "server/publishers/access.h"
#include "server/sequencer/retry_table.h"

namespace kestrel::sequencer {

/// For one version. The publishers, the schema and the receipts are those in force at it, and must outlive
/// this.
class BatchGate {
 public:
  /// `time` is that of the version before.
  BatchGate(const publishers::PublisherTable& table, const Schema& schema, const RetryTable& retries,
            FeedTime time)
      : table_(table), schema_(schema), retries_(retries), time_(time) {}

  /// The refusal, if the batch may not be part of the version. Otherwise it is confined to its rights.
  std::optional<publishers::Receipt> check(Submission& submission);
  /// Whether its server checked it against other rights than its publisher has now.
  bool has_other_rights(const Batch& batch);

 private:
  std::optional<publishers::Receipt> check_this_try(Submission& submission);
  std::optional<publishers::Receipt> check_publisher(Submission& submission);
  std::optional<publishers::Receipt> check_rights(Submission& submission,
                                                  const publishers::PublisherAccount& account);
  /// Null unless its credential is good.
  const publishers::PublisherAccount* account_of(const Batch& batch);

  const publishers::PublisherTable& table_;
  const Schema& schema_;
  const RetryTable& retries_;
  FeedTime time_;
  std::map<publishers::Fingerprint, publishers::PublisherAccount> accounts_;  ///< Those met so far.
  std::string utc_offset_;  ///< Empty until a batch relies on one.
};

}  // namespace kestrel::sequencer
