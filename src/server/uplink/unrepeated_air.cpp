#include "server/uplink/unrepeated_air.h"

#include <algorithm>
#include <utility>

namespace kestrel::uplink {
namespace {

constexpr Duration kLongestWaitForAnswer = std::chrono::seconds(2);

}  // namespace

void UnrepeatedAir::sent(Datagram datagram, Instant now) {
  while (!sent_.empty() && now - sent_.front().time > kLongestWaitForAnswer) sent_.pop_front();
  sent_.push_back({wire::name_for_relays(*datagram), datagram->size(), now, std::move(datagram)});
}

std::vector<Bytes> UnrepeatedAir::answered(const wire::RelayAnswer& answer) {
  if (answer.repeated < repeated_before_) repeated_before_ = 0;  // It has restarted.
  if (sent_.empty()) repeated_before_ = answer.repeated;
  const auto last = std::ranges::find(sent_, answer.last, &Sent::name);
  if (last == sent_.end() || answer.repeated == repeated_before_) return {};

  std::list<Sent> stretch;
  stretch.splice(stretch.end(), sent_, sent_.begin(), std::next(last));
  std::uint64_t bytes = 0;
  for (const Sent& each : stretch) bytes += each.size;
  std::vector<Bytes> repeated;
  if (2 * (answer.repeated - std::exchange(repeated_before_, answer.repeated)) >= bytes) {
    for (const Sent& each : stretch) {
      if (!each.datagram->empty()) repeated.push_back(std::exchange(*each.datagram, {}));
    }
  }
  return repeated;
}

bool UnrepeatedAir::awaits_answer(Instant now) const {
  return !sent_.empty() && now - sent_.back().time <= kLongestWaitForAnswer;
}

}  // namespace kestrel::uplink
