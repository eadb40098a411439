#include "server/uplink/doubted_air.h"

#include <utility>

#include "base/record/limits.h"

namespace kestrel::uplink {
namespace {

/// A burst of loss is over by then, and chance does not take so many more datagrams than it leaves.
constexpr Duration kLongestBurst = std::chrono::milliseconds(300);
constexpr std::int64_t kConvincingLack = 8;

}  // namespace

void DoubtedAir::add(Stretch stretch, std::int64_t missed, const Answered& link,
                     std::vector<Bytes>& repeated) {
  if (!held_.empty() && link.until - held_.front().until > kOnAirDeadline) lose_all();
  if (link.passed_size >= needed_size_) needed_size_ = 0;
  for (Held& each : held_) {
    if (link.passed_size >= each.needed_size) each.needed_size = 0;
  }
  balance_ += stretch.vital - 2 * missed;
  Held newest{link.after, link.until, std::move(stretch)};
  if (missed > 0 && newest.stretch.vital > 0) {
    newest.needed_balance = balance_ + 1;
    newest.needed_size = std::min(newest.stretch.largest, link.lost_bytes);
  }
  if (newest.stretch.vital > 0 || !newest.stretch.datagrams.empty()) held_.push_back(std::move(newest));
  if (link.is_lost) return lose_all();
  release(repeated);
  if (held_.empty() || link.until - held_.front().until < kLongestBurst ||
      balance_ + kConvincingLack >= held_.front().needed_balance)
    return;
  is_dropped_ = true;
  lose_all();
}

void DoubtedAir::release(std::vector<Bytes>& repeated) {
  for (; !held_.empty() && needed_size_ == 0; held_.pop_front()) {
    const Held& oldest = held_.front();
    if (balance_ < oldest.needed_balance || oldest.needed_size > 0) return;
    if (oldest.stretch.vital > 0) is_dropped_ = false;
    for (const std::shared_ptr<Bytes>& datagram : oldest.stretch.datagrams) {
      if (!datagram->empty()) repeated.push_back(std::exchange(*datagram, {}));
    }
  }
}

void DoubtedAir::lose_all() {
  if (held_.empty()) return;
  lost_until_ = held_.back().until;
  for (const Held& each : std::exchange(held_, {})) needed_size_ = std::max(needed_size_, each.needed_size);
}

}  // namespace kestrel::uplink
