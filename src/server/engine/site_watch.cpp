#include "server/engine/site_watch.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "server/sequencer/timing.h"

namespace kestrel::engine {

void SiteWatch::applied_here(Lineage lineage, Version version, Instant now) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(lineage_, lineage) != lineage) {
    elsewhere_ = 0;
    unfollowed_for_ = {};
  }
  here_ = version;
  // A stall of the whole feed says nothing about the other sites.
  unfollowed_for_ += std::min(now - std::exchange(applied_at_, now), sequencer::kHeartbeatInterval);
  if (elsewhere_ >= here_ || !has_other_sites_) unfollowed_for_ = {};
}

void SiteWatch::applied_elsewhere(Lineage lineage, Version version) {
  const std::scoped_lock lock(mutex_);
  if (lineage != lineage_ || version <= elsewhere_) return;
  elsewhere_ = version;
  unfollowed_for_ = {};
}

Version SiteWatch::applied(Lineage lineage) const {
  const std::scoped_lock lock(mutex_);
  return lineage == lineage_ ? here_ : 0;
}

Version SiteWatch::safe(Lineage lineage) const {
  if (!has_other_sites_) return std::numeric_limits<Version>::max();
  const std::scoped_lock lock(mutex_);
  if (lineage != lineage_) return 0;
  return unfollowed_for_ >= kPatience ? here_ : std::min(here_, elsewhere_);
}

bool SiteWatch::is_alone() const {
  const std::scoped_lock lock(mutex_);
  return survives_ || (has_other_sites_ && unfollowed_for_ >= kPatience);
}

}  // namespace kestrel::engine
