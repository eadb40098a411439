#include "server/uplink/doubted_air.h"

#include <utility>

#include "base/record/limits.h"

namespace kestrel::uplink {
namespace {

/// A burst of loss is over by then, and chance does not take so many more datagrams than it leaves.
constexpr Duration kLongestBurst = std::chrono::milliseconds(300);
constexpr std::int64_t kConvincingLack = 8;

}  // namespace

void DoubtedAir::Stretch::add(wire::Vital kind, std::size_t size, const std::shared_ptr<Bytes>& datagram) {
  if (datagram) datagrams.push_back(datagram);
  if (kind == wire::kNotVital) return;
  if (kind == wire::kVitalSums) {
    ++sums.sent;
    ++closing_sums;
    return;
  }
  if (kind == wire::kVitalRows) closing_sums = 0;
  ++(kind == wire::kVitalRows ? rows : seals).sent;
  largest = std::max(largest, size);
}

void DoubtedAir::add(Stretch stretch, const Answered& link, std::vector<Bytes>& repeated) {
  if (!held_.empty() && link.until - held_.front().until > kOnAirDeadline) lose_all();
  if (link.passed_size >= needed_size_) needed_size_ = 0;
  if (stretch.sums.came() > 0) awaits_sum_ = false;
  // The outage lasts until its repair begins.
  if (awaits_repair()) lost_until_ = link.until;
  for (Held& each : held_) {
    if (link.passed_size >= each.needed_size) each.needed_size = 0;
  }
  const bool matters = stretch.seals.sent + stretch.rows.sent > 0 || !stretch.datagrams.empty();
  if (Held newest = weigh(std::move(stretch), link); matters) held_.push_back(std::move(newest));
  if (link.is_lost) return lose_all();
  release(repeated);
  if (held_.empty() || link.until - held_.front().until < kLongestBurst) return;
  const Levels& needed = held_.front().needed;
  if (levels_.seals + kConvincingLack >= needed.seals && levels_.sums + 2 * kConvincingLack >= needed.sums)
    return;
  is_dropped_ = true;
  lose_all();
}

DoubtedAir::Held DoubtedAir::weigh(Stretch stretch, const Answered& link) {
  Held held{link.after, link.until, std::move(stretch)};
  const auto& [seals, rows, sums, closing_sums, largest, datagrams] = held.stretch;
  levels_.seals += seals.came() - seals.missed;
  levels_.sums += 2 * sums.came() - sums.missed;
  const auto missed_rows = static_cast<double>(rows.missed);
  const double mending = static_cast<double>(sums.came()) + link.most_loss * static_cast<double>(rows.sent);
  levels_.mended_rows += std::max(mending, 0.0) - std::min(missed_rows, 0.0);
  if (seals.missed > 0 && seals.sent > 0) held.needed.seals = levels_.seals + 1;
  if (rows.missed > 0 && rows.sent > 0) {
    // A sum that went ahead of the missing row says nothing of it.
    const std::int64_t later_sums =
        std::max<std::int64_t>(closing_sums - std::max<std::int64_t>(sums.missed, 0), 0);
    const double own = static_cast<double>(later_sums) + link.most_loss * static_cast<double>(rows.sent);
    owed_rows_ = std::max(owed_rows_, levels_.mended_rows - own) + missed_rows;
    held.needed.mended_rows = owed_rows_;
    held.needed.sums = levels_.sums - 2 * later_sums + 1;
  }
  if (std::max(seals.missed, rows.missed) > 0) held.needed_size = std::min(largest, link.lost_bytes);
  return held;
}

void DoubtedAir::release(std::vector<Bytes>& repeated) {
  for (; !held_.empty() && !awaits_repair(); held_.pop_front()) {
    const Held& oldest = held_.front();
    if (levels_.seals < oldest.needed.seals || lacks_sums(oldest) || oldest.needed_size > 0) return;
    if (oldest.stretch.seals.sent > 0) is_dropped_ = false;
    for (const std::shared_ptr<Bytes>& datagram : oldest.stretch.datagrams) {
      if (!datagram->empty()) repeated.push_back(std::exchange(*datagram, {}));
    }
  }
}

void DoubtedAir::lose_all() {
  if (held_.empty()) return;
  lost_until_ = held_.back().until;
  owed_rows_ = 0;
  for (const Held& each : std::exchange(held_, {})) {
    needed_size_ = std::max(needed_size_, each.needed_size);
    awaits_sum_ = awaits_sum_ || lacks_sums(each);
  }
}

}  // namespace kestrel::uplink
