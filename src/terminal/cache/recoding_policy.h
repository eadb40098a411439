// Decides when a terminal recodes pages, and which.
#pragma once

#include "terminal/cache/heard_disks.h"
#include "terminal/cache/recoder.h"

namespace kestrel::core {

/// What the cache has room for, and how far its rings may be shortened.
struct RecodingRoom {
  double free_bytes = 0;         ///< Negative if the cache is over its memory.
  GroupSet groups = 0;           ///< Those whose pages could all be cached.
  GroupSet lacking = 0;          ///< Those of which some pages are not cached.
  BySection<Version> before{};   ///< The reports after this stay in the ring in any case.
  BySection<Version> target{};   ///< Pages are coded as they stand at this version.
  BySection<bool> uncuttable{};  ///< Its reports are too small for cuts to shorten.
};

/// Cuts keep the ring short in steady traffic. Recoding costs many times as much, so the oldest pages are
/// recoded only when a burst, lost airings or reports that cannot be cut would otherwise have others evicted.
class RecodingPolicy {
 public:
  /// The references must outlive it.
  RecodingPolicy(const Layout& layout, const PageCache& pages, const BySection<ReportRing>& rings,
                 const HeardDisks& disks, const std::size_t& cache_bytes)
      : layout_(layout), pages_(pages), rings_(rings), disks_(disks), cache_bytes_(cache_bytes) {}

  void set_lacking_elsewhere(std::size_t bytes) { lacking_elsewhere_ = static_cast<double>(bytes); }
  /// The bytes that the cache will soon lack, if it is to hold every page of these groups and no others.
  [[nodiscard]] double shortfall(const RecodingRoom& room, GroupSet groups) const;
  /// Gives the recoder all that is worth doing, as far as it has room.
  void start(Recoder& recoder, const RecodingRoom& room);
  /// Recodes keys and prices at the pace of their reports, if those would soon leave them no room. This
  /// cannot wait for spare time, so the recoder must have an executor that does not. Throws FormatError.
  void keep_prices(Recoder& recoder, const RecodingRoom& room);

 private:
  /// The pages of a section whose recoding would shorten its ring.
  struct Recodable {
    Section section;
    GroupSet groups = 0;
    Version before = 0;
    Version missed_before = 0;  ///< Those older than this have missed their airing.
    double bytes = 0;           ///< What the ring has that only they need.
    double gain = 0;            ///< What it would have if it were only cut.
  };

  /// The bytes a second of the ring's last reports.
  [[nodiscard]] double report_rate(const ReportRing& ring, Duration span) const;
  /// What a rise in the rate of reports will add to a ring before recoding can keep up with it.
  [[nodiscard]] double surge_bytes(const ReportRing& ring) const;
  [[nodiscard]] Recodable recodable(Section section, const RecodingRoom& room) const;

  const Layout& layout_;
  const PageCache& pages_;
  const BySection<ReportRing>& rings_;
  const HeardDisks& disks_;
  const std::size_t& cache_bytes_;
  double lacking_elsewhere_ = 0;
  Version burst_felt_until_ = 0;
  std::uint64_t prices_paid_for_ = 0;  ///< The first ring's received bytes at the last keep_prices().
  double price_pages_owed_ = 0;
};

}  // namespace kestrel::core
