// The rule by which pages and tracked records are trusted again after versions have been skipped.
#pragma once

#include "terminal/cache/report_ring.h"

namespace kestrel::core {

/// Whether a window proves that what a page held at version `held_at` is still true at the window's own
/// version, from which the ring can then bring it forward.
inline bool window_clears(const wire::WindowFrame& window, const ReportRing& ring, PageNumber page,
                          Version held_at) {
  const std::optional<Version> unchanged_since = window.unchanged_since(page);
  return unchanged_since && *unchanged_since <= held_at && held_at <= window.version &&
         window.version >= ring.tail();
}

}  // namespace kestrel::core
