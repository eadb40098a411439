#include "lab/simulate/site.h"

namespace kestrel::lab::simulate {
namespace {

constexpr Duration kRecentAir = 4s;

TerminalClocks draw_clocks(Dice& dice) {
  return {.drift = dice.pick({0.0, 1e-4, -1e-4}), .wall_error = dice.up_to(3s) - 1500ms};
}

core::CoreSettings keeping(bool keeps, const Traffic& traffic, core::CoreSettings settings) {
  if (keeps) settings.keep = {traffic.key(0).substr(0, 1)};
  return settings;
}

}  // namespace

Site::Site(Dice dice, Dice flow_dice, bool keeps, const Truth& truth, const Traffic& traffic,
           std::size_t cache_bytes, const Dish& dish, Tally& tally)
    : dice_(dice),
      flow_dice_(flow_dice),
      tally_(tally),
      desk_{
          dice_.fork(),
          truth,
          keeping(keeps, traffic, dish.tuned(desk_settings(cache_bytes, dice_.pick<Duration>({0ms, 270ms})))),
          draw_clocks(dice_),
          {}},
      trader_(dice_.fork(), desk_, traffic, tally),
      carriers_(dish.carriers.size()),
      between_mishaps_(dice_.span(3s, 60s)),
      socket_packets_(dice_.count(100, 10'000)) {
  const Duration delay = desk_.settings().link_delay;
  for (const auto& [channels, skew] : dish.carriers)
    lines_.push_back({dice_.fork(), delay + skew, Weather::draw(dice_), channels});
  if (dice_.chance(0.2)) lines_.push_back({dice_.fork(), delay + dice_.up_to(400ms), Weather::draw(dice_)});
}

void Site::step(const std::vector<Bytes>& air, Time now) {
  for (AirLine& line : lines_) line.carry(air, now, in_flight_);
  keep_for_replay(air, now);
  while (!in_flight_.empty() && in_flight_.begin()->first <= now) {
    auto arrived = in_flight_.extract(in_flight_.begin());
    if (!restart_with_ && socket_.size() < socket_packets_)
      socket_.emplace_back(arrived.key(), std::move(arrived.mapped()));
  }
  if (now < paused_until_ || now < next_turn_) return;
  next_turn_ = now + dice_.up_to(30ms);
  if (restart_with_) restart(now);
  if (wall_wrong_until_ && (healed_ || now >= *wall_wrong_until_)) {
    desk_.step_wall({}, now);
    wall_wrong_until_.reset();
  }
  if (healed_ && !std::exchange(insisted_, true)) trader_.insist(now);
  // A caller may get in ahead of the socket or the timers, after a pause too.
  if (dice_.chance(0.3)) trader_.follow_up(now);
  const std::size_t most = now < starved_until_ ? dice_.below(starved_packets_ + 1) : SIZE_MAX;
  for (std::size_t taken = 0; taken < most && !socket_.empty(); ++taken, socket_.pop_front()) {
    desk_.receive(socket_.front().second, socket_.front().first);
    if (dice_.chance(0.05)) trader_.follow_up(now);
  }
  desk_.advance(now);
  trader_.follow_up(now);
}

void Site::keep_for_replay(const std::vector<Bytes>& air, Time now) {
  for (const Bytes& datagram : air) recent_air_.emplace_back(now, datagram);
  while (!recent_air_.empty() && now - recent_air_.front().first > kRecentAir) recent_air_.pop_front();
  if (now >= taping_until_) return;
  for (const Bytes& datagram : air) in_flight_.emplace(now + replay_delay_, datagram);
}

void Site::stir(const Schema& schema, Time now, Duration step, const Narrator& tell) {
  if (now < paused_until_ || restart_with_) return;
  trader_.browse(schema, now, step);
  if (dice_.happens(step, between_mishaps_)) start_mishap(now, tell);
  if (carriers_ > 1 && dice_.happens(step, between_mishaps_)) trouble_carriers(now, tell);
  if (flow_dice_.happens(step, 2 * between_mishaps_)) hold_up_flows(now, tell);
}

void Site::hold_up_flows(Time now, const Narrator& tell) {
  const AirLine::Holdup holdup{.flows = flow_dice_.bits(),
                               .channels = flow_dice_.chance(0.5) ? flow_dice_.bits() : UINT64_MAX,
                               .until = now + flow_dice_.span(1s, 25s),
                               .delay = flow_dice_.span(100ms, 8s),
                               .stalls = flow_dice_.chance(0.3)};
  for (AirLine& line : lines_) line.hold_up(holdup);
  tell(holdup.stalls ? "stalls of some flows" : "spells with some flows late",
       fmt::format("flows {:09b} of channels {:016b}, by {:.2f} s until {:.3f}", holdup.flows % 512,
                   holdup.channels % 65'536, seconds(holdup.delay), seconds(holdup.until)));
}

void Site::trouble_carriers(Time now, const Narrator& tell) {
  const Duration length = dice_.span(100ms, 25s);
  const std::size_t carrier = dice_.below(carriers_);
  const std::string detail = fmt::format("carrier {}, {:.2f} s", carrier, seconds(length));
  const std::size_t draw = dice_.below(5);
  if (draw < 2) {
    lines_[carrier].fade(now + length, 1);
    tell("silences of one carrier", detail);
  } else if (draw < 4) {
    lines_[carrier].lag(now + length, dice_.span(200ms, 4s));
    tell("spells with one carrier late", detail);
  } else {
    for (AirLine& line : lines_) line.fade(now + length, 1);
    tell("fades of every carrier", detail);
  }
}

void Site::start_mishap(Time now, const Narrator& tell) {
  const Duration length = dice_.span(100ms, 25s);
  const std::string lasting = fmt::format("{:.2f} s", seconds(length));
  const std::size_t draw = dice_.below(18);
  if (draw < 4) {
    const double loss = dice_.pick({1.0, 1.0, 0.5, 0.2});
    lines_[dice_.below(lines_.size())].fade(now + length, loss);
    tell("fades", fmt::format("{}, loss {}", lasting, loss));
  } else if (draw == 4) {
    paused_until_ = now + length;
    tell("terminal pauses", lasting);
  } else if (draw == 5) {
    taping_until_ = now + dice_.span(500ms, 10s);
    replay_delay_ = 1s + 2 * length;
    tell("replays", fmt::format("{:.2f} s late", seconds(replay_delay_)));
  } else if (draw == 6) {
    const Duration size = dice_.span(1s, 10h);
    const Duration step = dice_.pick({1, -1}) * size;
    desk_.step_wall(step, now);
    wall_wrong_until_ = now + length;
    tell("wall clock steps", fmt::format("by {:.2f} s, for {}", seconds(step), lasting));
  } else if (draw == 7) {
    desk_.save_cache();
    tell("caches saved", "");
  } else if (draw == 8) {
    const Duration extra = dice_.span(2s, 30s);
    fall_behind(extra, now);
    tell("lagging lines", fmt::format("{:.2f} s late", seconds(extra)));
  } else if (draw < 11) {
    const auto traffic = dice_.pick(
        {wire::Traffic::kBulk, wire::Traffic::kBulk, wire::Traffic::kRepair, wire::Traffic::kReport});
    for (AirLine& line : lines_) line.block(traffic, now + 2 * length);
    tell(std::array{"spells without reports", "spells without pages", "spells without repair"}.at(
             static_cast<std::size_t>(traffic)),
         fmt::format("twice {}", lasting));
  } else if (draw == 11) {
    lines_.front().forge_repair(now + length + 5s);
    lines_.front().fade(now + length / 4, 1);
    tell("fades with forged repair", lasting);
  } else if (draw == 12) {
    starved_until_ = now + length;
    starved_packets_ = dice_.count(1, 8);
    tell("terminals starved", lasting);
  } else if (draw < 15) {
    const Duration extra = dice_.span(1s, 20s);
    for (AirLine& line : lines_) line.delay_pages(now + length + extra, extra);
    tell("spells of late pages", fmt::format("{:.2f} s late", seconds(extra)));
  } else {
    switch_off(now + length / 2, tell);
  }
}

void Site::fall_behind(Duration extra, Time now) {
  for (AirLine& line : lines_) line.lag(now + 2 * extra + 3s, extra);
  in_flight_.clear();
  for (const auto& [sent, datagram] : recent_air_) {
    const Time arrival = sent + desk_.settings().link_delay + extra;
    if (arrival > now) in_flight_.emplace(arrival, datagram);
  }
}

void Site::switch_off(Time until, const Narrator& tell) {
  const bool saves = dice_.chance(0.6);
  if (saves) desk_.save_cache();
  restart_with_ = dice_.pick({Disk::kCurrent, Disk::kCurrent, Disk::kOld, Disk::kEmpty});
  paused_until_ = until;
  socket_.clear();
  trader_.forget();
  tell("terminal restarts",
       fmt::format("until {:.3f}, {} disk{}", seconds(until),
                   std::array{"current", "old", "empty"}.at(static_cast<std::size_t>(*restart_with_)),
                   saves ? ", cache saved" : ""));
}

void Site::count_since_start(Time now) {
  const core::CoreStatus status = desk_.status(now);
  tally_["gaps"] += status.gaps;
  tally_["gaps abandoned"] += status.gaps_abandoned;
  tally_["pages revalidated"] += status.pages_revalidated;
  require(status.receiver.rows_refused == 0, "{} rows of pages were solved wrongly",
          status.receiver.rows_refused);
  tally_["rows of pages recovered"] += status.receiver.rows_recovered;
}

void Site::finish(Time now) {
  count_since_start(now);
  for (const auto& [name, count] : desk_.auditor().tally()) tally_[name] += count;
  const core::CoreStatus status = desk_.status(now);
  if (desk_.settings().cache_bytes < status.planned_cache_bytes)
    ++tally_["terminals with less cache than planned"];
  if (status.pages_held < status.pages_on_air / 2) ++tally_["terminals that end holding under half the feed"];
}

void Site::restart(Time now) {
  count_since_start(now);
  desk_.restart_within_bound(*std::exchange(restart_with_, std::nullopt), now);
  // It then hears again versions older than some that it has already returned.
  if (!healed_ && dice_.chance(0.4)) fall_behind(dice_.span(1s, kRecentAir), now);
}

void Site::heal(double loss, Time now) {
  for (AirLine& line : lines_) line.clear_up(loss);
  paused_until_ = taping_until_ = starved_until_ = now;
  socket_packets_ = SIZE_MAX;
  healed_ = true;
}

}  // namespace kestrel::lab::simulate
