// Judges a destination by its answers. A modulator, or a relay behind a one-way link, gives none.
#pragma once

#include <optional>

#include "base/record/basics.h"
#include "format/wire/relay_answer.h"

namespace kestrel::uplink {

/// A failure that probes cannot show, and so any handover, waits until heartbeats have told the standbys.
inline constexpr Duration kUntilOthersSuspect = std::chrono::milliseconds(800);

class RelayAnswers {
 public:
  /// If answers are `demanded`, nothing else watches the destination. It is then suspect from the start.
  /// The settings have `declared` the channels that it carries.
  explicit RelayAnswers(bool demanded = false, ChannelSet declared = ChannelSet::every())
      : demanded_(demanded), declared_(declared) {}

  /// Call at each review. Silence is counted in reviews, so that a pause of this server is none.
  void review() {
    unanswered_ = expected() ? std::min(unanswered_ + 1, kMostUnanswered) : 0;
    if (silent()) steady_since_.reset();
  }
  /// This server has `sent` it so many bytes of the channels that it repeats, of which it has named those
  /// `repeated`. That can only show that most is lost, since some is always on its way. `keeps_losing` is
  /// OwedAir's finer verdict.
  void answered(const wire::RelayAnswer& answer, std::uint64_t repeated, std::uint64_t sent, Instant now,
                bool keeps_losing = false);
  /// Call whenever the air is sent. A relay that gets none of it does not answer at all.
  void carried_air(Instant now);

  [[nodiscard]] bool ever() const { return ever_; }
  [[nodiscard]] bool expected() const { return demanded_ || ever_; }
  /// As its last answer named them, if that can be believed.
  [[nodiscard]] ChannelSet channels() const {
    return has_forgotten_a_relay() ? ChannelSet() : last_.channels;
  }
  /// A silent relay may have been started with other channels, so its last word excuses it from none.
  [[nodiscard]] ChannelSet left_out() const {
    return ever_ && !silent() ? last_.left_out : ChannelSet::every() - declared_;
  }
  [[nodiscard]] wire::FurtherRelays further() const { return further_; }
  /// It has restarted, and takes a further relay that is silent for something that cannot answer.
  [[nodiscard]] bool has_forgotten_a_relay() const { return has_forgotten_a_relay(last_); }
  [[nodiscard]] bool has_forgotten_a_relay(const wire::RelayAnswer& answer) const {
    return answer.further.outputs == further_.outputs && answer.further.answered < further_.answered;
  }
  /// Takes what it has said before, to this server or another.
  void remember(wire::FurtherRelays known) {
    if (known.outputs == further_.outputs) further_.answered = std::max(further_.answered, known.answered);
  }
  [[nodiscard]] bool silent() const { return unanswered_ == kMostUnanswered; }
  /// It has lately repeated too little of what was sent.
  [[nodiscard]] bool lossy(Instant now) const { return now >= lossy_from_ && now < lossy_until_; }
  /// It lost too much of this server's air, so recently that another may have taken the air because of it.
  [[nodiscard]] bool was_lossy(Instant now) const { return now < suspect_until_; }
  /// Takes what the other servers say that it does with their air.
  void compare_with_others(bool lossy, bool repeating) {
    lossy_for_others_ = lossy;
    repeated_others_ = repeating ? std::min(repeated_others_ + 1, kReviewsOfRecovery) : 0;
    if (repeated_others_ == kReviewsOfRecovery) spurned_until_ = {};
    trusted_ = !lossy && (trusted_ || repeating);
  }
  /// It was lossy for some server, or has repeated nobody's air since it was. It has yet to repeat this
  /// one's, and probes pass where the air may not.
  [[nodiscard]] bool suspect(Instant now) const {
    return expected() && (lossy_for_others_ || was_lossy(now) || (demanded_ && !trusted_)) && !repeats_air_;
  }
  [[nodiscard]] bool repeats_air() const { return repeats_air_ && !silent(); }
  /// It answers, and has for so long that a broadcaster which can reach it knows that too. Probes do not
  /// show loss, so it is not steady for a server whose air it has lately lost, while it repeats no other's.
  [[nodiscard]] bool steady(Instant now) const;

 private:
  static constexpr int kMostUnanswered = 12;
  /// A loss that is near the limit passes for a few seconds by chance.
  static constexpr int kReviewsOfRecovery = 100;

  struct Counts {
    std::uint64_t repeated = 0;
    std::uint64_t sent = 0;
    Instant time;
  };

  bool demanded_;
  ChannelSet declared_;
  bool ever_ = false;
  wire::RelayAnswer last_;
  wire::FurtherRelays further_;
  int unanswered_ = 0;
  int repeated_others_ = 0;  ///< At so many reviews in a row.
  std::optional<Instant> steady_since_;
  std::optional<Counts> compared_;
  std::uint64_t last_sent_ = 0;
  Instant last_sending_;
  Instant lossy_from_;
  Instant lossy_until_;
  Instant suspect_until_;
  Instant spurned_until_;
  bool lossy_for_others_ = false;
  bool trusted_ = false;
  bool repeats_air_ = false;
};

}  // namespace kestrel::uplink
