#include "server/term.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "os/clock.h"
#include "server/timing.h"

namespace kestrel::server {
namespace {

/// Heavier work is drafted on another thread, while empty entries show that the broadcaster is alive.
constexpr std::size_t kHeavyWeight = std::size_t{512} << 10U;
constexpr Duration kHeavyDraftWait = std::chrono::milliseconds(40);
constexpr double kMostQuotaUsed = 0.5;

}  // namespace

std::vector<FeedTime> walls_of(const std::vector<Pulse>& pulses) {
  std::vector<FeedTime> walls;
  walls.reserve(pulses.size());
  for (const Pulse& pulse : pulses) walls.push_back(pulse.wall);
  return walls;
}

Term::Term(Station& station, Epoch epoch, FeedClock& clock, Audibility& audibility)
    : station_(station),
      epoch_(epoch),
      clock_(clock),
      audibility_(audibility),
      due_(local_now()),
      first_version_(station.replica.version() + 1),
      sequencer_(station.crew.as_for_each()) {
  station_.monitor.sending_in(epoch);
  station_.intake.open(epoch);
  const Version base = station_.replica.base();
  // Reports up to the checkpoint cannot be replayed. No terminal waits for any from before its lineage.
  const Version given_up = station_.replica.starts_lineage() ? 0 : base;
  if (station_.monitor.view().hearing.heard < base)
    station_.learn(station_.replica.lineage(), {base, given_up});
}

Term::~Term() {
  station_.transmitter.with_broadcaster([](Broadcaster& broadcaster) { broadcaster.stand_down(); });
  station_.intake.close();
}

Entry Term::compose(bool leaving) {
  const Replica& replica = station_.replica;
  station_.intake.move_into(work_);
  Entry entry{.lineage = replica.lineage(), .epoch = epoch_, .broadcaster = station_.config.name};
  entry.commit.version = replica.version() + 1;

  const std::vector<Pulse> pulses = station_.pulses();
  entry.successor = successor(pulses, leaving);
  refusing_ = reason_to_refuse(pulses);
  Admission admission{.closed = refusing_};
  const Version heard = station_.monitor.view().hearing.heard;
  station_.transmitter.with_broadcaster([&](Broadcaster& broadcaster) {
    broadcaster.heard(heard);
    admission.largest = broadcaster.largest_report();
    admission.room = std::min(broadcaster.report_room(), admission.largest);
    interval_ = broadcaster.report_interval();
  });
  if (work_.schema && !drafting_.valid()) {
    if (work_.schema->version == replica.store().schema().version + 1) entry.schema = work_.schema;
    work_.schema.reset();
  } else if (std::optional<Draft> next = entry.successor.empty() ? draft(admission) : std::nullopt) {
    entry.commit.changes = std::move(next->changes);
    entry.outcomes = std::move(*next).outcomes_at(entry.commit.version);
  }

  const Instant now = local_now();
  entry.commit.time = clock_.stamp(walls_of(station_.pulses()), replica.time_floor(), now,
                                   read_wall_clock().error.has_value());
  entry.commit.schema_version = entry.schema ? entry.schema->version : replica.store().schema().version;
  if (replica.time() != FeedTime{})
    station_.publishers.last_version_at(now - std::max(entry.commit.time - replica.time(), Duration::zero()));
  entry.commit.silent_publishers =
      station_.publishers.silent(replica.silent_publishers(), now, station_.access.removed());
  station_.transmitter.with_broadcaster(
      [&](const Broadcaster& broadcaster) { entry.commit.mark = broadcaster.wants_mark(entry.commit.time); });
  if (Controls wanted = wanted_controls(); wanted != replica.controls()) entry.controls = std::move(wanted);
  give_up_old_reports(entry.commit.time);
  entry.hearing = station_.monitor.view().hearing;
  due_ = std::max(due_ + interval_, now);
  return entry;
}

Controls Term::wanted_controls() const {
  Controls controls = station_.replica.controls();
  controls.key_serial = std::max(controls.key_serial, station_.transmitter.key_serial());
  // A later key retires every server that lacks it, so one that still has a choice waits until all hold it.
  const std::uint32_t offered = station_.transmitter.offered_key_serial();
  if (offered > controls.key_serial && station_.holders_of_key(offered) == station_.config.servers.size())
    controls.key_serial = offered;
  std::vector<ListedCredentials> listed;
  for (Pulse& pulse : station_.pulses()) listed.push_back(std::move(pulse.credentials));
  station_.access.update(controls.publishers, listed);
  return controls;
}

std::optional<Draft> Term::draft(const Admission& admission) {
  const Replica& replica = station_.replica;
  if (!drafting_.valid()) {
    const Instant now = local_now();
    for (Parcel& parcel : std::exchange(work_.parcels, {})) sequencer_.add(std::move(parcel), now);
    if (sequencer_.waiting_weight() < kHeavyWeight) {
      return sequencer_.draft(replica.store(), replica.retries(), admission, now);
    }
    // The entries committed meanwhile change no record and no receipt, so the draft stays good.
    drafting_ = std::async(std::launch::async, [=, this, &replica, store = replica.store()]() mutable {
      const Store snapshot = std::move(store);
      return sequencer_.draft(snapshot, replica.retries(), admission, now);
    });
  }
  if (drafting_.wait_for(kHeavyDraftWait) != std::future_status::ready) return std::nullopt;
  return drafting_.get();
}

void Term::committed(Instant began) {
  const Instant now = local_now();
  if (!last_began_) {
    const Version heard = station_.monitor.view().hearing.heard;
    const Version replay_after = std::max(heard - std::min(heard, kReplayMargin), station_.replica.base());
    station_.transmitter.with_broadcaster(
        [&](Broadcaster& broadcaster) { broadcaster.take_over(epoch_, replay_after, now); });
    station_.transmitter.wake();
  }
  if (!last_began_ || now - *last_began_ > kTakeoverTimeout) audibility_.sending_from(now);
  last_began_ = began;
}

std::string Term::reason_to_refuse(const std::vector<Pulse>& pulses) const {
  if (audibility_.unheard_for(local_now()) > kUnheardLimit) return "no monitor hears the air";
  if (station_.log.quota_used() > kMostQuotaUsed) return "the log is near its quota: checkpoints are failing";
  const auto full = static_cast<std::size_t>(std::ranges::count(pulses, true, &Pulse::disk_full));
  if (full > station_.config.servers.size() / 2) return "the servers' disks are nearly full";
  return "";
}

std::string Term::successor(const std::vector<Pulse>& pulses, bool leaving) {
  const bool unheard = unheard_too_long(pulses);
  if (!leaving && !unheard && !work_.successor) return "";
  if (work_.successor && !work_.successor->empty()) return *work_.successor;
  if (unheard) station_.warnings.warn("no monitor hears this server: handing over");

  const std::vector<std::string> others = servers_after(station_.config, station_.config.name);
  for (const std::string& name : others) {
    const auto pulse = std::ranges::find(pulses, name, &Pulse::name);
    if (pulse != pulses.end() && pulse->ready) return name;
  }
  if (!unheard && !work_.successor) return "";
  // The others may be well and only their pulses cut off. A lone server starts a new epoch, and so replays.
  return others.empty() ? station_.config.name : others.front();
}

bool Term::unheard_too_long(const std::vector<Pulse>& pulses) const {
  if (!last_began_) return false;
  // If the air is back but a hole remains, a replay mends it, so there is no cause to back off.
  const Version heard = pulses.back().hearing.heard;
  const bool hole = std::ranges::any_of(pulses, [&](const Pulse& pulse) {
    return pulse.newest_heard > heard + 1 && pulse.newest_heard >= first_version_;
  });

  return audibility_.sent_unheard_for(local_now()) > audibility_.patience(least_patience(interval_), !hole);
}

void Term::give_up_old_reports(FeedTime time) {
  const Version old = audibility_.too_old(time);
  if (old > station_.monitor.view().hearing.heard) station_.learn(station_.replica.lineage(), {old, old});
}

}  // namespace kestrel::server
