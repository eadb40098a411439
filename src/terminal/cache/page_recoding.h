// The two ways in which a terminal frees the ring of reports that a page still needs.
#pragma once

#include "terminal/cache/page_cache.h"

namespace kestrel::core {

/// Moves a report's edits in the `late` groups to the logs of the pages that are older than it.
void log_report(const Layout& layout, const ReportRing& ring, const ReportRing::Entry& entry, GroupSet late,
                PageCache& pages);

/// Codes afresh, as they stood at `target`, a batch of a group's oldest pages from before `before`. That
/// costs far more than logging, but takes no memory. Returns how many there were.
std::size_t recode_oldest(const Layout& layout, const PageReader& reader, const ReportRing& ring,
                          GroupIndex group, Version before, Version target, const ForEach& for_each,
                          PageCache& pages);

}  // namespace kestrel::core
