// What the monitors are known to have heard.
#pragma once

#include <map>

#include "base/record/by_channel.h"
#include "format/wire/frames.h"

namespace kestrel::sequencer {

/// A fact about one lineage, true whoever passes it on and however late.
struct DeliveryWatermark {
  Version heard = 0;     ///< Every report after `given_up`, up to this one, has reached a monitor.
  Version given_up = 0;  ///< Nothing is claimed for reports up to this one. Never above `heard`.
  /// Every item has aired again since the reports up to this one were given up. Never above `given_up`.
  Version reaired = 0;

  /// Terminals that have lost nothing may still lack pages, so no new value is sure to reach them.
  [[nodiscard]] bool awaits_pages() const { return given_up > reaired; }
  void merge(const DeliveryWatermark& other) {
    heard = std::max(heard, other.heard);
    given_up = std::max(given_up, other.given_up);
    reaired = std::max(reaired, other.reaired);
  }
  bool operator==(const DeliveryWatermark&) const = default;
};

using Watermarks = ByChannel<DeliveryWatermark>;

/// The latest version that has been heard on any channel.
inline Version furthest_heard(const Watermarks& watermarks) {
  return std::ranges::max(watermarks, {}, &DeliveryWatermark::heard).heard;
}

inline void write_watermark(Writer& out, const DeliveryWatermark& watermark) {
  out.varint(watermark.heard);
  out.varint(watermark.given_up);
  out.varint(watermark.reaired);
}

inline DeliveryWatermark read_watermark(Reader& in, bool with_reaired = true) {
  DeliveryWatermark watermark;
  watermark.heard = in.varint();
  watermark.given_up = in.bounded<Version>(watermark.heard);
  if (with_reaired) watermark.reaired = in.bounded<Version>(watermark.given_up);
  return watermark;
}

/// Joins what this server's monitor hears with what other servers say. A report counts once all of it has
/// come inside seals, or once the streams that a terminal reads have all of it.
class ReportTally {
 public:
  void receive(const wire::ReportFrame& frame);
  /// For a section of a report that is whole in its stream, perhaps through repair.
  void receive(Section section, Version version);
  /// Whether a section of that report has yet to be counted from its stream.
  [[nodiscard]] bool lacks(Section section, Version version) const;
  /// Call when the streams start again, since one receiver must have had both sections.
  void forget_halves();
  /// That report counts only once this section has come again.
  void forget(Section section, Version version);
  void merge(const DeliveryWatermark& other);

  [[nodiscard]] const DeliveryWatermark& watermark() const { return watermark_; }
  /// The newest report of which this monitor has heard any part, even beyond a hole.
  [[nodiscard]] Version newest() const { return newest_; }

 private:
  struct Parts {
    BySection<std::map<std::uint32_t, std::size_t>> sizes;  ///< By their places in the report.
    BySection<bool> in_blocks{};
    BySection<bool> in_streams{};

    [[nodiscard]] bool whole() const;
  };
  static constexpr std::size_t kMostWaitingReports = 4096;

  void advance();
  /// Forgets the newest report if too many wait. A replay begins at the hole and so brings it again, whereas
  /// the oldest is the one that must become whole before any other counts.
  void shed();

  DeliveryWatermark watermark_;
  Version newest_ = 0;
  std::map<Version, Parts> waiting_;
};

}  // namespace kestrel::sequencer
