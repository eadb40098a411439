// Which versions two sites hold. A commit needs only a quorum of the voters, and those may all be at one
// site.
#pragma once

#include <atomic>
#include <mutex>

#include "base/record/basics.h"

namespace kestrel::engine {

/// Safe to call from any thread.
class SiteWatch {
 public:
  /// The other sites count as down once this server has applied versions for this long, and they none.
  static constexpr Duration kPatience = std::chrono::seconds(1);

  /// `survives` if the other site has been left out of the servers.
  explicit SiteWatch(bool has_other_sites, bool survives = false)
      : has_other_sites_(has_other_sites), survives_(survives) {}

  void note_other_sites(bool any) { has_other_sites_ = any; }
  void applied_here(Lineage lineage, Version version, Instant now);
  /// By a server of another site that has caught up.
  void applied_elsewhere(Lineage lineage, Version version);

  /// The last version that this server has applied in that lineage, or zero.
  [[nodiscard]] Version applied(Lineage lineage) const;
  /// The last version that may be acknowledged, as far as the sites go.
  [[nodiscard]] Version safe(Lineage lineage) const;
  /// Whether the feed has other sites, and goes on without them.
  [[nodiscard]] bool is_alone() const;

 private:
  std::atomic<bool> has_other_sites_;
  const bool survives_;
  mutable std::mutex mutex_;
  Lineage lineage_ = 0;
  Version here_ = 0;
  Version elsewhere_ = 0;
  Instant applied_at_;
  Duration unfollowed_for_{};
};

}  // namespace kestrel::engine
