// What a witness has last said, and what follows from that.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "server/failover/node_status.h"
#include "server/failover/reach.h"

namespace kestrel::status {

struct Testimony {
  std::string name;
  std::string behind;  ///< The destination through which it hears the air, if that is declared.
  std::string complaint = "does not answer";
  Lineage lineage = 0;
  FeedTime time;        ///< Of its newest version.
  std::string cause;    ///< Of its state. Empty while it gives no status.
  ChannelSet channels;  ///< Those that it listens to, as it last named them.
  ChannelSet live;
  std::map<ChannelIndex, Version> gaps;      ///< As in WitnessReport.
  std::map<ChannelIndex, Version> versions;  ///< The same, for the live channels.
  /// Each channel's whole version, and the time of its newest version when that was first given.
  ByChannel<std::pair<Version, FeedTime>> progress{};
  /// How many more replies may find a channel stale, before that is no ordinary gap.
  ByChannel<int> patience{};
  bool knows_of_loss = false;  ///< It heard versions that the present lineage has not inherited.

  /// Takes a terminal's status as JSON, or empty text if none came.
  void take(const std::string& reply);
  /// To follow its name in a sentence. Empty if it can read the feed of that lineage and feed time.
  [[nodiscard]] std::string trouble(Lineage present, FeedTime now) const;
  /// It vouches for a destination, reads every channel, and has yet to come to that version. A stale one is
  /// not hurried, since its patience is counted in replies, and nor is one that waits for pages.
  [[nodiscard]] bool is_about_to_read(Version version) const;
};

/// One for each destination that has witnesses, and one for the feed as a whole. A server that does not
/// follow the log cannot judge them, and gets none.
std::vector<failover::WitnessReport> witness_reports(std::span<const Testimony> testimonies,
                                                     const failover::NodeStatus& server, Instant now);

}  // namespace kestrel::status
