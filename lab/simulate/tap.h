// A listener that keeps only what the checks need to know about the air.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "format/repair/air_receiver.h"
#include "lab/simulate/reload_evidence.h"

namespace kestrel::lab::simulate {

/// What a terminal had heard at one moment, and so the most that a cache saved then can rest on.
struct Hearing {
  Lineage lineage = 0;
  std::shared_ptr<const ReloadEvidence> evidence;
};

class Tap {
 public:
  explicit Tap(std::uint32_t least_key_serial = 0, const Hearing& saved = {}, std::uint8_t channel = 0)
      : receiver_(kFeed, wire::public_key_of(kRootSeed), least_key_serial, {.cache_bytes = kBoundlessBytes},
                  channel),
        lineage_(saved.lineage),
        evidence_(saved.evidence) {}

  /// Says whether the datagram ended a block or a frame, each of which it passes on, or was a report's row.
  bool hear(ByteView datagram, Time now, const repair::AirReceiver::OnBlock& pass_on = nullptr);
  /// For a frame that the terminal beside it has had, which may have been solved where this one was not.
  void vouch_for(const wire::Frame& frame) { evidence_.note(frame); }
  /// For a tap beside a terminal, so that both give up old packets at the same moments.
  void advance(Time now);
  void retire_keys_below(std::uint32_t serial) { receiver_.retire_keys_below(serial); }

  [[nodiscard]] std::uint32_t key_serial() const { return receiver_.key_serial(); }
  [[nodiscard]] Lineage lineage() const { return lineage_; }
  /// Whether every part of this version's report has come, in the highest lineage heard. Repair is left out.
  [[nodiscard]] bool has_report(Version version) const { return whole_.contains(version); }
  /// The newest that has come whole, or whose time is past because a later one has begun. One that waits
  /// behind the rows of its own block does not count yet, and nor does any before a beacon. Without a schema
  /// a terminal makes nothing of a report.
  [[nodiscard]] Version newest_report() const { return newest_report_; }
  /// When a beacon last named a new version, or a block told of new bytes of a report that is not whole yet.
  [[nodiscard]] Time last_news() const { return last_news_; }
  /// As the newest beacon announced it.
  [[nodiscard]] Duration cycle() const { return cycle_; }

  [[nodiscard]] const ReloadEvidence& evidence() const { return evidence_; }
  [[nodiscard]] Hearing hearing() const { return {lineage_, std::make_shared<ReloadEvidence>(evidence_)}; }
  /// The highest epoch of a block of reports.
  [[nodiscard]] Epoch epoch() const { return epoch_; }
  /// How many models have aired beyond each group's first.
  [[nodiscard]] std::size_t retrainings() const { return retrainings_; }
  /// Of all the sections of reports that it has had whole.
  [[nodiscard]] std::size_t report_bytes() const { return report_bytes_; }
  /// How many rows of reports have come after their blocks.
  [[nodiscard]] std::size_t report_rows() const { return report_rows_; }
  /// Whether rows have aired without their keys, as the hot disk's never do.
  [[nodiscard]] bool heard_row_disk() const { return heard_row_disk_; }
  /// What no receiver can do without: the largest block of each kind, the largest report, and a frame in
  /// each stream.
  [[nodiscard]] std::size_t working_bytes() const;
  [[nodiscard]] std::size_t largest_report_block() const {
    const auto found = largest_block_.find(wire::Traffic::kReport);
    return found == largest_block_.end() ? 0 : found->second;
  }

  /// How many versions had passed the last page or rows by the time they arrived.
  [[nodiscard]] std::int64_t page_lag() const { return page_lag_; }

 private:
  /// It keeps a copy of every window, so it recovers nearly all that a terminal can.
  static constexpr std::size_t kBoundlessBytes = std::size_t{1} << 40U;

  /// The parts of one section of a report that have come.
  struct Parts {
    boost::icl::interval_set<std::uint32_t> bytes;
    bool whole = false;
  };
  /// A row of a report that has been announced, and has not come since.
  struct AwaitedRow {
    wire::ReportFrame report;  ///< With no digests.
    wire::ReportFrame::Row place;
    wire::ShortDigest digest{};
  };

  void note(const wire::Block& block, Time arrival);
  [[nodiscard]] bool is_news(const wire::Frame& frame);
  void note(const wire::Frame& frame, std::uint8_t sender);
  void note(const wire::ReportFrame& report, std::uint8_t sender);
  /// Says whether the packet is an awaited row.
  bool note(const wire::RowPacket& packet, Time arrival);
  void note_bytes(const wire::ReportFrame& report, wire::ReportFrame::Row place);

  repair::AirReceiver receiver_;
  Lineage lineage_ = 0;
  Lineage origin_ = 0;
  Version reach_ = 0;
  std::map<Version, BySection<Parts>> parts_;
  std::map<wire::PacketId, AwaitedRow> awaited_;
  bool rows_follow_ = false;  ///< The block that is being read has announced some.
  std::size_t report_rows_ = 0;
  std::set<Version> whole_;
  std::set<Version> whole_since_beacon_;
  Time last_news_{};
  Version newest_named_ = 0;  ///< By a beacon.
  /// The bytes that blocks have carried or announced of reports after the newest.
  std::map<Version, BySection<boost::icl::interval_set<std::size_t>>> announced_;
  Version newest_report_ = 0;
  std::optional<std::pair<SetBack, FeedTime>> beacon_time_;
  Duration cycle_{};
  std::int64_t page_lag_ = 0;
  ReloadEvidence evidence_;
  Epoch epoch_ = 0;
  std::map<GroupIndex, std::set<wire::ModelId>> models_;
  std::size_t retrainings_ = 0;
  std::size_t report_bytes_ = 0;
  bool heard_row_disk_ = false;
  std::map<wire::Traffic, std::size_t> largest_block_;
  BySection<std::size_t> largest_report_{};
  wire::ByBulkStream<std::size_t> largest_frame_{};
};

}  // namespace kestrel::lab::simulate
