#include "server/seats/seat_state.h"

#include <algorithm>
#include <utility>

#include "format/cipher/keyring.h"
#include "server/seats/carousel.h"

namespace kestrel::seats {
namespace {

/// A longer time between two heard versions is an outage.
constexpr Duration kLongestHeardGap = std::chrono::milliseconds(500);
constexpr Duration kLongestWrongClock = std::chrono::days(1);
/// However many seats are barred, a key's carousel turns about this often before the key is used.
constexpr double kLeastTurns = 3;
/// As release 0.5.0 reckoned.
constexpr double kAirBytesOfBarredSeat = 50;

/// Applies one entry.
class SeatStep {
 public:
  SeatStep(SeatState& state, const Commit& commit, KeyOrders orders = {})
      : state_(state), commit_(commit), orders_(orders) {}

  void take(const SeatChange& change) {
    if (change.number != state_.changes + 1 || (!state_.exists() && !change.master)) return;
    state_.seed = cipher::derive(state_.seed, "change", 0, change.seed);
    if (!state_.exists()) {
      state_.master = change.master.value();
      state_.week = {1, draw()};
      state_.next_week = {2, draw()};
    }
    state_.changes = change.number;
    state_.last_change = cipher::name_of(change.seed);
    state_.key_rate = change.key_rate;
    if (keeps_sure_time()) state_.sure_time = state_.untried_time = commit_.reading();
    if (!orders_.doubts_time) back_to_ = change.back_to;
    const bool goes_back = back_to_ && day() < state_.today;
    if (revise_rows(change.grants) && goes_back) state_.stranding = {state_.revision};
    if (change.encrypts && !state_.is_encrypting()) state_.owes_key = true;
  }

  void pass_time(Version heard) {
    if (day() != state_.today && revise_rows({}) && !orders_.is_outdated)
      state_.stranding = {state_.revision};
    if (heard != state_.heard) {
      const Duration span = std::clamp(commit_.reading() - state_.heard_at, Duration(), kLongestHeardGap);
      state_.heard = heard;
      state_.heard_at = commit_.reading();
      pass_air(span);
    }
    if (!orders_.holds_key && !state_.coming.empty() && state_.coming.front().is_due()) use_first_coming();
    if (!orders_.is_outdated && !state_.renewal && state_.barred_through >= state_.week.number &&
        state_.is_encrypting())
      renew();
    if (orders_.holds_key) put_off_unheard_renewal();
    const Week& week = week_of_next_key();
    const Week& last = state_.coming.empty() ? state_.week : state_.coming.back().key.week;
    if (state_.current && week.number != last.number && (state_.coming.empty() || !orders_.is_outdated))
      state_.owes_key = true;
    if (state_.owes_key && state_.coming.size() < kMostComingKeys &&
        (state_.coming.empty() || state_.coming.back().aired >= kLeastKeyGap))
      announce(week);
  }

  void use_first_coming() {
    const AirKey key = state_.coming.front().key;
    state_.coming.erase(state_.coming.begin());
    state_.previous = std::exchange(state_.current, key);
    ++state_.keys_used;
    ++state_.revision;
    if (key.week.number == state_.week.number) return;
    state_.week = key.week;
    state_.week_age = {};
    if (state_.renewal && state_.renewal->week == key.week) {
      state_.next_week = state_.renewal->next_week;
      state_.renewal.reset();
    } else {
      state_.next_week = {key.week.number + 1, draw()};
    }
  }

 private:
  [[nodiscard]] Day day() const {
    if (orders_.day_follows_clock) return day_by_sure_time();
    return std::max(day_of(commit_.reading()), std::min(state_.today, back_to_.value_or(state_.today)));
  }

  [[nodiscard]] bool keeps_sure_time() const { return orders_.day_follows_clock && !orders_.is_outdated; }

  [[nodiscard]] Day day_by_sure_time() const {
    const Day by_clock = day_of(std::max(commit_.reading(), state_.sure_time));
    // Only a clock that may be right shows that an earlier one was fast.
    const bool may_be_slow = orders_.doubts_time || commit_.reading() + kLongestWrongClock < state_.sure_time;
    return may_be_slow ? std::max(by_clock, state_.today) : by_clock;
  }

  void pass_sure_time(Duration span) {
    state_.sure_time += span;
    state_.untried_time += span;
    state_.untried_age += span;
    if (state_.untried_age < kLongestWrongClock) return;
    state_.sure_time = std::max(state_.sure_time, std::min(state_.untried_time, commit_.reading()));
    state_.untried_time = commit_.reading();
    state_.untried_age = {};
  }

  void pass_air(Duration span) {
    if (keeps_sure_time()) pass_sure_time(span);
    if (state_.stranding) state_.stranding->aired += span;
    if (state_.stranding && state_.stranding->aired > kWeek) state_.stranding.reset();
    state_.week_age += span;
    for (ComingKey& key : state_.coming) {
      key.aired += span;
      key.air_owed -= std::min(key.air_owed, span / std::ssize(state_.coming));
    }
    if (std::optional<Renewal>& renewal = state_.renewal)
      renewal->air_owed -= std::min(renewal->air_owed, span * (state_.coming.empty() ? kRenewalHaste : 1));
  }

  /// With another seat's common secret, a barred one could read for as long as its weekly secrets are good.
  void renew() {
    // The next week may already be coming, and will then draw one more.
    const std::uint32_t number = state_.next_week.number + 2;
    Renewal& renewal = state_.renewal.emplace(Renewal{{number, draw()}, {number + 1, draw()}});
    const double bytes =
        Carousel::of_all_seats(state_).air_bytes() + Carousel::of_recent_grants(state_).air_bytes();
    renewal.air_owed = from_seconds(kLeastTurns * bytes / (state_.key_rate * kSeatsShare));
    ++state_.revision;
  }

  /// A cut-off does not wait for it, but gets a key of the present week first.
  void put_off_unheard_renewal() {
    if (!state_.renewal || state_.coming.empty() || state_.is_settled()) return;
    const ComingKey& next = state_.coming.front();
    if (next.key.week != state_.renewal->week || !next.is_due() || next.aired < kKeyNotice + kLeastKeyGap)
      return;
    state_.coming.clear();
    state_.renewal->air_owed = 2 * kKeyNotice;
    state_.owes_key = true;
  }

  [[nodiscard]] const Week& week_of_next_key() const {
    if (state_.renewal && state_.renewal->air_owed <= kKeyNotice) return state_.renewal->week;
    return state_.week_age >= kWeek ? state_.next_week : state_.week;
  }

  /// Two histories that fork from one state draw different secrets, by their stamps. The lineage must not
  /// count, since a server that restarts applies old entries under a new one.
  Secret draw() {
    Bytes entry;
    Writer(entry).fixed(commit_.version);
    Writer(entry).fixed(commit_.time.time_since_epoch().count());
    state_.seed = cipher::derive(state_.seed, "seed", 0, entry);
    return cipher::derive(state_.seed, "draw");
  }

  void revise(SeatRow& row, const Grant& grant) {
    const ChannelSet before = row.grant.package_on(state_.today);
    const ChannelSet after = grant.package_on(day());
    row.grant = grant;
    if (!before.covers(after)) row.gained_at = state_.revision;
    if (after.covers(before)) return;
    row.barred_through = (state_.renewal ? state_.renewal->next_week : state_.next_week).number;
    state_.barred_through = row.barred_through;
    if (!orders_.is_outdated) make_way_for_cut_off();
    state_.owes_key = state_.is_encrypting();
  }

  /// A key that only follows a grant must not hold the next one up.
  void make_way_for_cut_off() {
    if (state_.is_settled())
      std::erase_if(state_.coming,
                    [&](const ComingKey& each) { return each.key.week.number == state_.week.number; });
    state_.lost_at = state_.revision;
  }

  /// Whoever has just gained a channel must not read what has aired. The next key needs no help to open.
  void step_on() {
    if (!state_.current || orders_.is_outdated) return;
    state_.owes_key = true;
    // Commands wait for that. Only a date that goes back does not, and it gives seats what they had.
    if (!state_.can_grant()) return;
    ++state_.current->step;
    state_.week.go_on(1);
  }

  /// Takes the table to this entry's day too. Says whether any seat gains a channel.
  bool revise_rows(std::span<const Grant> grants) {
    ++state_.revision;
    std::span<const SeatRow> old = state_.rows();
    std::vector<SeatRow> rows;
    rows.reserve(old.size() + grants.size());
    while (!old.empty() || !grants.empty()) {
      const Seat seat = std::min(old.empty() ? UINT32_MAX : old.front().grant.seat,
                                 grants.empty() ? UINT32_MAX : grants.front().seat);
      const bool is_known = !old.empty() && old.front().grant.seat == seat;
      const bool is_granted = !grants.empty() && grants.front().seat == seat;
      SeatRow& row = rows.emplace_back(is_known ? old.front() : SeatRow());
      revise(row, is_granted ? grants.front() : old.front().grant);
      old = old.subspan(is_known ? 1 : 0);
      grants = grants.subspan(is_granted ? 1 : 0);
    }
    const bool gains = std::ranges::count(rows, state_.revision, &SeatRow::gained_at) > 0;
    if (gains) step_on();
    state_.table = std::make_shared<const std::vector<SeatRow>>(std::move(rows));
    state_.today = day();
    return gains;
  }

  [[nodiscard]] bool is_tag_taken(const AirKey& key) const {
    // A seat may try as many steps again from the last.
    const unsigned reach = orders_.is_outdated ? 0 : 2 * cipher::kMostKeySteps;
    return std::ranges::any_of(state_.channel_keys(), [&, name = key.name()](const auto& other) {
      return cipher::tag_of(other.name - name + reach) <= 2 * reach;
    });
  }

  [[nodiscard]] double air_bytes_of(const AirKey& key) const {
    if (!orders_.is_outdated) return Carousel::of_key(state_, key).air_bytes();
    const auto is_barred = [&](const SeatRow& row) { return row.barred_through >= key.week.number; };
    return static_cast<double>(std::ranges::count_if(state_.rows(), is_barred)) * kAirBytesOfBarredSeat;
  }

  void announce(const Week& week) {
    AirKey key{week, draw()};
    while (is_tag_taken(key)) key.common = draw();
    if (!orders_.is_outdated) key.announced_at = state_.revision + 1;
    const double turn = air_bytes_of(key) / (state_.key_rate * kComingShare);
    state_.coming.push_back({.key = key, .air_owed = from_seconds(kLeastTurns * turn)});
    state_.owes_key = false;
    ++state_.revision;
  }

  SeatState& state_;
  const Commit& commit_;
  KeyOrders orders_;
  std::optional<Day> back_to_;
};

}  // namespace

void SeatState::apply(const Commit& commit, ByteView change, Version furthest_heard, KeyOrders orders) {
  SeatStep step(*this, commit, orders);
  if (!change.empty()) step.take(decode_seat_change(change));
  if (exists()) step.pass_time(furthest_heard);
}

SeatState first_seat_state(SeatChange change, FeedTime now, const SeatState& earlier) {
  SeatState state{.today = earlier.today};
  const Commit commit{.time = now};
  SeatStep step(state, commit);
  change.number = 1;
  step.take(change);
  step.pass_time(0);
  if (change.encrypts) step.use_first_coming();
  if (!change.grants.empty()) state.stranding = {1};
  return state;
}

ChannelSet SeatState::package_of(Seat seat) const {
  const std::span<const SeatRow> all = rows();
  const auto row =
      std::ranges::lower_bound(all, seat, {}, [](const SeatRow& each) { return each.grant.seat; });
  return row != all.end() && row->grant.seat == seat ? row->grant.package_on(today) : ChannelSet();
}

std::vector<cipher::ChannelKey> SeatState::channel_keys() const {
  std::vector<cipher::ChannelKey> keys;
  const auto add = [&](const AirKey& key) {
    const cipher::Name name = key.name();
    for (const ChannelIndex channel : ChannelSet::every())
      keys.push_back({name, channel, key.first_of_channel(channel)});
  };
  if (previous) add(*previous);
  for (const ComingKey& each : coming) add(each.key);
  if (current) add(*current);
  return keys;
}

std::vector<AirKey> SeatState::keys_before_grant() const {
  std::vector<AirKey> keys;
  if (current) keys.push_back(*current);
  for (const ComingKey& each : coming) keys.push_back(each.key);
  std::erase_if(
      keys, [&](const AirKey& key) { return key.week.number != week.number || key.week.step == week.step; });
  return keys;
}

Bytes SeatState::issue(Seat seat, LineageRank lineage) const {
  cipher::LearntSecrets first{.package = package_of(seat), .package_order = {lineage, revision}};
  std::vector weeks{week, next_week};
  if (renewal) weeks.insert(weeks.end(), {renewal->week, renewal->next_week});
  for (const ChannelIndex channel : first.package) {
    for (const Week& each : weeks) {
      cipher::LearntSecrets::Known& known = first.weeks[each.name()];
      known.order = first.package_order;
      known.slots[channel] = each.channels[channel];
    }
    for (const AirKey& key : keys_before_grant()) {
      first.keys.try_emplace(key.name() + key.step, cipher::LearntSecrets::Known{first.package_order})
          .first->second.slots[channel] = key.of_channel(channel);
    }
  }
  return cipher::write_seat({master, seat}, first);
}

}  // namespace kestrel::seats
