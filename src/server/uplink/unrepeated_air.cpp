#include "server/uplink/unrepeated_air.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace kestrel::uplink {
namespace {

constexpr Duration kLongestWaitForAnswer = std::chrono::seconds(2);
/// Less than the monitors' silence that causes a handover.
constexpr Duration kUsualWaitForAnswer = std::chrono::milliseconds(150);
constexpr Duration kShortestOutage = std::chrono::milliseconds(300);
/// The recent share is of about this long, and of no fewer datagrams than this.
constexpr Duration kRecentSpan = std::chrono::milliseconds(500);
constexpr double kFewestRecent = 64;

}  // namespace

void UnrepeatedAir::sent(Sent datagram) {
  while (!sent_.empty() && datagram.time - sent_.front().time > kLongestWaitForAnswer) sent_.pop_front();
  last_sent_ = datagram.time;
  unvouched_since_ = unvouched_since_.value_or(datagram.time);
  sent_.push_back(std::move(datagram));
}

std::vector<Bytes> UnrepeatedAir::answered(const wire::RelayAnswer& answer) {
  if (answer.repeated < repeated_before_) repeated_before_ = 0;  // It has restarted.
  if (sent_.empty()) repeated_before_ = answer.repeated;
  const auto last = std::ranges::find(sent_, answer.last, &Sent::name);
  if (last == sent_.end() || answer.repeated == repeated_before_) return {};

  std::list<Sent> stretch;
  stretch.splice(stretch.end(), sent_, sent_.begin(), std::next(last));
  if (is_lost(stretch, answer.repeated - std::exchange(repeated_before_, answer.repeated))) return {};
  if (recent_surplus_ >= 0) unvouched_since_.reset();
  std::vector<Bytes> repeated;
  for (const Sent& each : stretch) {
    if (each.datagram && !each.datagram->empty()) repeated.push_back(std::exchange(*each.datagram, {}));
  }
  return repeated;
}

/// The monitors would blame this server's uplink for any ordinary loss or reordering that they were shown.
bool UnrepeatedAir::is_lost(const std::list<Sent>& stretch, std::uint64_t repeated) {
  double surplus = 2 * static_cast<double>(repeated);
  for (const Sent& each : stretch) surplus -= static_cast<double>(each.size);
  const Duration since = stretch.back().time - std::exchange(judged_until_, stretch.back().time);
  const double aging =
      std::min(seconds(since) / seconds(kRecentSpan), static_cast<double>(stretch.size()) / kFewestRecent);
  recent_surplus_ = recent_surplus_ * std::exp(-aging) + surplus;
  return surplus < 0 &&
         (recent_surplus_ < 0 || stretch.back().time - stretch.front().time >= kShortestOutage);
}

bool UnrepeatedAir::awaits_answer(Instant now) const {
  return !sent_.empty() && now - sent_.back().time <= kLongestWaitForAnswer;
}

bool UnrepeatedAir::is_held_up(Instant now) const {
  return now - unvouched_since_.value_or(now) > kUsualWaitForAnswer && now - last_sent_ <= kShortestOutage;
}

}  // namespace kestrel::uplink
