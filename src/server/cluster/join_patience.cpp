#include "server/cluster/join_patience.h"

namespace kestrel::cluster {
namespace {

/// Long enough to open a snapshot of a full log.
constexpr Duration kProgressPatience = std::chrono::seconds(90);
constexpr Duration kSponsorPatience = std::chrono::seconds(1);
constexpr Duration kPromotionPatience = std::chrono::seconds(15);
/// A copy over a full line pauses for up to this long.
constexpr Duration kCopyPatience = std::chrono::seconds(5);

}  // namespace

Duration patience_with(const std::optional<MemberStatus>& sponsor, bool promoting) {
  return promoting && (!sponsor || sponsor->phase == Phase::kVoting) ? kPromotionPatience : kSponsorPatience;
}

void JoinPatience::progressed(Instant now) {
  progressed_ = now;
  // The copy itself fills a thin line, so that the sponsor's answers come too late.
  if (sponsor_silent_ && !promoting_) copying_until_ = now + kCopyPatience;
}

bool JoinPatience::bears_with(const std::optional<MemberStatus>& sponsor, Instant now) {
  sponsor_silent_ = !sponsor;
  if (sponsor ? sponsor->writes : now < copying_until_) sponsored_ = now;
  return now - sponsored_ < patience_with(sponsor, promoting_);
}

bool JoinPatience::is_stuck(Instant now) const { return now - progressed_ >= kProgressPatience; }

}  // namespace kestrel::cluster
