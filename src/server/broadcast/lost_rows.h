// Sends again the rows of the bulk streams that no monitor has. See journal/shared-holes.md.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "format/repair/heard_rows.h"
#include "format/wire/block.h"

namespace kestrel::broadcast {

/// A hole on the uplink is in every terminal's streams, and a page that stays lost costs a turn. This sends
/// the very datagrams again, as a late second line would, so the streams and the disks go on as they were.
class LostRows {
 public:
  /// It sends at most one packet again for so many new ones, however much is lost.
  static constexpr int kNewForEachRepeat = 4;
  /// No row goes again once it is this old, since terminals soon drop its digest.
  static constexpr Duration kLongestKept = wire::kPacketPatience * 3 / 4;

  /// A row must go on missing for `mending`, in which the short sums and the other monitors have their say.
  LostRows(FeedId feed, Duration mending) : feed_(feed), mending_(mending) {}

  /// Call with each new packet of the bulk streams, in order.
  void sent(const Bytes& datagram, Instant now);
  /// Takes one monitor's word, which may be late, doubled or about another sender.
  void heard(const repair::HeardRows& rows, Instant now);
  /// The next packet to send again, if any is due.
  std::optional<Bytes> take_packet(Instant now);
  /// Call when the streams start afresh.
  void clear();

  /// Whether the monitors lack rows from about that time on, and there is time and air to send those again.
  [[nodiscard]] bool will_make_up_for(Instant loss_began, Instant now) const;
  /// When the oldest row was sent that a monitor has missed, and none has had since. Nothing while it is
  /// short of air for them.
  [[nodiscard]] std::optional<Instant> oldest_missed() const;

 private:
  struct Row {
    Bytes datagram;
    std::shared_ptr<const Bytes> manifest;
    std::uint64_t place = 0;  ///< Among the rows of all streams.
    Instant sent;
    std::optional<Instant> missed;  ///< Since it last left.
    /// If it has gone again: only a monitor that has come to this later row can have missed it once more.
    std::uint64_t followed_by = 0;

    [[nodiscard]] bool has_been_missed() const { return missed || followed_by > 0; }
  };
  struct Stream {
    std::map<std::uint64_t, Row> unheard;
    std::uint64_t next_row = 0;
    std::uint64_t window_rows = 0;
  };
  struct Manifest {
    std::shared_ptr<const Bytes> datagram;
    wire::ManifestFrame frame;  ///< Its windows move on with each row that leaves.
  };

  void sent_manifest(const wire::AirPacket& packet, const Bytes& datagram);
  void sent_packet(std::uint32_t number, const Bytes& datagram, Instant now);
  /// How far the stream's oldest unheard row is towards being of no use to terminals, from 0 to 1.
  [[nodiscard]] static double staleness(const Stream& stream, Instant now);
  void forget_stale_rows(Instant now);
  /// Readies the next row that is due, behind its manifest.
  void ready_next_row();

  FeedId feed_;
  Duration mending_;
  repair::HeardRows::Streams name_;
  std::deque<Manifest> manifests_;  ///< Those whose packets are leaving, or still to leave.
  wire::ByBulkStream<Stream> streams_;
  std::uint64_t rows_sent_ = 0;

  std::map<std::uint64_t, std::pair<wire::BulkStream, std::uint64_t>> due_;  ///< Rows, by their places.
  std::deque<Bytes> ready_;
  std::shared_ptr<const Bytes> repeated_manifest_;  ///< Of the rows that are going again.
  std::size_t repeated_rows_ = 0;                   ///< Of that manifest.
  double credit_ = 0;                               ///< In packets. It may be a debt.
  Instant credited_;
};

}  // namespace kestrel::broadcast
