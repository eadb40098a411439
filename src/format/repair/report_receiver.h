// Both sections' streams, and the rows and sums that signed frames have vouched for.
#pragma once

#include "base/record/section.h"
#include "format/repair/report_stream.h"
#include "format/repair/vouchers.h"

namespace kestrel::repair {

/// For one lineage.
class ReportReceiver {
 public:
  /// Takes report and repair frames, and a beacon's word on what has been sent. It ignores other frames.
  void take(const wire::Frame& frame, const wire::Block& block);
  /// It is used only if a frame gives its digest, so a false one does nothing. Says whether a report may have
  /// become whole.
  bool take(const wire::RowPacket& packet, Instant arrival);
  [[nodiscard]] bool wants_repair() const;

  [[nodiscard]] ReportStream& stream(Section section) { return streams_[section]; }
  [[nodiscard]] const ReportStream& stream(Section section) const { return streams_[section]; }
  /// The highest version known to have been sent whole.
  [[nodiscard]] Version latest_sent() const { return latest_sent_; }
  /// When anything of a version past that one last came.
  [[nodiscard]] Instant last_news() const { return last_news_; }
  /// About how long repair needs to bring a section up to date. Nothing if it cannot.
  [[nodiscard]] std::optional<Duration> repair_time(Section section) const;
  [[nodiscard]] Instant last_beacon() const { return last_beacon_; }
  /// What both streams hold past their cursors.
  [[nodiscard]] std::size_t waiting_bytes() const;
  /// Drops a section of the report that has waited longest behind a hole, if a replay is promised or under
  /// way. That brings every report from the hole on. Says which.
  std::optional<std::pair<Section, Version>> drop_for_replay(bool is_promised, Instant now);
  /// Drops the packets that wait for their block.
  void shed() {
    rows_.give_way();
    sums_.give_way();
  }
  /// Without the streams'.
  [[nodiscard]] std::size_t own_bytes() const {
    return sums_.memory_bytes() + rows_.memory_bytes() + arriving_.capacity() * sizeof(Part);
  }

 private:
  /// Some bytes of a report.
  struct Part {
    wire::StreamId stream;
    Section section = kFirstSection;
    bool ends_version = false;
    Version version = 0;
    wire::StreamOffset from = 0;
    wire::StreamOffset to = 0;
  };
  /// A version, a section and a place in its report. Unlike a stream's offsets, all senders agree on it.
  using Reach = std::tuple<Version, Section, std::size_t>;
  struct StreamSum {
    wire::StreamId stream;
    Section section = kFirstSection;
    RowSum rows;
  };
  struct Row {
    Part part;
    std::size_t end = 0;  ///< In its section.
  };
  using Role = std::variant<Row, StreamSum>;
  /// Nothing vouches yet for the packets whose frame has yet to come, so they must not crowd out pages.
  static constexpr std::size_t kMostVoucherBytes = 48'000;
  /// Rows wait while their block does, and those of one block may have a frame each.
  static constexpr std::size_t kMostRowVoucherBytes = 64'000;

  void take(const wire::ReportFrame& frame, const wire::Block& block);
  void expect_rows(const wire::ReportFrame& frame, Part part, const wire::Block& block);
  void take(const wire::RepairFrame& frame, const wire::Block& block);
  void expect_sums(const wire::RepairFrame& frame, const wire::RepairFrame::Sums& sums,
                   const wire::Block& block);
  void measure_rate(const wire::RepairFrame& frame, Instant arrival);
  /// Says whether it may have filled a hole in a version that has been sent.
  bool use(const Role& role, const wire::RowPacket& packet);
  /// Counts as sent the parts that have come, in order, or all if they are `overdue`. That is no news, since
  /// their blocks told of them.
  void settle(bool overdue = false);
  void learn_of(Version version, Instant arrival);
  void note_progress(Reach& furthest, Reach reach, Instant arrival);

  BySection<ReportStream> streams_;
  Vouchers<Role> rows_{kMostRowVoucherBytes};
  Vouchers<Role> sums_{kMostVoucherBytes};
  /// The newest block's parts, from the first that lacks rows. Those are not missed until a later block
  /// comes.
  std::vector<Part> arriving_;
  bool block_ended_ = false;
  bool behind_rows_ = false;  ///< An earlier frame of the block that is being read has announced rows.
  Version latest_sent_ = 0;
  Reach furthest_;      ///< That any part has had.
  Reach furthest_row_;  ///< That any row has had.
  Instant last_news_;
  Instant last_beacon_;
  /// The packets that recent frames have announced, and the seconds that those took. Both fade with time.
  BySection<double> recent_packets_{};
  double recent_seconds_ = 0;
  Instant last_frame_;
};

}  // namespace kestrel::repair
