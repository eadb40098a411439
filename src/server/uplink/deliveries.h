// Follows how far every destination has vouched for each channel. Nothing is acknowledged before that.
#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <optional>

#include "server/sequencer/delivery_watermark.h"

namespace kestrel::uplink {

/// Destinations vouch for the air that was sent up to some time. A version that a monitor had heard by then
/// was part of it.
class HeardVersions {
 public:
  void note(const ByChannel<Version>& heard, Instant now);
  /// Zeros if that is too long ago.
  [[nodiscard]] ByChannel<Version> by(Instant time) const;

 private:
  std::deque<std::pair<Instant, ByChannel<Version>>> notes_;
};

/// Safe to call from any thread.
class Deliveries {
 public:
  using Vouch = std::function<ByChannel<Version>(Lineage, const HeardVersions&)>;

  /// Call for each entry. What is told of another lineage than the last entry's is ignored.
  void applied(Lineage lineage, Version version, bool has_receipts);
  void heard(Lineage lineage, const sequencer::Watermarks& watermarks);
  /// Takes this server's own evidence. If a receipt may have waited for it, gives what has been heard.
  std::optional<std::pair<Lineage, sequencer::Watermarks>> review(const Vouch& vouch, Instant now);
  /// Takes another server's word.
  void merge(Lineage lineage, const ByChannel<Version>& delivered);

  /// Zeros for another lineage.
  [[nodiscard]] ByChannel<Version> delivered(Lineage lineage) const;
  [[nodiscard]] Version last_with_receipts() const;

 private:
  bool raise(const ByChannel<Version>& delivered);

  mutable std::mutex mutex_;
  Lineage lineage_ = 0;
  Version last_with_receipts_ = 0;
  sequencer::Watermarks heard_;
  HeardVersions history_;
  ByChannel<Version> delivered_{};
};

}  // namespace kestrel::uplink
