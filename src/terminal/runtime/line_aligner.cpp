#include "terminal/runtime/line_aligner.h"

#include <algorithm>

#include "format/wire/packet.h"
#include "terminal/runtime/translate.h"

namespace kestrel::runtime {
namespace {

using namespace std::chrono_literals;

/// Lines that are closer than this are as good as level.
constexpr Duration kLeastSkew = 20ms;
/// How much later than usual a copy may come.
constexpr Duration kSkewJitter = 500ms;
/// Parity and repair mend less loss than this sooner than a slower line would.
constexpr double kHeavyLoss = 0.08;
/// About how many packets each mean remembers.
constexpr int kPacketsInSkew = 8;
constexpr double kPacketsInLoss = 100;
constexpr std::size_t kMostSightings = 16'384;

}  // namespace

Duration LineAligner::delay_of(std::uint8_t line, Instant arrival) const {
  if (!skew_ || reports_.latest >= held_until_ || reports_.latest < overflowed_until_) return {};
  // The delay grows gradually, since all of it at once would be a silence.
  const Duration reached = (arrival - held_from_) * 3 / 4;
  return std::max(std::min(line == 0 ? *skew_ : -*skew_, reached), Duration::zero());
}

void LineAligner::take(const Packet& packet, const PacketSink& sink) {
  const Instant arrival = to_instant(packet.arrival);
  const bool of_reports = wire::is_report_packet(packet.bytes);
  Queue& queue = of_reports ? reports_ : pages_;
  queue.latest = std::max(queue.latest, arrival);
  if (of_reports)
    fresh_.push_back({std::hash<std::string_view>()(as_text(packet.bytes)), arrival, packet.line});
  if (delay_of(packet.line, arrival) == Duration::zero()) return sink(packet);
  if (reports_.bytes + pages_.bytes + sizeof(Held) + packet.bytes.size() > kMostHeldBytes) {
    // The slower line may lack what was dropped here.
    overflowed_until_ = arrival + kHoldFor;
    pass_on_due(sink);
    return sink(packet);
  }
  queue.packets.push_back({{packet.bytes.begin(), packet.bytes.end()}, arrival, packet.line});
  queue.bytes += sizeof(Held) + packet.bytes.size();
}

void LineAligner::compare(const Sighting& sighting) {
  for (; !seen_in_order_.empty() &&
         (sighting.arrival - seen_in_order_.front().arrival > kMostSkew || seen_.size() >= kMostSightings);
       seen_in_order_.pop_front())
    seen_.erase(seen_in_order_.front().hash);
  const auto [first, is_new] = seen_.try_emplace(sighting.hash, sighting);
  const int sign = sighting.line == 0 ? -1 : 1;
  if (is_new) {
    seen_in_order_.push_back(sighting);
  } else if (first->second.line != sighting.line) {
    const Duration skew = sign * std::clamp(sighting.arrival - first->second.arrival, -kMostSkew, kMostSkew);
    // Nothing is held while the skew is unknown, so a hold that is still on must grow again from nothing.
    if (!skew_) held_from_ = sighting.arrival;
    skew_ = skew_ ? *skew_ + (skew - *skew_) / kPacketsInSkew : skew;
    unmatched_since_.reset();
  }
  if (!skew_) return;
  if (sign * *skew_ < kLeastSkew) {
    if (is_new && !unmatched_since_) unmatched_since_ = sighting.arrival;
    return;
  }
  // Both lines carry packets and none match, so they are too far apart, and nothing has been lost.
  if (unmatched_since_ && sighting.arrival - *unmatched_since_ > sign * *skew_ + kSkewJitter)
    return skew_.reset();
  loss_ += ((is_new ? 1 : 0) - loss_) / kPacketsInLoss;
  if (loss_ <= kHeavyLoss) return;
  if (sighting.arrival >= held_until_) held_from_ = sighting.arrival;
  held_until_ = sighting.arrival + kHoldFor;
}

void LineAligner::release(const PacketSink& sink) {
  std::ranges::sort(fresh_, {}, &Sighting::arrival);
  for (const Sighting& sighting : std::exchange(fresh_, {})) compare(sighting);
  pass_on_due(sink);
}

void LineAligner::pass_on_due(const PacketSink& sink) {
  for (Queue* queue : {&reports_, &pages_}) {
    for (; !queue->packets.empty(); queue->packets.pop_front()) {
      const Held& held = queue->packets.front();
      const Instant due = held.arrival + delay_of(held.line, held.arrival);
      if (due > queue->latest) break;
      sink({held.bytes, to_boot_time(due), held.line});
      queue->bytes -= sizeof(Held) + held.bytes.size();
    }
  }
}

}  // namespace kestrel::runtime
