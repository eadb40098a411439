// Decides when a terminal recodes pages, and which.
#pragma once

#include "terminal/cache/heard_disks.h"
#include "terminal/cache/recoder.h"

namespace kestrel::core {

/// What the cache has room for, and how far its rings may be shortened.
struct RecodingRoom {
  double free_bytes = 0;        ///< Negative if the cache is over its memory.
  GroupSet groups = 0;          ///< Those whose pages could all be cached.
  GroupSet lacking = 0;         ///< Those of which some pages are not cached.
  BySection<Version> before{};  ///< The reports after this stay in the ring in any case.
  BySection<Version> target{};  ///< Pages are coded as they stand at this version.
};

/// The oldest pages are recoded when that keeps others from being evicted, and only then, since it costs
/// processor time.
class RecodingPolicy {
 public:
  /// The references must outlive it.
  RecodingPolicy(const Layout& layout, const PageCache& pages, const BySection<ReportRing>& rings,
                 const HeardDisks& disks, const std::size_t& cache_bytes)
      : layout_(layout), pages_(pages), rings_(rings), disks_(disks), cache_bytes_(cache_bytes) {}

  /// The bytes that the cache will soon lack, if it is to hold every page of these groups and no others.
  [[nodiscard]] double shortfall(const RecodingRoom& room, GroupSet groups) const;
  /// Gives the recoder all that is worth doing, as far as it has room.
  void start(Recoder& recoder, const RecodingRoom& room) const;

 private:
  /// The pages of a section whose recoding would shorten its ring.
  struct Recodable {
    Section section;
    GroupSet groups = 0;
    Version before = 0;
    Version missed_before = 0;  ///< Those older than this have missed their airing.
    double bytes = 0;           ///< What the ring has that only they need.
    double gain = 0;            ///< What it would have if nothing were recoded.
  };

  /// The bytes a second of the ring's last reports.
  [[nodiscard]] double report_rate(const ReportRing& ring, Duration span) const;
  [[nodiscard]] Recodable recodable(Section section, const RecodingRoom& room) const;

  const Layout& layout_;
  const PageCache& pages_;
  const BySection<ReportRing>& rings_;
  const HeardDisks& disks_;
  const std::size_t& cache_bytes_;
};

}  // namespace kestrel::core
