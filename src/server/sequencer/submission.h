// A batch on its way from the server that accepted it to the broadcaster.
#pragma once

#include <memory>

#include "base/record/batch.h"

namespace kestrel::sequencer {

/// Drawn at random by each server process, so that a restarted one never claims an earlier receipt.
using OriginId = std::uint64_t;
/// Rises with each batch that one origin accepts. The writes of a train have those just before its own.
using Ticket = std::uint64_t;
using Connection = std::pair<OriginId, std::uint64_t>;

struct Submission {
  OriginId origin = 0;
  Ticket ticket = 0;
  std::uint64_t stream = 0;  ///< The connection, among those of its origin.
  std::shared_ptr<const Batch> batch;
  std::size_t weight = 0;  ///< From weight_of.
  bool late = false;       ///< Not sent. The broadcaster sets it, and then refuses the batch.

  [[nodiscard]] Connection connection() const { return {origin, stream}; }
  [[nodiscard]] Ticket first_ticket() const {
    return ticket - (batch->is_train ? batch->commands.size() : 0);
  }
};

/// Each write of a train, as it would have been submitted alone.
std::vector<Submission> uncouple(const Submission& train);

/// Submissions of one origin, in ticket order. They may commit in `epoch` and in no other.
struct ForwardRequest {
  Epoch epoch = 0;
  std::vector<Submission> submissions;
  Version seen = 0;  ///< The last that its origin had applied when it made the request.
  OriginId origin = 0;
  Instant made;                 ///< By the origin's clock. It rises with each request.
  bool follows_answer = false;  ///< The request before it had been taken, and the answer had come.
  /// Closed streams that have batches here, or before it. All that no request has named looked open at
  /// `made`.
  std::vector<std::uint64_t> ended;
  Ticket first_open = 0;    ///< The origin has given up any earlier batch, and closed its connection.
  Duration since_answer{};  ///< At least so long had passed since that answer, at `made`.
  Instant arrived;          ///< Not sent. The broadcaster sets it.
};

/// Marks its submissions if it was held up on its way, or made by a server that was far behind. `missed` is
/// the time that the versions after `seen` stand for.
void mark_if_late(ForwardRequest& request, Duration missed);

/// Roughly a batch's size in bytes before any coding. Never zero.
std::size_t weight_of(const Batch& batch);

Bytes encode_forward_request(const ForwardRequest& request);
/// Throws FormatError.
ForwardRequest decode_forward_request(ByteView bytes);

}  // namespace kestrel::sequencer
