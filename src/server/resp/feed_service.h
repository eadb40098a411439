// What the RESP server needs from the server behind it.
#pragma once

#include <functional>
#include <memory>

#include "base/record/batch.h"
#include "base/record/schema.h"
#include "server/loads/load_state.h"
#include "server/store/channel_stores.h"

namespace kestrel::resp {

struct Receipt {
  enum class Status : std::uint8_t {
    kAcknowledged,  ///< Committed, sent and heard. A repeated sequence gets its first receipt again.
    kTryAgain,      ///< Certainly not committed. The same batch may succeed later.
    kRejected,      ///< This try did not commit, and another like it would not.
    kUnknown,       ///< It may have committed. The publisher's connection must be closed.
  };
  Status status = Status::kUnknown;
  std::string reason;
  Version version = 0;
  std::uint32_t position = 0;          ///< Among the batches of that version, from 0.
  std::vector<CommandResult> results;  ///< One for each command.
  std::string code;                    ///< For kRejected, the error's first word if it is not ERR.
  std::string run;                     ///< The id that a KESTREL.OPEN was given.
};

/// The code for a repeat of a batch that committed so long ago that its receipt is gone.
inline constexpr std::string_view kCommittedCode = "COMMITTED";
/// The code for a batch whose number has committed with other commands.
inline constexpr std::string_view kConflictCode = "CONFLICT";
/// The code for a batch whose run the feed does not know, and so cannot tell from a repeat.
inline constexpr std::string_view kNoRunCode = "NORUN";

inline constexpr std::string_view kOutOfTouch = "the server was out of touch while the write waited";
inline constexpr std::string_view kOffsetChanged = "the feed's utc_offset changed while the write waited";
inline constexpr std::string_view kCannotVouch = "this server cannot vouch for the latest state just now";

/// Whether a connection has been closed by now. It may be called from any thread, for as long as it is kept.
using ClosedTest = std::function<bool()>;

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
  virtual std::unique_ptr<PublishStream> open_stream(ClosedTest closed) = 0;
  /// Calls `reader` once, from any thread, with a store that holds every batch acknowledged before this
  /// call, or with null if this server cannot vouch for that. The store is good for that call alone.
  virtual void read(std::function<void(const store::ChannelStores*)> reader) = 0;
  /// Only for a `reader` that has been given a store, during its call. It is of the same version.
  [[nodiscard]] virtual const loads::LoadState& loads() const = 0;
  /// The same for that version's lineage.
  [[nodiscard]] virtual Lineage lineage() const = 0;
  /// Offers a PING ALIVE to the log. Nobody waits for the outcome.
  virtual void show_life(Batch ping) = 0;
};

}  // namespace kestrel::resp
