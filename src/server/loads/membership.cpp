#include "server/loads/membership.h"

namespace kestrel::loads {
namespace {

constexpr SeriesId kIsRebuilt = 1U << 13U;
constexpr SeriesId kIsLoaded = 1U << 14U;
constexpr SeriesId kIsSpared = 1U << 15U;
constexpr unsigned kDayShift = 16;
constexpr unsigned kTagShift = 40;
/// The high bits of a source's ids. No release's loader gave a series an id with these.
constexpr SeriesId kSourceTag = 0x15;
static_assert(kExportSeries >> kTagShift == kSourceTag);

}  // namespace

std::optional<Membership> Membership::of(SeriesId id) {
  if (id >> kTagShift != kSourceTag || id == kExportSeries) return std::nullopt;
  Membership membership{.source = static_cast<SourceNumber>(id % kIsRebuilt),
                        .is_loaded = (id & kIsLoaded) != 0,
                        .is_spared = (id & kIsSpared) != 0,
                        .is_rebuilt = (id & kIsRebuilt) != 0};
  if (const SeriesId day = (id - (kSourceTag << kTagShift)) >> kDayShift; day > 0)
    membership.dropped = Day(std::chrono::days(day - 1));
  return membership;
}

std::optional<Membership> Membership::drop_in(std::span<const SeriesId> listers) {
  const std::optional<Membership> only = listers.size() == 1 ? of(listers.front()) : std::nullopt;
  return only && only->dropped ? only : std::nullopt;
}

SeriesId Membership::id() const {
  const SeriesId day = dropped ? static_cast<SeriesId>(dropped->time_since_epoch().count()) + 1 : 0;
  return kSourceTag << kTagShift | day << kDayShift | (is_loaded ? kIsLoaded : 0) |
         (is_spared ? kIsSpared : 0) | (is_rebuilt ? kIsRebuilt : 0) | source;
}

}  // namespace kestrel::loads
