// Checks, where a batch is ordered, what the server that took it could judge only by its own view.
#pragma once

#include "server/sequencer/retry_table.h"

namespace kestrel::sequencer {

/// For one version. The roster, the schema and the receipts are those in force at it, and must outlive this.
class BatchGate {
 public:
  BatchGate(const PublisherRoster& roster, const Schema& schema, const RetryTable& retries)
      : roster_(roster), schema_(schema), retries_(retries) {}

  /// The refusal, if the batch may not be part of the version. Otherwise it is confined to its rights.
  std::optional<resp::Receipt> check(Submission& submission);

 private:
  std::optional<resp::Receipt> check_this_try(Submission& submission);
  [[nodiscard]] resp::Receipt judge_spoilt(const Batch& batch) const;
  std::optional<resp::Receipt> check_publisher(Submission& submission);
  std::optional<resp::Receipt> check_rights(Submission& submission, const Rights& rights);

  const PublisherRoster& roster_;
  const Schema& schema_;
  const RetryTable& retries_;
  std::map<Fingerprint, std::uint64_t> digests_;  ///< Of the rights met so far.
  std::string utc_offset_;                        ///< Empty until a batch relies on one.
};

}  // namespace kestrel::sequencer
