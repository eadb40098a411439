// Both sections' streams, and the repair packets that signed frames have vouched for.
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
  /// It is used only if a frame gives its digest, so a false one does nothing. Says whether it was.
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
  /// Without the streams'.
  [[nodiscard]] std::size_t own_bytes() const { return vouchers_.memory_bytes(); }

 private:
  struct Announced {
    wire::StreamId stream;
    Section section = kFirstSection;
    RowSum sum;
  };
  /// Nothing vouches yet for the packets whose frame is waiting for parity, so they must not crowd out pages.
  static constexpr std::size_t kMostVoucherBytes = 48'000;

  void take(const wire::RepairFrame& frame, const wire::Block& block);
  void measure_rate(const wire::RepairFrame& frame, Instant arrival);
  void use(const Announced& announced, const wire::RowPacket& packet);
  void learn_of(Version version, Instant arrival);

  BySection<ReportStream> streams_;
  Vouchers<Announced> vouchers_{kMostVoucherBytes};
  Version latest_sent_ = 0;
  Instant last_news_;
  /// The packets that recent frames have announced, and the seconds that those took. Both fade with time.
  BySection<double> recent_packets_{};
  double recent_seconds_ = 0;
  Instant last_frame_;
};

}  // namespace kestrel::repair
