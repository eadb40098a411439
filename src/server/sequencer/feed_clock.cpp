#include "server/sequencer/feed_clock.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

namespace kestrel::sequencer {
namespace {

using std::chrono::abs;

/// How fast a standby's estimate may fall: the slew, plus two oscillators that are each 100 ppm off.
constexpr std::int64_t kMostDrift = FeedClock::kMostSlew + 200;
/// Before this program was written. A flat battery sets a clock back to its maker's date, or to 1970.
constexpr FeedTime kEarliestRightTime{
    std::chrono::sys_days(std::chrono::year(2025) / 1 / 1).time_since_epoch()};

Duration parts_per_million(Duration span, std::int64_t parts) {
  return std::max(span, Duration::zero()) / 1000 * parts / 1000;
}

FeedTime reading_at(Instant now, Duration offset) { return FeedTime(now.time_since_epoch() + offset); }
Duration offset_of(FeedTime reading, Instant now) { return reading - reading_at(now, {}); }

bool stands(const ClockRecord& record, const ServerClock& clock, ClockStanding standing) {
  const auto found = record.standings.find(clock.server);
  return found != record.standings.end() && found->second == standing;
}

bool has_agreed(ClockStanding standing) {
  return standing == ClockStanding::kAgreed || standing == ClockStanding::kLevel;
}

/// Notes that the feed clock has been set to `reading`, with which no clock has agreed yet.
void begin_afresh(ClockRecord& record, FeedTime reading, Duration doubted_for) {
  record.since = reading;
  record.doubted_until = reading + std::max(doubted_for, Duration::zero());
  std::erase_if(record.standings, [](const auto& each) { return has_agreed(each.second); });
}

}  // namespace

/// The wall clocks that have a say, earliest first. A majority that is synchronised outranks the rest.
class FeedClock::Panel {
 public:
  Panel(std::span<const ServerClock> clocks, std::size_t servers)
      : clocks_(clocks.begin(), clocks.end()), majority_(servers / 2 + 1) {
    if (std::cmp_greater_equal(std::ranges::count_if(clocks_, &ServerClock::synchronised), majority_))
      std::erase_if(clocks_, std::not_fn(&ServerClock::synchronised));
    std::ranges::sort(clocks_, {}, &ServerClock::offset);
  }

  /// How far the feed clock must move to have no majority on either side of it.
  [[nodiscard]] Duration pull(Duration offset) const {
    if (clocks_.size() < majority_) return {};
    return std::clamp(offset, clocks_[clocks_.size() - majority_].offset, clocks_[majority_ - 1].offset) -
           offset;
  }

  /// Those that may be right. There is at least one.
  [[nodiscard]] std::vector<ServerClock> witnesses(const ClockRecord& record) const {
    const auto excused = [&](const ServerClock& clock) {
      return stands(record, clock, ClockStanding::kExcused);
    };
    // Clocks that nothing vouches for cannot overrule a synchronised one.
    const bool vouched_for = std::ranges::any_of(
        clocks_, [&](const ServerClock& clock) { return clock.synchronised && !excused(clock); });
    std::vector<ServerClock> found = clocks_;
    std::erase_if(found, [&](const ServerClock& clock) {
      return excused(clock) && (vouched_for || !clock.synchronised);
    });
    return found.empty() ? clocks_ : found;
  }

  /// At a start, excuses the clocks that have gone back from a stamp which they had reached, unless too few
  /// have not. `offset` is that stamp's.
  void excuse_those_before(ClockRecord& record, Duration offset) const {
    const auto is_before = [&](const ServerClock& clock) { return clock.offset < offset - 2 * kAgreement; };
    if (clocks_.size() < majority_ + std::ranges::count_if(clocks_, is_before)) return;
    for (const ServerClock& clock : clocks_) {
      if (is_before(clock) && stands(record, clock, ClockStanding::kLevel))
        record.standings[clock.server] = ClockStanding::kExcused;
    }
  }

  /// Back to the earliest witness. Forward only with every witness and a majority, and past no clock.
  [[nodiscard]] Duration wanted_step(const ClockRecord& record, Duration offset) const {
    if (clocks_.size() < majority_) return {};
    const Duration earliest = witnesses(record).front().offset - offset;
    if (earliest <= kAgreement) return earliest < -kAgreement ? earliest : Duration::zero();
    if (pull(offset) <= kAgreement) return {};
    return std::ranges::upper_bound(clocks_, offset, {}, &ServerClock::offset)->offset - offset;
  }

  void update_standings(ClockRecord& record, Duration offset, FeedTime last_stamp, Instant now) const {
    const bool stalled = reading_at(now, offset) + kAgreement < last_stamp;
    const auto agrees = [&](const ServerClock& clock) { return abs(clock.offset - offset) <= kAgreement; };
    const bool upheld = abs(pull(offset)) <= kAgreement && std::ranges::any_of(clocks_, agrees);
    for (const ServerClock& clock : clocks_) {
      // A clock that is new to the feed may be the only right one, however late it comes.
      const bool is_reset = reading_at(now, clock.offset) < kEarliestRightTime;
      const ClockStanding newcomer = is_reset ? ClockStanding::kAgreed : ClockStanding::kDisputes;
      ClockStanding& standing = record.standings.try_emplace(clock.server, newcomer).first->second;
      if (agrees(clock)) {
        standing = stalled ? ClockStanding::kAgreed : ClockStanding::kLevel;
      } else if (has_agreed(standing) && upheld) {
        standing = ClockStanding::kExcused;
      }
    }
  }

  [[nodiscard]] std::string doubt(const ClockRecord& record, Duration offset, Instant now) const {
    for (const ServerClock& clock : abs(pull(offset)) > kMostClockSkew ? clocks_ : witnesses(record)) {
      const Duration skew = clock.offset - offset;
      if (abs(skew) <= kMostClockSkew) continue;
      return fmt::format("the time is in doubt, as the clock of {} is {:.0f} s {} the feed's", clock.server,
                         seconds(abs(skew)), skew > Duration::zero() ? "ahead of" : "behind");
    }
    if (reading_at(now, offset) >= record.doubted_until) return "";
    return "the time is in doubt, as the servers' clocks have just gone back";
  }

 private:
  std::vector<ServerClock> clocks_;
  std::size_t majority_;
};

void FeedClock::Review::stamp(Commit& commit, FeedTime last_stamp, Instant now) const {
  const FeedTime reading = reading_at(now, offset);
  commit.time = std::max(reading, last_stamp + Duration(1));
  commit.lead = commit.time - reading;
  commit.set_back = record.set_back;
}

void FeedClock::note_wall_clock(FeedTime wall, Instant now) { wall_offset_ = offset_of(wall, now); }

void FeedClock::observe(const Commit& commit, Instant arrival) {
  trial_.reset();
  if (offset_) *offset_ -= parts_per_million(arrival - adjusted_, kMostDrift);
  // Local time gains whatever a slow wall clock is slewed by, and the reading must not keep that.
  if (offset_ && wall_offset_ && commit.set_back >= set_back_) offset_ = std::min(*offset_, *wall_offset_);
  keep_up_with(commit.reading(), commit.set_back, arrival);
}

void FeedClock::keep_up_with(FeedTime reading, SetBack set_back, Instant now) {
  if (set_back < set_back_) return;
  if (set_back == set_back_) reading = std::max(reading, read(now).value_or(reading));
  set({offset_of(reading, now), set_back, now});
}

std::optional<FeedTime> FeedClock::read(Instant now) const {
  if (!offset_) return std::nullopt;
  return reading_at(now, *offset_);
}

bool FeedClock::continues(const ClockRecord& committed) const {
  return offset_ && set_back_ == committed.set_back;
}

bool FeedClock::may_lead(std::size_t clocks, const ClockRecord& committed, Instant now) {
  if (continues(committed) || clocks == servers_) return true;
  if (clocks <= servers_ / 2) return false;
  if (!majority_since_) majority_since_ = now;
  return now - *majority_since_ >= kStartWait;
}

FeedClock::Review FeedClock::review(std::span<const ServerClock> clocks, const ClockRecord& committed,
                                    FeedTime last_stamp, Instant now) {
  const Panel panel(clocks, servers_);
  Review review = continues(committed) ? steer(panel, committed, offset_.value(), now)
                                       : start(panel, committed, last_stamp, now);
  panel.update_standings(review.record, review.offset, last_stamp, now);
  review.doubt = panel.doubt(review.record, review.offset, now);
  reviewed_ = {review.offset, review.record.set_back, now};
  return review;
}

void FeedClock::confirm() { set(reviewed_); }

FeedClock::Review FeedClock::start(const Panel& panel, const ClockRecord& committed, FeedTime last_stamp,
                                   Instant now) const {
  const bool begins_lineage = last_stamp == FeedTime();
  Review review{.record = begins_lineage ? ClockRecord{.set_back = committed.set_back} : committed};
  panel.excuse_those_before(review.record, offset_of(last_stamp, now));
  review.offset = panel.witnesses(review.record).front().offset;
  const FeedTime reading = reading_at(now, review.offset);
  const Duration back = last_stamp - reading;
  // The clock that ran before may have been ahead by any amount, so this always counts as a step back.
  if (!begins_lineage) review.record.set_back += std::max(std::chrono::ceil<SetBack>(back), SetBack(1));
  begin_afresh(review.record, reading, back > kMostClockSkew ? kLeastTrial : Duration::zero());
  return review;
}

FeedClock::Review FeedClock::steer(const Panel& panel, const ClockRecord& committed, Duration offset,
                                   Instant now) {
  Review review{.record = committed};
  const FeedTime reading = reading_at(now, offset);
  const Duration undisputed = reading - committed.since - (trial_ ? trial_->lasted : Duration::zero());
  const Duration trial = std::clamp(undisputed, kLeastTrial, kMostTrial);
  const Duration step = step_due(panel.wanted_step(committed, offset), trial, now);
  review.offset = offset + step;
  if (step > Duration::zero()) {
    begin_afresh(review.record, reading + step, {});
  } else if (step < Duration::zero()) {
    // Terminals must hear of it at once, but publishers wait until the earlier time has stood its trial.
    review.record.set_back += std::chrono::ceil<SetBack>(-step);
    begin_afresh(review.record, reading + step,
                 -step > kMostClockSkew ? trial : committed.doubted_until - reading);
  } else if (const Duration pull = panel.pull(offset); abs(pull) <= kAgreement) {
    // A long pause earns no more slew than a short one.
    const Duration most = parts_per_million(std::min<Duration>(now - adjusted_, kAgreement), kMostSlew);
    review.offset += std::clamp(pull, -most, most);
  }
  return review;
}

Duration FeedClock::step_due(Duration wanted, Duration trial, Instant now) {
  const bool forward = wanted > Duration::zero();
  if (wanted == Duration::zero()) {
    trial_.reset();
    return {};
  }
  // Nothing is known of the clocks during a pause.
  if (trial_) trial_->lasted += std::min(now - adjusted_, kBackWait / 2);
  if (!trial_ || forward != (trial_->step > Duration::zero())) trial_ = {.step = wanted};
  if (abs(wanted) < abs(trial_->step)) trial_->step = wanted;
  if (trial_->lasted < (forward ? trial : kBackWait)) return {};
  return std::exchange(trial_, std::nullopt)->step;
}

void FeedClock::set(const Setting& setting) {
  offset_ = setting.offset;
  set_back_ = setting.set_back;
  adjusted_ = std::max(adjusted_, setting.at);
}

}  // namespace kestrel::sequencer
