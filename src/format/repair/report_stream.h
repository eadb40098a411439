// One section's reports in order: from the air as they come, from repair, or after giving up on a hole.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "format/repair/window_code.h"

namespace kestrel::repair {

class StreamDecoder;

/// Where a whole report lies in its stream.
struct StreamRecord {
  Version version = 0;
  Position position = 0;
  std::uint32_t size = 0;
};

/// How long to wait for a missing report.
struct Patience {
  Duration for_repair{};        ///< While repair may still bring it.
  bool replay_pending = false;  ///< The servers will send it again.
  bool out_of_memory = false;   ///< Nothing more may be held behind it.
  /// A stream that has been followed for less than this waits only until a replay would have been promised.
  Duration least_to_lose{};
  Instant last_beacon{};  ///< When the word on a replay came.
};

class ReportStream {
 public:
  ReportStream();
  ReportStream(ReportStream&&) noexcept;
  ReportStream& operator=(ReportStream&&) noexcept;
  ~ReportStream();

  /// `epoch` is that of the frame's block.
  void take(const wire::ReportFrame& frame, Epoch epoch, Instant arrival);
  /// Takes bytes that have followed their frame.
  void take(const wire::StreamId& id, wire::StreamOffset offset, ByteView bytes);
  void take(const wire::StreamId& id, const wire::RepairWindow& window, bool is_short);
  void take(const wire::StreamId& id, const RowSum& sum, ByteView packet);
  [[nodiscard]] bool wants_repair() const;
  /// Whether it still waits for any of these bytes.
  [[nodiscard]] bool lacks(const wire::StreamId& id, wire::StreamOffset from, wire::StreamOffset to) const;
  /// Whether every report that it has yet to give is whole, up to this version.
  [[nodiscard]] bool has_all_through(Version version) const;
  /// A report that lies whole behind a hole.
  [[nodiscard]] std::optional<StreamRecord> waiting(Version version) const;
  /// About how many more repair packets will bring it up to date. Nothing if they cannot.
  [[nodiscard]] std::optional<std::size_t> packets_lacking() const;

  /// The first report after taken(), if it is whole. It is a later one only if those between were given up.
  std::optional<StreamRecord> next();
  void advance(const StreamRecord& record, Instant now);
  /// Zero until there has been one.
  [[nodiscard]] Version taken() const { return taken_; }
  /// No earlier report will be given any more.
  [[nodiscard]] Version awaited() const { return std::max(taken_ + 1, resumed_at_); }
  /// When it last gave up on a hole.
  [[nodiscard]] Instant given_up_at() const { return given_up_at_; }
  /// Stops waiting for what next() lacks if it is time to, and says whether it did. Later holes that are past
  /// repair go with it. Out of memory, it also gives up a whole report that has not been taken.
  bool give_up(const Patience& patience, Instant now);
  /// Whether it lacks its next report, and has heard of a later one.
  [[nodiscard]] bool is_at_hole() { return !starts_.empty() && !next(); }
  /// Whether a replay is bringing back reports that it has dropped.
  [[nodiscard]] bool is_refilling(Instant now) const;
  /// The report behind the cursor that it has held for longest, and since when. Never the newest.
  [[nodiscard]] std::optional<std::pair<Instant, Version>> longest_held() const;
  /// Frees a report that longest_held() has named, which a replay must then bring again.
  void drop(Version version);
  /// Has a time in which nothing was heard count against no patience.
  void excuse(Duration silence);

  /// The whole size of the newest report of which a part has come, or zero once that has been taken.
  [[nodiscard]] std::size_t newest_bytes() const { return newest_.position >= cursor_ ? newest_.size : 0; }
  /// Gives up on that report, and on any before it that have not been taken.
  void pass_newest(Instant now);

  /// Any number of threads may call this at once.
  [[nodiscard]] ByteView body(const StreamRecord& record, Bytes& scratch) const;
  /// What holds the records, for a caller who wants a copy. Only once there has been one.
  [[nodiscard]] const StreamBuffer& buffer() const;
  /// Where the bytes that repair needs start.
  [[nodiscard]] Position window_start() const;
  [[nodiscard]] Position cursor() const { return kept_.empty() ? cursor_ : kept_.front().position; }
  /// What it holds past the cursor.
  [[nodiscard]] std::size_t waiting_bytes() const;
  /// Frees the bytes below a position, which must not be past the cursor.
  void discard_before(Position position);
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  struct Start {
    Position position = 0;
    std::uint32_t size = 0;
    Instant heard;                ///< For the first time.
    std::optional<Instant> held;  ///< Since when, unless it has been dropped.
  };

  void change_stream(const wire::ReportFrame& frame);
  std::optional<StreamRecord> record_at_cursor();
  /// Whether repair may still bring the first byte that is missing from the cursor on.
  [[nodiscard]] bool repairable() const;
  void forget_passed_starts();
  void forget_starts();
  void pass_hopeless_holes(Instant now);
  /// For how long reports have come without a loss since it last advanced, in all but the shortest spells.
  [[nodiscard]] Duration calm() const;

  wire::StreamId id_;
  Epoch epoch_ = 0;  ///< The latest in which that stream has been heard.
  std::unique_ptr<StreamDecoder> decoder_;
  wire::RepairWindow window_;
  wire::RepairWindow short_window_;
  wire::StreamOffset summed_ = 0;  ///< The furthest that any window has reached.
  Position cursor_ = 0;            ///< The start of the first report that has not been taken.
  Version taken_ = 0;
  Version resumed_at_ = 0;               ///< Where it began, or last went on after a hole.
  std::deque<StreamRecord> kept_;        ///< Whole reports of an earlier stream that have yet to be taken.
  std::optional<StreamRecord> checked_;  ///< The last whose checksum held. It may wait for other channels.
  Instant advanced_;
  Instant given_up_at_;
  Duration earlier_calm_{};  ///< What calm() gave at the last loss.
  Instant last_loss_;        ///< When it last heard of a report past the cursor, and not of the one before.
  Instant began_;            ///< When it took its first report.
  bool damaged_ = false;     ///< The bytes at the cursor are no report.
  Start newest_;
  std::map<Version, Start> starts_;  ///< Of the reports past the cursor of which a part has been heard.
  std::size_t dropped_bytes_ = 0;    ///< Of those among them that are not held.
  Version dropped_through_ = 0;
};

}  // namespace kestrel::repair
