#include "server/seats/key_tally.h"

#include <algorithm>

namespace kestrel::seats {

void KeyTally::follow(const SeatState& state) {
  coming_.clear();
  for (const ComingKey& each : state.coming) coming_.push_back(each.key.name());
  week_ = cipher::name_of(state.week.secret);
  renewal_ = state.renewal ? std::optional(state.renewal->week.name()) : std::nullopt;
  stranding_ = state.stranding ? std::optional(state.stranding->revision) : std::nullopt;
  for (auto& [number, carrier] : carriers_) {
    std::erase_if(carrier.coming,
                  [&](const auto& each) { return std::ranges::count(coming_, each.first) == 0; });
    std::erase_if(carrier.listed,
                  [&](const auto& each) { return each.first != renewal_ && each.first != stranding_; });
  }
}

void KeyTally::take(std::uint8_t carrier, ByteView payload, Instant arrival,
                    const std::function<bool()>& is_true) {
  HeardCarrier& heard = carriers_[carrier];
  heard.last_seal = last_seal_ = arrival;
  const std::optional<cipher::KeyFrame> frame = cipher::read_key_frame(payload);
  if (!frame) return;
  const auto listed = boost::icl::interval<Seat>::right_open(frame->listed_from, frame->listed_below);
  const auto list_under = [&](cipher::Name name) {
    if (!contains(heard.listed[name], listed) && is_true()) heard.listed[name] += listed;
  };
  if (frame->week == renewal_) list_under(frame->week);
  if (stranding_ && frame->revision >= *stranding_ && frame->name - week_ <= cipher::kMostWeekSteps)
    list_under(*stranding_);
  if (std::ranges::count(coming_, frame->name) == 0 || !is_true()) return;
  Wraps& wraps = heard.coming[frame->name];
  for (const cipher::Wrap& wrap : frame->wraps) {
    if (frame->kind == cipher::KeyFrame::Kind::kChannelKeys && wrap.place >= cipher::KeyFrame::kUnderWeek)
      return;
    const std::uint64_t id =
        (static_cast<std::uint64_t>(frame->kind) << 48U) | (std::uint64_t{wrap.detail} << 32U) | wrap.place;
    if (++wraps.hearings[id] == 2) ++wraps.heard_twice;
  }
}

std::map<cipher::Name, std::uint64_t> KeyTally::heard() const {
  std::map<cipher::Name, std::uint64_t> least;
  const auto note = [&](cipher::Name name, std::uint64_t count) {
    std::uint64_t& lowest = least.try_emplace(name, count).first->second;
    lowest = std::min(lowest, count);
  };
  for (const auto& [number, carrier] : carriers_) {
    if (last_seal_ - carrier.last_seal > kLongestWithoutSeal) continue;
    for (const cipher::Name name : coming_)
      note(name, carrier.coming.contains(name) ? carrier.coming.at(name).heard_twice : 0);
    for (const std::optional<cipher::Name>& name : {renewal_, stranding_}) {
      if (name)
        note(*name,
             carrier.listed.contains(*name) && carrier.listed.at(*name).size() > cipher::kLastSeat ? 1 : 0);
    }
  }
  return least;
}

}  // namespace kestrel::seats
