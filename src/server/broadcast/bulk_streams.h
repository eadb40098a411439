// Airs frames as rows with sums among them, behind the manifests that vouch for them.
#pragma once

#include <deque>
#include <functional>

#include "server/broadcast/manifest_run.h"
#include "server/broadcast/stream_source.h"

namespace kestrel::broadcast {

class BulkStreams {
 public:
  /// Appends the next frame, or returns false if none is ready.
  using FrameSource = std::function<bool(Bytes& frame)>;

  /// Sizes the runs for the packets a second that reports leave free.
  void plan(double packets_per_second, const BulkPlan& plan, const BlockMaker& maker);
  /// The share of their air that is frames.
  [[nodiscard]] double efficiency() const;
  /// The frames that are on their way at any time.
  [[nodiscard]] std::size_t bytes_in_flight() const { return packets_ahead() * row_bytes_; }
  /// About what a terminal needs besides its pages in order to receive them.
  [[nodiscard]] std::size_t terminal_bytes() const;

  std::optional<Bytes> take_packet(BlockMaker& maker, const FrameSource& source, Instant now);
  /// The same while the source cannot be asked. It gives only what has been made already.
  std::optional<Bytes> take_sealed();
  [[nodiscard]] bool has_sent_page() const;
  /// The next page, in one group, whose last frame has now been sent. On a slow link that is long after the
  /// source gave it.
  std::optional<std::pair<GroupIndex, PageNumber>> take_sent_page();
  /// Drops all that is on its way, and starts new streams. Call before the epoch or the size of packets
  /// changes.
  void clear();

 private:
  /// How far the packets that are made lead those that are sent.
  [[nodiscard]] std::size_t packets_ahead() const { return run_.usual_packets() * 5 / 4 + 1; }
  [[nodiscard]] double sums_per_row(std::size_t stream) const;
  /// Adds a packet to the run, if the streams have one.
  bool take_from_streams(BlockMaker& maker, Instant now);
  /// The same, with as many frames from the source as that takes.
  bool make_packet(BlockMaker& maker, const FrameSource& source, Instant now);
  /// Sends what the streams hold without waiting for more.
  void flush(BlockMaker& maker, Instant now);
  void add(Bytes frame, const BlockMaker& maker);
  void seal_run(BlockMaker& maker, Instant now);

  BulkPlan plan_;
  std::size_t row_bytes_ = 0;
  double packet_efficiency_ = 1;  ///< But for the sums.

  std::vector<StreamSource> streams_;  ///< Empty until there has been a frame.
  /// Packets are numbered as they are made. These are the numbers at which each stream's last row was begun.
  wire::ByBulkStream<std::int64_t> row_begun_{};
  wire::ByBulkStream<double> recent_bytes_{};
  std::optional<Instant> waiting_since_;  ///< The oldest frame that is in no sealed run.
  using Page = std::pair<GroupIndex, PageNumber>;
  /// By the number of the row in which each ends, and once that is in a run by its packet's.
  wire::ByBulkStream<std::deque<std::pair<std::uint64_t, Page>>> pages_in_streams_;
  std::deque<std::pair<std::int64_t, Page>> unsent_pages_;
  ManifestRun run_;
  ManifestRun::Sealed sealed_;
};

}  // namespace kestrel::broadcast
