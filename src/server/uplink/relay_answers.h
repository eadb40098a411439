// Judges a destination by its answers. A modulator, or a relay behind a one-way link, gives none.
#pragma once

#include <optional>

#include "base/record/basics.h"

namespace kestrel::uplink {

/// A failure that probes cannot show, and so any handover, waits until heartbeats have told the standbys.
inline constexpr Duration kUntilOthersSuspect = std::chrono::milliseconds(800);

class RelayAnswers {
 public:
  /// Call at each review. Silence is counted in reviews, so that a pause of this server is none.
  /// `others_heard` says that the destination has answered another server.
  void review(bool others_heard) {
    expected_ = ever_ || others_heard;
    unanswered_ = expected_ ? std::min(unanswered_ + 1, kMostUnanswered) : 0;
    if (silent()) steady_since_.reset();
  }
  /// The relay has `repeated` so many bytes, and this server has `sent` it so many of the air.
  void answered(std::uint64_t repeated, std::uint64_t sent, Instant now);
  /// Call whenever the air is sent. A relay that gets none of it does not answer at all.
  void carried_air(Instant now);
  /// It answered before this server last started.
  void recall() { ever_ = true; }

  [[nodiscard]] bool ever() const { return ever_; }
  [[nodiscard]] bool expected() const { return expected_; }
  [[nodiscard]] bool silent() const { return unanswered_ == kMostUnanswered; }
  /// It has lately repeated under half of what was sent.
  [[nodiscard]] bool lossy(Instant now) const { return now >= lossy_from_ && now < lossy_until_; }
  /// It lost most or all of this server's air, so recently that another may have taken the air because of it.
  [[nodiscard]] bool was_lossy(Instant now) const { return now < suspect_until_; }
  void set_lossy_for_others(bool lossy) { lossy_for_others_ = lossy; }
  /// It was lossy for some server, and has yet to repeat this one's air. Probes pass where the air may not.
  [[nodiscard]] bool suspect(Instant now) const {
    return (lossy_for_others_ || was_lossy(now)) && !repeats_air_;
  }
  /// It answers, and has for so long that a broadcaster which can reach it knows that too.
  [[nodiscard]] bool steady(Instant now) const;

 private:
  static constexpr int kMostUnanswered = 12;

  struct Counts {
    std::uint64_t repeated = 0;
    std::uint64_t sent = 0;
    Instant time;
  };

  bool ever_ = false;
  bool expected_ = false;
  int unanswered_ = 0;
  std::optional<Instant> steady_since_;
  std::optional<Counts> compared_;
  std::uint64_t last_sent_ = 0;
  Instant lossy_from_;
  Instant lossy_until_;
  Instant suspect_until_;
  bool lossy_for_others_ = false;
  bool repeats_air_ = false;
};

}  // namespace kestrel::uplink
