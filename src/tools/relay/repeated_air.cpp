#include "tools/relay/repeated_air.h"

#include <algorithm>
#include <utility>

namespace kestrel::relay {
namespace {

std::vector<wire::NameRange> joined(std::vector<wire::NameRange> ranges) {
  std::ranges::sort(ranges);
  std::vector<wire::NameRange> apart;
  for (const wire::NameRange& range : ranges) {
    if (apart.empty() || apart.back().end < range.first) apart.push_back(range);
    apart.back().end = std::max(apart.back().end, range.end);
  }
  return apart;
}

}  // namespace

void RepeatedAir::forget() {
  fresh_.clear();
  named_.clear();
}

Bytes RepeatedAir::write(wire::RelayAnswer answer, Instant now) {
  named_.emplace_front(now, joined(std::exchange(fresh_, {})));
  while (now - named_.back().first > kMemory) named_.pop_back();
  answer.start = start_;
  answer.serial = ++serial_;
  while (true) {
    Ranges all;
    for (const auto& [time, ranges] : named_) all.insert(all.end(), ranges.begin(), ranges.end());
    answer.repeated = joined(std::move(all));
    Bytes datagram = wire::write_relay_answer(answer);
    if (datagram.size() <= wire::kMostRelayAnswerBytes) return datagram;
    Ranges& latest = named_.front().second;
    named_.size() > 1 ? named_.resize(named_.size() * 3 / 4) : latest.resize(latest.size() * 3 / 4);
  }
}

}  // namespace kestrel::relay
