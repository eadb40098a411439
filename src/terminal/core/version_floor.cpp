#include "terminal/core/version_floor.h"

#include "base/record/version_pace.h"

namespace kestrel::core {
namespace {

// The floor on disk runs this far ahead, and is renewed when half of that is left. A restart waits it out.
constexpr Duration kFloorLead = std::chrono::seconds(4);
/// The first floor is saved this long before the first answer, which then need not wait for the disk.
constexpr Duration kFloorHeadStart = std::chrono::milliseconds(500);

}  // namespace

bool VersionFloor::past_start(const Commit& commit, Duration within) const {
  const bool past_floor = lineage() > at_start_.lineage || commit.time + within > at_start_.floor ||
                          commit.version > at_start_.floor_version;
  // A new lineage airs its ancestor's last reports again, and its number says nothing of those.
  if (commit.version < feed_.last_inherited()) return false;
  return past_floor && commit.reading() + within > feed_.clock().earliest_answer();
}

bool VersionFloor::floor_covers(FeedTime time, Version version) const {
  return on_disk_.lineage == lineage() && on_disk_.floor >= time && on_disk_.floor_version >= version;
}

std::optional<Pending> VersionFloor::hindrance(const Commit& head) const {
  if (!past_start(head))
    return Pending{Condition::kTuningIn, "waiting for a version later than this terminal's start"};
  if (std::pair(lineage(), head.version) < returned_)
    return Pending{Condition::kTooOld, "the air is behind a version that this terminal has returned"};
  if (!floor_covers(head.time, head.version))
    return Pending{Condition::kSavingFloor, "waiting for the version floor to reach the disk"};
  return std::nullopt;
}

std::optional<Remembered> VersionFloor::to_remember(const Commit& head, Instant now, FeedTime wall) {
  // Until the old floor is passed nothing is answered, and saving would only push it further off.
  if (!feed_.clock().agreed() || !past_start(head, kFloorHeadStart)) return std::nullopt;
  if (floor_covers(head.time + kFloorLead / 2, head.version + lead_ / 2)) return std::nullopt;
  offered_ = now;
  Remembered remembered{.lineage = lineage(),
                        .floor = head.time + kFloorLead,
                        .floor_version = head.version + lead_,
                        .origin = feed_.lineage().origin(),
                        .name = feed_.lineage().name()};
  feed_.clock().remember(remembered, now, wall);
  return remembered;
}

void VersionFloor::saved(const Remembered& remembered) {
  const Version head = remembered.floor_version - lead_;
  const Version versions = head - std::exchange(saved_at_, head);
  // Stamps may stall, and versions may arrive in a rush, so the longer span counts. A restart may have to
  // wait out the whole lead.
  const double stamped =
      seconds(remembered.floor.time_since_epoch()) - seconds(on_disk_.floor.time_since_epoch());
  const double span = std::max(stamped, seconds(offered_ - std::exchange(saved_offer_, offered_)));
  const double gap = span / static_cast<double>(std::max<Version>(versions, 1));
  const bool is_pace = versions != head && gap >= seconds(kLeastVersionGap) / 2;
  lead_ = std::max(is_pace ? static_cast<Version>(seconds(kFloorLead) / gap) : 0, kLeastLead);
  on_disk_ = remembered;
}

}  // namespace kestrel::core
