// Keeps a terminal's answers from going back, within a run and across restarts.
#pragma once

#include "base/record/commit.h"
#include "terminal/reception/followed_feed.h"

namespace kestrel::core {

class VersionFloor {
 public:
  /// `feed` must outlive it.
  VersionFloor(const FollowedFeed& feed, const Remembered& remembered)
      : feed_(feed), at_start_(remembered), on_disk_(remembered) {}

  /// Whether a commit is later than anything that an earlier run can have returned, or will be `within` a
  /// span. The floor needs no clock, since stamps and versions both only rise.
  [[nodiscard]] bool past_start(const Commit& commit, Duration within = {}) const;
  /// Why the newest version may not be served, if so.
  [[nodiscard]] std::optional<Pending> hindrance(const Commit& head) const;

  void note_returned(Version version) { returned_ = std::max(returned_, std::pair(lineage(), version)); }
  /// The latest version of the present lineage that has been returned.
  [[nodiscard]] Version returned() const { return returned_.first == lineage() ? returned_.second : 0; }

  /// What to save, if it is time to. The signing key's serial is left to the caller.
  [[nodiscard]] std::optional<Remembered> to_remember(const Commit& head, Instant now, FeedTime wall);
  void saved(const Remembered& remembered);

 private:
  static constexpr Version kLeastLead = 400;

  [[nodiscard]] Lineage lineage() const { return feed_.lineage().number(); }
  [[nodiscard]] bool floor_covers(FeedTime time, Version version) const;

  const FollowedFeed& feed_;
  Remembered at_start_;
  Remembered on_disk_;
  Version saved_at_ = 0;       ///< The head for which that was saved.
  Instant offered_;            ///< When to_remember last gave something.
  Instant saved_offer_;        ///< The same for what was saved.
  Version lead_ = kLeastLead;  ///< It follows the pace of versions.
  std::pair<Lineage, Version> returned_{};
};

}  // namespace kestrel::core
