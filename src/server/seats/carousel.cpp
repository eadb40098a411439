#include "server/seats/carousel.h"

#include <algorithm>
#include <map>
#include <set>

namespace kestrel::seats {

using cipher::Subtree;

Carousel Carousel::of_key(const SeatState& state, const AirKey& key) {
  Carousel carousel(state, key);
  const auto is_barred = [&](const SeatRow& row) { return row.barred_through >= key.week.number; };
  std::vector<Seat> barred{0};
  for (const SeatRow& row : state.rows()) {
    if (is_barred(row)) barred.push_back(row.grant.seat);
  }
  for (const cipher::Difference& part : cipher::cover_without(barred))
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
    if (count > room) continue;
    room -= count;
    recent.insert(revision);
  }
  Carousel carousel(state);
  carousel.add_seats(Kind::kSeats,
                     [&](const SeatRow& row) { return pays(row) && recent.contains(row.gained_at); });
  carousel.add_packages(Kind::kWeeklySecrets, pays);
  return carousel;
}

Carousel Carousel::of_all_seats(const SeatState& state) {
  Carousel carousel(state);
  carousel.lists_all_ = true;
  carousel.add_seats(Kind::kSeats,
                     [&](const SeatRow& row) { return !row.grant.package_on(state.today).empty(); });
  return carousel;
}

std::size_t Carousel::secrets() const {
  return size() + std::ranges::count(items_, Kind::kWeeklySecrets, &Item::kind);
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
  const auto channel = static_cast<ChannelIndex>(item.place);
  const Subtree subtree = Subtree::at(item.place);
  switch (item.kind) {
    case Kind::kCover:
      return {wrap(key_.common), key_of(state_.master, cipher::Difference{item.detail, subtree})};
    case Kind::kBarredSeats:
      return {package.empty() ? wrap() : wrap(key_.of_package(package)), key_of(state_.master, subtree)};
    case Kind::kChannelKeys:
      return {wrap(key_.of_channel(channel)), key_.of_package(package)};
    case Kind::kSeats:
      return {wrap(state_.week.of_package(package)), key_of(state_.master, subtree)};
    case Kind::kWeeklySecrets:
      break;
  }
  return {wrap(state_.week.of_channel(channel), state_.next_week.of_channel(channel)),
          state_.week.of_package(package)};
}

cipher::KeyFrame Carousel::frame_at(std::size_t first, std::size_t room) const {
  const Kind kind = first < items_.size() ? items_[first].kind : Kind::kSeats;
  const bool is_weekly = kind >= Kind::kSeats;
  cipher::KeyFrame frame{kind, state_.revision, is_weekly ? state_.week.name() : key_.name(),
                         (is_weekly ? state_.next_week : key_.week).name()};
  std::vector<Secret> keys;
  std::size_t end = first;
  for (std::size_t bytes = cipher::KeyFrame::kMostHeadingBytes;
       end < items_.size() && items_[end].kind == kind; ++end) {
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
