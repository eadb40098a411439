// Which history goes on when the disks hold those of several sites. There is one rule: a restore discards
// only what had been acknowledged when its command ran. Whatever the disks cannot show to be that old, the
// operator must be asked about.
#pragma once

#include "server/cluster/member_status.h"

namespace kestrel::cluster {

struct Rivalry {
  std::size_t restored = 0;  ///< The server that would begin its site.
  std::size_t holder = 0;    ///< The server with a log that this would discard unasked.
  Version head = 0;          ///< Of that log.
};

/// Gives nothing if the log on server `best` may go on. Every server that answers has been surveyed.
std::optional<Rivalry> find_rivalry(const MemberStatuses& statuses, std::size_t best);

/// Whether `server` holds a restore's permit below `site` that may be the operator's last word, as from a
/// disk and a clock that knew nothing of the site. If not, the site was begun in its place. `voters` are the
/// site's.
bool is_restored_below(const MemberStatuses& statuses, std::size_t server, Lineage site, ServerSet voters);

/// The consent of a command that found these logs on its disk, these statuses, and perhaps a running log.
Consent consent_to(std::vector<LogPosition> own, const MemberStatuses& others,
                   const std::optional<LogPosition>& running, FeedTime now);

}  // namespace kestrel::cluster
