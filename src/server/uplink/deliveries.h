// Follows how far every destination has vouched for each channel. Nothing is acknowledged before that.
#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "server/sequencer/delivery_watermark.h"

namespace kestrel::sequencer {
struct Entry;
}

namespace kestrel::uplink {

/// Destinations vouch for the air that was sent up to some time. A version that a monitor had heard by then
/// was part of it.
class HeardVersions {
 public:
  void note(const ByChannel<Version>& heard, Instant now);
  /// Zeros if that is too long ago.
  [[nodiscard]] const ByChannel<Version>& by(Instant time) const;

 private:
  std::deque<std::pair<Instant, ByChannel<Version>>> notes_;
};

/// What one destination is known to have carried.
struct Evidence {
  /// It has had every report after the one version, up to the other.
  struct Stretch {
    Version after = 0;
    Version through = 0;
  };

  ByChannel<Stretch> channels;
  ChannelSet needed;  ///< Nothing on these is acknowledged without it.
};

/// What a channel's repair does for the terminals that have missed some versions in a row.
struct RepairReach {
  Version most_missed = 0;
  double speed = 1;  ///< It mends so many of them for each later version that they hear.
};

/// Safe to call from any thread.
class Deliveries {
 public:
  using Vouch = std::function<std::vector<Evidence>(Lineage, const HeardVersions&)>;

  /// Where a server joins the log.
  struct Start {
    Lineage lineage = 0;
    Lineage inherited = 0;    ///< All that is known of this earlier one is true of it too.
    Version begun_after = 0;  ///< The last version of its ancestors.
    Version base = 0;         ///< This server has no report up to this one.
    bool is_new = false;      ///< Nor does any terminal wait for one.
  };

  /// What is told of another lineage is ignored from then on.
  void join(const Start& start);
  /// Call for each entry. It is by these that a start of all the servers knows what had been delivered.
  void applied(const sequencer::Entry& entry);
  void heard(Lineage lineage, const sequencer::Watermarks& watermarks);
  /// Takes this server's own evidence. If a receipt may have waited for it, gives what has been heard.
  std::optional<std::pair<Lineage, sequencer::Watermarks>> review(const Vouch& vouch,
                                                                  const ByChannel<RepairReach>& repair,
                                                                  Instant now);
  /// Takes another server's word.
  void merge(Lineage lineage, const ByChannel<Version>& delivered);

  /// Zeros for another lineage.
  [[nodiscard]] ByChannel<Version> delivered(Lineage lineage) const;
  /// The reports that a destination has lost beyond repair, though the monitors heard them. They must be
  /// given up, and nothing more is delivered on their channel until its pages have aired again.
  [[nodiscard]] std::optional<sequencer::Watermarks> beyond_repair(Lineage lineage) const;
  /// The version after which to send, in place of `wanted`. A lineage's repair covers no earlier one's air,
  /// so it begins with the few reports that were heard and not yet known to be delivered.
  [[nodiscard]] Version send_after(ChannelIndex channel, Version wanted) const;
  [[nodiscard]] Version last_with_receipts() const;

 private:
  /// One destination's progress on one channel.
  struct Row {
    Version vouched = 0;
    Version last_missed = 0;
  };

  void advance(Row& row, Evidence::Stretch stretch, RepairReach repair, ChannelIndex channel);
  [[nodiscard]] bool awaits_pages(ChannelIndex channel) const {
    return skipped_[channel] > std::max(heard_[channel].reaired, delivered_[channel]);
  }
  bool raise(const ByChannel<Version>& delivered);

  mutable std::mutex mutex_;
  Version last_with_receipts_ = 0;
  sequencer::Watermarks heard_;
  HeardVersions history_;
  Start start_;
  ByChannel<Version> heard_at_start_{};  ///< As the lineage's first entry has it.
  ByChannel<Version> streams_after_{};   ///< Repair mends nothing up to this version.
  std::vector<ByChannel<Row>> rows_;     ///< By destination.
  ByChannel<Version> skipped_{};
  ByChannel<Version> delivered_{};
};

}  // namespace kestrel::uplink
