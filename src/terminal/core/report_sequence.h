// Puts reports in order, knows when one is missing, and decides how long to wait for it.
#pragma once

#include <map>
#include <optional>

#include "format/wire/frames.h"

namespace kestrel::core {

class ReportSequence {
 public:
  /// Reports that wait behind a missing one may take `most_waiting_bytes`.
  explicit ReportSequence(std::size_t most_waiting_bytes) : most_waiting_bytes_(most_waiting_bytes) {}

  /// Carries on from a version that is already applied. Otherwise the first whole report starts the sequence.
  void resume_after(Version version) { applied_ = version; }

  void offer(const wire::ReportFrame& frame, Instant arrival);
  void hear(const wire::BeaconFrame& beacon, Instant arrival);

  /// The next version's commit, if all of it is here.
  [[nodiscard]] std::optional<Bytes> next() const;
  /// Call once next() has been applied.
  void advance();

  /// Stops waiting for versions that can no longer come, and returns whether it skipped any.
  bool skip_lost(Instant now);

  /// Whether a later version is known than the next, or the air has been silent past the deadline.
  [[nodiscard]] bool in_gap(Instant now) const { return missing() || silent(now); }
  [[nodiscard]] bool missing() const { return applied_ && latest_known_ > *applied_; }
  [[nodiscard]] bool silent(Instant now) const;

  [[nodiscard]] std::optional<Version> applied() const { return applied_; }
  [[nodiscard]] std::size_t memory_bytes() const { return waiting_bytes_; }

 private:
  struct Waiting {
    std::vector<Bytes> parts;
    std::size_t parts_here = 0;
    [[nodiscard]] bool whole() const { return parts_here == parts.size(); }
  };

  void learn_of(Version version, Instant arrival);
  void forget_through(Version version);

  std::size_t most_waiting_bytes_;
  std::optional<Version> applied_;
  std::map<Version, Waiting> waiting_;
  std::size_t waiting_bytes_ = 0;
  Version latest_known_ = 0;  ///< The highest version known to have been sent whole.
  /// When each rise of `latest_known_` was heard, for those beyond what is applied.
  std::map<Version, Instant> known_since_;
  Instant last_news_;
  Instant beacon_at_;
  Instant mended_at_;  ///< When the first missing report last came.
  Duration report_interval_{};
  Duration repeat_delay_{};
};

}  // namespace kestrel::core
