#include "server/seats/key_tally.h"

#include <algorithm>

namespace kestrel::seats {

void KeyTally::follow(const SeatState& state) {
  coming_.clear();
  for (const ComingKey& each : state.coming) coming_.push_back(each.key.name());
  std::optional<cipher::Name> week;
  if (state.week.number == 1) week = cipher::name_of(state.week.secret);
  if (state.renewal) week = state.renewal->week.name();
  const bool is_other_week = std::exchange(new_week_, week) != week;
  for (auto& [number, carrier] : carriers_) {
    std::erase_if(carrier.coming,
                  [&](const auto& each) { return std::ranges::count(coming_, each.first) == 0; });
    if (is_other_week) carrier.listed.clear();
  }
}

void KeyTally::take(std::uint8_t carrier, ByteView payload, Instant arrival,
                    const std::function<bool()>& is_true) {
  HeardCarrier& heard = carriers_[carrier];
  heard.last_seal = last_seal_ = arrival;
  const std::optional<cipher::KeyFrame> frame = cipher::read_key_frame(payload);
  if (!frame) return;
  const auto listed = boost::icl::interval<Seat>::right_open(frame->listed_from, frame->listed_below);
  const bool has_new_week =
      new_week_ && (frame->week == new_week_ || frame->name - *new_week_ <= cipher::kMostWeekSteps);
  if (has_new_week && !contains(heard.listed, listed) && is_true()) heard.listed += listed;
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
    if (new_week_) note(*new_week_, carrier.listed.size() > cipher::kLastSeat ? 1 : 0);
  }
  return least;
}

}  // namespace kestrel::seats
