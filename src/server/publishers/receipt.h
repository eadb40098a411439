// What becomes of a publisher's batch, whatever protocol brought it.
#pragma once

#include <functional>

#include "base/record/batch.h"

namespace kestrel::publishers {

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
  /// For a train that was uncoupled, the receipt of each write. The status is then the worst of theirs.
  std::vector<Receipt> apart;
};

/// The code for a repeat of a batch that committed so long ago that its receipt is gone.
inline constexpr std::string_view kCommittedCode = "COMMITTED";
/// The code for a batch whose number has committed with other commands.
inline constexpr std::string_view kConflictCode = "CONFLICT";
/// The code for a batch whose run the feed does not know, and so cannot tell from a repeat.
inline constexpr std::string_view kNoRunCode = "NORUN";

inline constexpr std::string_view kOutOfTouch = "the server was out of touch while the write waited";
inline constexpr std::string_view kOffsetChanged = "the feed's utc_offset changed while the write waited";

/// Whether a connection has been closed by now. It may be called from any thread, for as long as it is kept.
using ClosedTest = std::function<bool()>;

/// How a server's batches have been answered lately.
struct Pace {
  std::size_t commands_per_second = 0;    ///< That were acknowledged.
  Instant steady_since = Instant::max();  ///< Acknowledgements have come without a pause since then.
};

}  // namespace kestrel::publishers
