// Airs each version's report at once. A small one lies in its seal, and a large one follows the seal
// in rows. The seal vouches for those, and for the sums that repair them.
#pragma once

#include <functional>

#include "server/broadcast/block_maker.h"
#include "server/broadcast/repair_source.h"
#include "server/broadcast/report_journal.h"

namespace kestrel::broadcast {

/// The longest that a report waits for its block, and that one block takes. Terminals bear twice this.
inline constexpr Duration kLongestHold = std::chrono::milliseconds(300);

/// How report blocks are formed under the present load.
struct ReportPace {
  double overhead_rate = 1;  ///< Bytes a second. Reports wait for a larger block rather than take more.
  Duration interval{};       ///< Between versions.
  std::size_t capacity = 0;  ///< The most bytes of reports in one block, but for the parts of a large one.
  BySection<RepairPlan> repair;
};

/// One sender's term.
class ReportSender {
 public:
  struct Packet {
    Bytes datagram;
    bool repair = false;
  };

  /// Starts with the journal's reports after `heard`. Both must outlive it.
  ReportSender(ReportJournal& journal, BlockMaker& maker, Version heard, Instant now);

  /// Appends a beacon to a payload if one is due, given the last version that is wholly on air.
  /// Returns whether the block needs the signing key's certificate.
  using BeaconWriter = std::function<bool(Bytes& payload, Version sent)>;
  /// The next packet that is due. It seals a block if it is time to.
  std::optional<Packet> take_packet(Instant now, const ReportPace& pace, const BeaconWriter& beacon);

  /// The last version of which nothing is still to be sent.
  [[nodiscard]] Version sent() const { return queued_.empty() ? next_.version - 1 : before_block_; }
  /// Whether monitors that have every report up to `heard`, and a part of `newest`, have lost the next one.
  /// Otherwise the rest of its block may be on its way.
  [[nodiscard]] bool has_left_hole(Version heard, Version newest) const;
  /// What is still to be sent, with the frames that will carry it.
  [[nodiscard]] std::size_t backlog_bytes() const;
  /// Its last news is so old that terminals might call it silent if a page went before the next block.
  [[nodiscard]] bool nears_silence(Instant now) const;

 private:
  struct Place {
    Version version = 0;
    Section section = kFirstSection;
    std::size_t at = 0;
    bool in_rows = false;
  };

  /// A block that is being made, and the packets that will follow it.
  struct Draft {
    Bytes payload;
    std::size_t report_bytes = 0;
    std::vector<Bytes> rows;
    BySection<std::size_t> row_counts{};
    BySection<wire::StreamOffset> short_from{};  ///< Where the reports of the block before it began.
    std::vector<Bytes> short_sums;
    std::vector<Bytes> long_sums;
  };

  /// They go on from where the last sender left them.
  void inherit_windows(Instant now, const ReportPace& pace);
  [[nodiscard]] BySection<wire::StreamOffset> stream_ends() const;
  /// The bytes of reports that are in no block yet, and of the packets that are queued.
  [[nodiscard]] std::size_t unsent_bytes() const;
  /// The next bytes of a record that the draft has room for.
  [[nodiscard]] std::size_t next_part(std::size_t record_bytes, wire::StreamOffset offset,
                                      const ReportPace& pace, const Draft& draft) const;
  [[nodiscard]] std::size_t unsealed_versions() const;
  void write_reports(const ReportPace& pace, Draft& draft);
  void write_rows(wire::ReportFrame frame, ByteView record, Draft& draft);
  std::vector<Bytes> make_sums(const wire::RepairFrame& frame, wire::RepairFrame::Sums& sums,
                               const BySection<std::size_t>& counts);
  void write_repair(Instant now, const ReportPace& pace, Draft& draft);
  void queue_long_block(std::span<Bytes> seals, std::span<Bytes> spares, Draft& draft, Instant now);
  void seal_block(Instant now, const ReportPace& pace, const BeaconWriter& beacon);
  void queue(std::span<Bytes> datagrams, bool repair, Instant from, Duration span);

  ReportJournal& journal_;
  BlockMaker& maker_;
  Place next_;
  std::size_t sealed_of_next_ = 0;                ///< The bytes of that version that are already in blocks.
  Version sent_ = 0;                              ///< The last that it has put in blocks whole, if any.
  Version before_block_ = 0;                      ///< The last of which the newest block holds nothing.
  std::vector<RepairSource> repair_;              ///< By section.
  BySection<wire::StreamOffset> block_starts_{};  ///< Where the last block's reports began.
  BySection<wire::StreamOffset> term_starts_{};   ///< Likewise, the first block's.
  BySection<std::size_t> last_row_counts_{};
  /// For the last version that each recent block completes, the last of which it has a part.
  std::map<Version, Version> block_ends_;
  std::multimap<Instant, Packet> queued_;
  std::size_t queued_bytes_ = 0;
  bool has_begun_ = false;
  Instant sealed_;  ///< The last block.
  Instant hold_until_;
};

}  // namespace kestrel::broadcast
