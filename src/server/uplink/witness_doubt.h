// Remembers what the witnesses behind one destination have said. Only a witness that reads clears a doubt.
#pragma once

#include "base/record/by_channel.h"
#include "server/failover/reach.h"

namespace kestrel::uplink {

class WitnessDoubt {
 public:
  explicit WitnessDoubt(std::string behind) : behind_(std::move(behind)) {}

  /// Call at each review, with what all the servers say together.
  void review(const failover::Reach& all);

  [[nodiscard]] bool has_complaint() const { return !unread_.empty(); }
  /// Witnesses that read nothing put in doubt even the channels that they do not listen to.
  [[nodiscard]] ChannelSet doubted() const {
    const bool read_nothing = !unread_.empty() && unread_.covers(lately_read_);
    return awaits_first_word_ || read_nothing ? ChannelSet::every() : unread_;
  }
  /// Some witness has read these within the last few seconds.
  [[nodiscard]] ChannelSet lately_read() const { return lately_read_; }
  /// They hear these, but none vouches for any version.
  [[nodiscard]] ChannelSet incomplete() const;
  /// The newest version of that lineage that one has read. Nothing if none listens to the channel.
  [[nodiscard]] std::optional<Version> version_read(Lineage lineage, ChannelIndex channel) const;

 private:
  std::string behind_;
  bool awaits_first_word_ = true;                 ///< A restart must not hide what was said before it.
  std::vector<failover::WitnessReport> reports_;  ///< Of the last review.
  ChannelSet unread_;
  ChannelSet lately_read_;
  ByChannel<int> reviews_since_read_{};
};

}  // namespace kestrel::uplink
