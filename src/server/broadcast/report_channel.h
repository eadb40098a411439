// Airs each version's report at once, and hands it over for a second chance later.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "base/record/commit.h"
#include "server/broadcast/block_maker.h"

namespace kestrel::broadcast {

/// A report airs again this long after it first did, so that a fade of one second cannot take both.
inline constexpr Duration kRepeatAfter = std::chrono::milliseconds(1100);

/// The longest that a report waits for its block, and that one block takes. Terminals bear twice this.
inline constexpr Duration kLongestHold = std::chrono::milliseconds(300);

/// How report blocks are formed under the present load.
struct ReportPace {
  double parity_rate = 1;    ///< Bytes a second. Reports wait for a larger block rather than take more.
  Duration front_span{};     ///< Over which a block's data and first parity are spaced.
  std::size_t capacity = 0;  ///< The most payload in one block, unless one frame is larger.
};

class ReportChannel {
 public:
  /// Keeps a commit for replay, and queues it if the channel is open. Returns its size on air.
  std::size_t add(const Commit& commit, Instant now);

  /// Queues the kept reports after `heard`.
  void open(Version heard);
  void close();

  /// Appends a beacon to a payload if one is due, given the last version that is wholly on air.
  /// Returns whether the block needs the signing key's certificate.
  using BeaconWriter = std::function<bool(Bytes& payload, Version sent)>;
  /// Seals the next block if it is time to.
  void prepare(Instant now, const ReportPace& pace, BlockMaker& maker, const BeaconWriter& beacon);
  /// The next packet that is due.
  std::optional<Bytes> take_packet(Instant now);

  /// Appends a frame whose second chance is due.
  bool write_repeat(Instant now, Bytes& payload);
  void drop_repeats() { repeats_.clear(); }

  /// How long ago the first kept report after `version` was committed. Zero if there is none.
  [[nodiscard]] Duration age_after(Version version, Instant now) const;
  [[nodiscard]] std::size_t backlog_bytes() const { return backlog_bytes_; }

 private:
  struct Piece {
    Version version = 0;
    bool last = false;  ///< Of its version.
    Instant at;         ///< When it was committed or, among the repeats, when it first aired.
    std::shared_ptr<const Bytes> frame;
  };

  void queue(const Piece& piece);
  void spread(std::vector<Bytes> packets, std::size_t data_packets, Duration front_span, Instant now);

  bool open_ = false;
  std::deque<Piece> kept_;
  std::size_t kept_bytes_ = 0;
  std::deque<Piece> waiting_;
  std::deque<Piece> repeats_;
  /// The latest block's data and first parity, with when each is due. The next block waits for these.
  std::deque<std::pair<Instant, Bytes>> front_;
  std::multimap<Instant, Bytes> trailing_;  ///< The rest of the parity, which mixes with later blocks.
  std::size_t backlog_bytes_ = 0;
  Version sent_ = 0;
  Instant hold_until_;
};

}  // namespace kestrel::broadcast
