#include "server/seats/carousel.h"

#include <algorithm>
#include <bit>
#include <map>
#include <set>

namespace kestrel::seats {

using cipher::Subtree;

namespace {

/// The fewest subtrees that hold all other numbers. Gives nothing if that takes more than `most`.
std::vector<Subtree> all_but(std::span<const Seat> seats, std::size_t most) {
  std::vector<Subtree> others;
  Seat next = 0;
  const auto add_below = [&](Seat end) {
    for (; next < end && others.size() <= most; next += others.back().size())
      others.push_back({next, std::min<unsigned>(std::countr_zero(next), std::bit_width(end - next) - 1)});
    next = end + 1;
  };
  std::ranges::for_each(seats, add_below);
  add_below(cipher::kLastSeat + 1);
  return others.size() <= most ? others : std::vector<Subtree>();
}

/// Those that do not get its common secret. Any number with no channel could lend that to a barred seat, so
/// those are left out too, unless that would slow every terminal's start.
std::vector<Subtree> left_out_of(const AirKey& key, const SeatState& state) {
  constexpr std::size_t kUsualMost = 1500;
  constexpr std::size_t kLeastSpare = 100;
  std::vector barred{Subtree()};
  std::vector<Seat> paying;
  for (const SeatRow& row : state.rows()) {
    if (row.barred_through >= key.week.number) {
      barred.push_back({row.grant.seat});
    } else if (!row.grant.package_on(state.today).empty()) {
      paying.push_back(row.grant.seat);
    }
  }
  if (barred.size() == 1 || paying.empty()) return barred;
  const std::vector<Subtree> unpaid = all_but(paying, std::max(kUsualMost, barred.size() + kLeastSpare));
  return unpaid.empty() ? barred : unpaid;
}

}  // namespace

Carousel Carousel::of_key(const SeatState& state, const AirKey& key) {
  Carousel carousel(state, {key});
  const auto is_barred = [&](const SeatRow& row) { return row.barred_through >= key.week.number; };
  for (const cipher::Difference& part : cipher::cover_without(left_out_of(key, state)))
    carousel.items_.push_back({part.hole.place(), static_cast<std::uint16_t>(part.height), Kind::kCover});
  carousel.add_seats(Kind::kBarredSeats, is_barred);
  carousel.add_packages(Kind::kChannelKeys, is_barred);
  return carousel;
}

Carousel Carousel::of_recent_grants(const SeatState& state) {
  const auto pays = [&](const SeatRow& row) { return !row.grant.package_on(state.today).empty(); };
  std::map<std::uint64_t, std::size_t, std::greater<>> counts;
  for (const SeatRow& row : state.rows()) counts[row.gained_at] += pays(row) ? 1 : 0;
  std::set<std::uint64_t> recent;
  for (std::size_t room = kMostRecentGrants; const auto& [revision, count] : counts) {
    const bool is_fresh =
        state.current && state.current->announced_at > 0 && revision > state.current->announced_at;
    if (count > (is_fresh ? kMostRecentGrants : room)) continue;
    room -= std::min(room, count);
    recent.insert(revision);
  }
  Carousel carousel(state, state.keys_before_grant());
  carousel.add_seats(Kind::kSeats,
                     [&](const SeatRow& row) { return pays(row) && recent.contains(row.gained_at); });
  Carousel packages(state);
  packages.add_packages(Kind::kWeeklySecrets, pays);
  const std::vector<Item>& weekly = packages.items_;
  for (std::size_t key = 0; key < carousel.keys_.size(); ++key) {
    for (const Item& item : weekly)
      carousel.items_.push_back({item.place + cipher::KeyFrame::kUnderWeek, item.detail, Kind::kChannelKeys,
                                 static_cast<std::uint8_t>(key)});
  }
  carousel.items_.insert(carousel.items_.end(), weekly.begin(), weekly.end());
  if (!state.renewal) return carousel;
  for (const Item& item : weekly) carousel.items_.push_back({item.place, item.detail, item.kind, 1});
  return carousel;
}

Carousel Carousel::of_all_seats(const SeatState& state) {
  Carousel carousel(state);
  carousel.lists_all_ = true;
  carousel.add_seats(Kind::kSeats,
                     [&](const SeatRow& row) { return !row.grant.package_on(state.today).empty(); });
  return carousel;
}

double Carousel::air_bytes() const {
  constexpr double kOfSecret = 24;
  constexpr double kOfEmptyWrap = 5;
  double bytes = 0;
  for (const Item& item : items_) {
    const bool has_two = item.kind == Kind::kWeeklySecrets || (item.kind == Kind::kSeats && state_.renewal);
    bytes +=
        item.kind == Kind::kBarredSeats && item.detail == 0 ? kOfEmptyWrap : kOfSecret * (has_two ? 2 : 1);
  }
  return bytes;
}

void Carousel::add_seats(Kind kind, const std::function<bool(const SeatRow&)>& is_chosen) {
  for (const SeatRow& row : state_.rows()) {
    if (!is_chosen(row)) continue;
    const std::uint16_t package = row.grant.package_on(state_.today).bits();
    Subtree subtree{row.grant.seat};
    const auto is_sibling = [&](const Item& item) {
      return item.kind == kind && item.detail == package &&
             item.place == Subtree{subtree.first ^ subtree.size(), subtree.height}.place();
    };
    for (; !items_.empty() && is_sibling(items_.back()); items_.pop_back())
      subtree = Subtree::above(subtree.first, subtree.height + 1);
    items_.push_back({subtree.place(), package, kind});
  }
}

void Carousel::add_packages(Kind kind, const std::function<bool(const SeatRow&)>& is_chosen) {
  std::vector<bool> added(std::size_t{1} << kMaxChannels);
  for (const SeatRow& row : state_.rows()) {
    const ChannelSet package = row.grant.package_on(state_.today);
    if (added[package.bits()] || !is_chosen(row)) continue;
    added[package.bits()] = true;
    for (const ChannelIndex channel : package) items_.push_back({channel, package.bits(), kind});
  }
}

std::pair<cipher::Wrap, Secret> Carousel::wrap_of(const Item& item) const {
  const auto wrap = [&](auto... secrets) {
    return cipher::Wrap{item.place, item.detail, sizeof...(secrets), {secrets...}};
  };
  const ChannelSet package = ChannelSet::from_bits(item.detail);
  const auto channel = static_cast<ChannelIndex>(item.place % cipher::KeyFrame::kUnderWeek);
  const Subtree subtree = Subtree::at(item.place);
  const std::optional<Renewal>& renewal = state_.renewal;
  switch (item.kind) {
    case Kind::kCover:
      return {wrap(keys_[item.key].common), key_of(state_.master, cipher::Difference{item.detail, subtree})};
    case Kind::kBarredSeats:
      return {package.empty() ? wrap() : wrap(keys_[item.key].of_package(package)),
              key_of(state_.master, subtree)};
    case Kind::kChannelKeys:
      return {wrap(keys_[item.key].of_channel(channel)),
              item.place == channel ? keys_[item.key].of_package(package) : state_.week.of_package(package)};
    case Kind::kSeats:
      return {renewal ? wrap(state_.week.of_package(package), renewal->week.of_package(package))
                      : wrap(state_.week.of_package(package)),
              key_of(state_.master, subtree)};
    case Kind::kWeeklySecrets:
      break;
  }
  const auto [week, next] = weeks_of(item);
  return {wrap(week.channels[channel], next.channels[channel]), week.of_package(package)};
}

std::pair<const Week&, const Week&> Carousel::weeks_of(const Item& item) const {
  if (state_.renewal && item.kind == Kind::kSeats) return {state_.week, state_.renewal->week};
  if (state_.renewal && item.key == 1) return {state_.renewal->week, state_.renewal->next_week};
  return {state_.week, state_.next_week};
}

cipher::KeyFrame Carousel::heading_of(const Item& item) const {
  if (item.kind >= Kind::kSeats) {
    const auto [week, next] = weeks_of(item);
    return {item.kind, state_.revision, week.name(), next.name()};
  }
  const AirKey& key = keys_[item.key];
  if (item.kind == Kind::kCover) return {item.kind, state_.revision, key.name(), key.week.name()};
  return {item.kind, state_.revision, key.name() + key.step, state_.week.name()};
}

cipher::KeyFrame Carousel::frame_at(std::size_t first, std::size_t room) const {
  const Item head = first < items_.size() ? items_[first] : Item();
  cipher::KeyFrame frame = heading_of(head);
  std::vector<Secret> keys;
  std::size_t end = first;
  for (std::size_t bytes = cipher::KeyFrame::kMostHeadingBytes;
       end < items_.size() && items_[end].kind == head.kind && items_[end].key == head.key; ++end) {
    const auto [wrap, key] = wrap_of(items_[end]);
    bytes += cipher::Wrap::kMostBytesBesideSecrets + wrap.count * sizeof(Secret);
    if (bytes > room) break;
    frame.wraps.push_back(wrap);
    keys.push_back(key);
  }
  if (lists_all_) {
    frame.listed_from = first == 0 ? 0 : Subtree::at(items_[first].place).first;
    frame.listed_below = end == items_.size() ? cipher::kLastSeat + 1 : Subtree::at(items_[end].place).first;
  }
  frame.salt = cipher::derive(state_.master, "salt", 0, write_key_frame(frame));
  for (std::size_t at = 0; at < keys.size(); ++at) frame.apply(keys[at], at);
  return frame;
}

}  // namespace kestrel::seats
