// What the RESP server needs from the server behind it.
#pragma once

#include <functional>
#include <memory>

#include "base/record/batch.h"
#include "base/record/schema.h"
#include "server/loads/load_state.h"
#include "server/publishers/receipt.h"
#include "server/store/channel_stores.h"

namespace kestrel::resp {

using publishers::ClosedTest;
using publishers::Receipt;

inline constexpr std::string_view kCannotVouch = "this server cannot vouch for the latest state just now";

/// One connection's writes. Those of one publisher commit in the order submitted, though a refused one is
/// skipped.
class PublishStream {
 public:
  virtual ~PublishStream() = default;
  /// `done` is called once, from any thread, within a deadline, even if the stream is gone by then.
  virtual void submit(Batch batch, std::function<void(Receipt)> done) = 0;
  /// The publisher may be gone. The batches submitted so far go on soon, or are refused.
  virtual void hurry() = 0;
};

/// Safe to call from any thread.
class FeedService {
 public:
  virtual ~FeedService() = default;
  /// Null while the server is starting.
  [[nodiscard]] virtual std::shared_ptr<const Schema> schema() const = 0;
  [[nodiscard]] virtual std::uint64_t air_bits_per_second() const = 0;
  /// Rises whenever this server finds that it has been out of touch with the feed.
  [[nodiscard]] virtual std::uint64_t lapses() const = 0;
  /// When it last found that.
  [[nodiscard]] virtual Instant last_lapse() const = 0;
  [[nodiscard]] virtual publishers::Pace pace() const = 0;
  /// How long a small write to the log has lately taken.
  [[nodiscard]] virtual Duration commit_time() const { return {}; }
  virtual std::unique_ptr<PublishStream> open_stream(ClosedTest closed) = 0;
  /// Calls `reader` once, from any thread, with a store that holds every batch acknowledged before this
  /// call, or with null if this server cannot vouch for that. The store is good for that call alone.
  virtual void read(std::function<void(const store::ChannelStores*)> reader) = 0;
  /// Only for a `reader` that has been given a store, during its call. It is of the same version.
  [[nodiscard]] virtual const loads::LoadState& loads() const = 0;
  /// Offers a PING ALIVE to the log. Nobody waits for the outcome.
  virtual void show_life(Batch ping) = 0;
};

}  // namespace kestrel::resp
