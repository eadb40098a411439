#include "server/failover/leadership.h"

#include <algorithm>

#include "server/etcd_log/replicated_log.h"
#include "server/sequencer/capacity.h"
#include "server/sequencer/timing.h"

namespace kestrel::failover {
namespace {

constexpr double kMostQuotaUsed = 0.5;
constexpr Duration kLastingLead = std::chrono::seconds(2);
/// More than a full link's backlog, and little enough to leave a successor time before the on-air deadline.
constexpr Duration kMostBehind = std::chrono::seconds(4);
/// Heartbeats and a monitor's turns are this far apart when all is well.
constexpr Duration kUsualUnwatched = 3 * sequencer::kHeartbeatInterval / 2;
/// The maker of packets has several turns in this time, unless it is short of a processor.
constexpr Duration kLongestSenderLag = std::chrono::milliseconds(150);
/// Longer than the news of a failure lasts, so a standby's silence about it means that it is not probing.
constexpr Duration kStrandedPatience = std::chrono::seconds(4);
/// A server that has kept the air for this long was worth the handover.
constexpr Duration kWorthwhileTenure = std::chrono::seconds(60);
/// A channel that no server gets through is offered to the next this often, while the others are heard.
constexpr Duration kDeadChannelPatience = std::chrono::seconds(60);

/// What the monitors say of the air is this much older than the link's declared delay, at most.
constexpr Duration kSurveyLag = std::chrono::milliseconds(800);
/// Quick probes are asked for until there has been no doubt for this long, and begin within it.
constexpr Duration kAskingSpan = std::chrono::seconds(1);
/// Uplinks are ranked by their loss in steps of this, since a few idle probes measure it.
constexpr Permille kLossStep = 250;

bool goes_unheard(const LinkHealth& link, Instant now) {
  return link.unheard_for(now) > sequencer::kUnheardLimit;
}

/// All apply the same entries. Only a version's whole time for that shows overload, since a broadcaster may
/// be slow for reasons of its own too.
bool is_as_overloaded(const ServerView& peer, const ServerView& self) {
  return peer.apply_time > sequencer::kLongestVersion && 3 * peer.apply_time > self.apply_time;
}

/// On a busy machine the monitors' threads, or their heartbeats, may be what is late. Once the heartbeats
/// have stopped for good, this gives nothing.
Duration unwatched_for(const Observation& seen) {
  std::optional<Duration> least;
  for (const ServerView& peer : seen.peers) {
    if (peer.ready) least = std::min(least.value_or(Duration::max()), peer.age + peer.monitor_lag);
  }
  return std::clamp(least.value_or(Duration()) - kUsualUnwatched, Duration::zero(), sequencer::kMostPatience);
}

}  // namespace

std::vector<std::string> servers_after(std::vector<std::string> servers, const std::string& name) {
  std::ranges::rotate(servers, std::ranges::find(servers, name));
  std::erase(servers, name);
  return servers;
}

bool much_slower(Duration commit_time, const ServerView& other) {
  return other.may_take_over() && commit_time > etcd_log::kSlowCommit && commit_time > 3 * other.commit_time;
}

std::tuple<bool, std::size_t, int> shortfall(const Observation& seen, const ServerView& server) {
  const std::optional<Permille> loss =
      server.survey.may_probe ? probe_loss(seen, server) : server.survey.air_loss;
  return {server.reach.stranded, server.reach.failing.size(), loss.value_or(0) / kLossStep};
}

void Offers::review(const Observation& seen, Instant now) {
  if (!last_) return;
  const auto [name, made] = *std::exchange(last_, std::nullopt);
  const auto peer = std::ranges::find(seen.peers, name, &ServerView::name);
  const bool reaches_more =
      peer != seen.peers.end() && peer->reach.working.size() > seen.self.reach.working.size();
  if (now - made >= kWorthwhileTenure) {
    probations_.erase(name);
  } else if (reaches_more) {
    probations_[name].failed(now);
  }
}

bool Offers::may_go_to(const std::string& name, Instant now) const {
  const auto probation = probations_.find(name);
  return probation == probations_.end() || !probation->second.lasts(now);
}

Effects Leadership::next_entry(const Observation& seen, Instant now) {
  entry_due_ = std::max(entry_due_ + seen.report_interval, now);
  sender_is_held_up_ = seen.sender_lag > kLongestSenderLag;
  excuse_lapse(now);
  excuse_stranding(seen, now);
  compare_logs(seen, now);
  offers_.review(seen, now);
  ask_for_probes(seen, now);
  Effects replays;
  const std::string heard = judge_channels(seen, now, replays);
  replay_for_witnesses(seen, now, replays);
  Effects effects{.append = Append{successor(seen)}};
  refuse(seen, now, *effects.append);
  if (!seen.asked_successor.value_or("").empty()) return effects;
  if (const ServerView* further = furthest_reaching(seen, now)) {
    offers_.made_to(effects.append->successor = further->name, now);
    effects.warning = "another server reaches a destination that this one cannot: handing over";
  } else if (const ServerView* better = better_heard(seen, now)) {
    effects.append->successor = better->name;
    effects.warning = "the monitors hear another server's uplink better: handing over";
  } else if (!heard.empty()) {
    effects.append->successor = heard;
    effects.warning = "no monitor hears this server: handing over";
  } else if (holds_feed_back_) {
    effects.warning = "this server's log commits far more slowly than another's: handing over";
  } else if (too_busy_to_send_ && !effects.append->successor.empty()) {
    effects.warning = "this server is too busy to send its reports: handing over";
  } else if (replays.send_after != effects.send_after) {
    effects.warning = seen.wanting_replay.empty() ? "every monitor missed a report: sending it again"
                                                  : "a destination missed a report: sending it again";
    effects.send_after = replays.send_after;
  }
  return effects;
}

void Leadership::ask_for_probes(const Observation& seen, Instant now) {
  const Duration doubtful =
      sequencer::least_patience(std::max(seen.report_interval, seen.slowest_interval)) / 3;
  const auto is_late = [&](const LinkHealth& link) { return link.unheard_for(now) > doubtful; };
  if (uplinks_.air_is_lossy() || (now - unbroken_since_ > doubtful && std::ranges::any_of(links_, is_late))) {
    last_doubt_ = now;
    asking_since_ = asking_since_.value_or(now);
  }
  if (now - last_doubt_ > kAskingSpan) asking_since_.reset();
}

std::string Leadership::judge_channels(const Observation& seen, Instant now, Effects& effects) {
  using enum LinkHealth::Verdict;
  ChannelSet waiting;
  ChannelSet unheard;
  bool worth_a_try = now - began_ >= kDeadChannelPatience;
  for (const ChannelIndex channel : ChannelSet::first(links_.size())) {
    if (seen.replaying.has(channel)) links_[channel].sending_from(now);
    const LinkHealth::Verdict verdict = links_[channel].judge(
        std::max(seen.report_interval, seen.slowest_interval), now, unwatched_for(seen));
    if (verdict == kReplay || seen.wanting_replay.has(channel))
      effects.send_after[channel] = seen.watermarks[channel].heard;
    if (verdict < kLastTry) continue;
    if (verdict != kLastTry) waiting.add(channel);
    if (verdict == kStuck && uplinks_.air_is_lossy()) continue;
    unheard.add(channel);
    worth_a_try = worth_a_try || links_[channel].fruitless_epochs() + 1 < settings_.servers.size();
  }
  for (const ChannelIndex channel : waiting) links_[channel].sending_from(now);
  const bool must_go = unheard.size() == links_.size() || (!unheard.empty() && worth_a_try);
  return must_go ? successor_when_unheard(seen, now) : "";
}

void Leadership::replay_for_witnesses(const Observation& seen, Instant now, Effects& effects) {
  std::map<ChannelIndex, Version> gaps;
  const auto add_gaps = [&](const ServerView& server) {
    for (const WitnessReport& report : server.reach.reports)
      gaps.insert(report.gaps.begin(), report.gaps.end());
  };
  add_gaps(seen.self);
  std::ranges::for_each(seen.peers, add_gaps);
  for (const ChannelIndex channel : ChannelSet::first(links_.size())) {
    Probation& pause = witness_replays_[channel];
    if (!seen.self.reach.unserved.has(channel) || !goes_unheard(links_[channel], now)) {
      pause = {};
    } else if (gaps.contains(channel) && !pause.lasts(now)) {
      // The monitors went on hearing until the fade was noticed. An older gap is left to the pages.
      const Version heard = seen.watermarks[channel].heard;
      const Version behind = heard - std::min(gaps[channel], heard);
      const bool is_recent =
          static_cast<double>(behind) * seconds(seen.report_interval) <= seconds(kOnAirDeadline);
      effects.send_after[channel] = is_recent ? heard - behind : heard;
      pause.failed(now);
    }
  }
}

void Leadership::sending_from(Instant now) {
  unbroken_since_ = now;
  for (LinkHealth& link : links_) link.sending_from(now);
}

void Leadership::committed(std::size_t entry_bytes, Duration took) {
  commit_time_ = took / (1 + entry_bytes / etcd_log::kPieceBytes);
  slow_spell_.note(commit_time_);
  waited_for_log_ = took > kTakeoverTimeout / 2;
}

bool Leadership::renew(Instant lease_end, Instant now) {
  excuse_lapse(now);
  return !std::exchange(lease_end_, lease_end);
}

void Leadership::excuse_lapse(Instant now) {
  const bool lapsed = sender_is_held_up_ || (lease_end_ && now > *lease_end_);
  if (!lease_end_ || lapsed) sending_from(now);
  // Its reports are heard in spurts, so while the lapses go on, a little progress does not clear it.
  const bool still_lapses = first_late_lapse_ && now - unbroken_since_ < kLastingLead / 2;
  const bool late = std::ranges::all_of(links_, [&](const LinkHealth& link) {
    return goes_unheard(link, now) || link.behind_by(now) > kMostBehind / (still_lapses ? 2 : 1);
  });
  const bool mute = late && lapsed && !waited_for_log_;
  if (late && !mute) return;
  first_late_lapse_ = mute ? std::optional(first_late_lapse_.value_or(now)) : std::nullopt;
  too_busy_to_send_ = mute && now - *first_late_lapse_ >= kLastingLead;
}

void Leadership::excuse_stranding(const Observation& seen, Instant now) {
  const auto may_do_better = [](const ServerView& peer) {
    return peer.may_take_over() && !peer.reach.stranded;
  };
  if (!seen.self.reach.stranded || std::ranges::none_of(seen.peers, may_do_better)) last_hopeless_ = now;
  // With no heartbeats, the others may be well and this server cut off from everything.
  const bool cut_off = seen.peers.empty() && settings_.servers.size() > 1;
  if (seen.self.reach.stranded && !cut_off && now - last_hopeless_ < kStrandedPatience) sending_from(now);
}

std::string Leadership::refusal(const Observation& seen, ChannelIndex channel, Instant now) const {
  const bool unheard = goes_unheard(links_[channel], now);
  if (unheard && seen.self.reach.stranded)
    return "no monitor hears the air, and no destination that serves terminals can be reached";
  if (unheard) return "no monitor hears the air";
  if (seen.self.reach.unserved.has(channel)) return "no destination that serves terminals carries the air";
  if (seen.self.reach.partly_served.has(channel)) return "one of the destinations does not carry the air";
  if (!seen.self.reach.objection.empty()) return seen.self.reach.objection;
  if (seen.watermarks[channel].awaits_pages())
    return "reports were given up, and not every page has aired again";
  return "";
}

void Leadership::refuse(const Observation& seen, Instant now, Append& entry) const {
  const auto reasons = std::span(entry.channel_refusals).first(links_.size());
  for (const ChannelIndex channel : ChannelSet::first(links_.size()))
    reasons[channel] = refusal(seen, channel, now);
  const auto full =
      std::ranges::count(seen.peers, true, &ServerView::disk_full) + (seen.self.disk_full ? 1 : 0);
  if (std::ranges::none_of(reasons, &std::string::empty)) {
    entry.refusal = reasons.front();
  } else if (seen.quota_used > kMostQuotaUsed) {
    entry.refusal = "the log is near its quota: checkpoints are failing";
  } else if (full > std::ssize(settings_.servers) / 2) {
    entry.refusal = "the servers' disks are nearly full";
  } else {
    entry.refusal = seen.unsaved;
  }
}

std::string Leadership::successor_when_unheard(const Observation& seen, Instant now) const {
  if (seen.peers.empty()) return next_unseen(seen);
  const auto is_heard = [&](const ServerView& peer) {
    return is_candidate(seen, peer, now) && UplinkChoice::is_heard(seen, peer);
  };
  if (const ServerView* heard = fittest(seen, is_heard)) return heard->name;
  for (const ServerView* peer : in_line(seen)) {
    if (peer->reach.stranded) continue;
    if (!peer->survey.may_probe || (asked_long_ago(now) && !peer->survey.asked)) return peer->name;
  }
  return "";
}

bool Leadership::asked_long_ago(Instant now) const {
  return now - asking_since_.value_or(now) >= kAskingSpan;
}

bool Leadership::is_candidate(const Observation& seen, const ServerView& peer, Instant now) const {
  return !peer.reach.stranded && (asked_long_ago(now) || !much_slower(peer.commit_time, seen.self));
}

const ServerView* Leadership::better_heard(const Observation& seen, Instant now) const {
  if (!asking_since_ || now - unbroken_since_ < settings_.link_delay + kSurveyLag) return nullptr;
  return fittest(seen, [&](const ServerView& peer) {
    return peer.age < sequencer::kHeartbeatFreshness && is_candidate(seen, peer, now) &&
           uplinks_.prefers(seen, peer, now);
  });
}

std::string Leadership::successor(const Observation& seen) const {
  if (seen.asked_successor && !seen.asked_successor->empty()) return *seen.asked_successor;
  const bool must_go = seen.asked_successor || seen.leaving || holds_feed_back_;
  if (!must_go && !too_busy_to_send_) return "";
  const auto suits = [&](const ServerView& peer) { return must_go || !is_as_overloaded(peer, seen.self); };
  if (const ServerView* next = fittest(seen, suits)) return next->name;
  return seen.asked_successor ? next_unseen(seen) : "";
}

std::string Leadership::next_unseen(const Observation& seen) const {
  for (const std::string& name : servers_after(settings_.servers, settings_.self)) {
    if (std::ranges::count(seen.peers, name, &ServerView::name) == 0) return name;
  }
  return settings_.self;
}

std::vector<const ServerView*> Leadership::in_line(const Observation& seen) const {
  std::vector<const ServerView*> line;
  for (const std::string& name : servers_after(settings_.servers, settings_.self)) {
    const auto peer = std::ranges::find(seen.peers, name, &ServerView::name);
    if (peer != seen.peers.end() && peer->may_take_over()) line.push_back(&*peer);
  }
  return line;
}

const ServerView* Leadership::fittest(const Observation& seen,
                                      const std::function<bool(const ServerView&)>& suits) const {
  const ServerView* best = nullptr;
  for (const ServerView* peer : in_line(seen)) {
    if (suits && !suits(*peer)) continue;
    if (best == nullptr || shortfall(seen, *peer) < shortfall(seen, *best) ||
        (shortfall(seen, *peer) == shortfall(seen, *best) && much_slower(best->commit_time, *peer)))
      best = peer;
  }
  return best;
}

const ServerView* Leadership::furthest_reaching(const Observation& seen, Instant now) const {
  const ServerView* best = nullptr;
  for (const ServerView& peer : seen.peers) {
    const bool further = peer.may_take_over() && peer.age < sequencer::kHeartbeatFreshness &&
                         peer.reach.exceeds(seen.self.reach) && offers_.may_go_to(peer.name, now);
    if (further && (best == nullptr || shortfall(seen, peer) < shortfall(seen, *best))) best = &peer;
  }
  return best;
}

void Leadership::compare_logs(const Observation& seen, Instant now) {
  const ServerView* next = fittest(seen);
  // Its own probe is the like of the other's. Its entries alone could be slow for being large.
  // Between sites, the distance from etcd's leader may be all that differs.
  const bool slower = next != nullptr && shortfall(seen, *next) <= shortfall(seen, seen.self) &&
                      (seen.slow_disk || !next->at_another_site) &&
                      much_slower(std::min(commit_time_, seen.self.commit_time), *next);
  slower_since_ = slower ? std::optional(slower_since_.value_or(now)) : std::nullopt;
  // Where commits have long been erratic, as on a starved machine, any server is the slowest at some moment.
  const bool convincing = slower && (slowdown_.is_sudden(now) || now - *slower_since_ >= kLastingLead);
  // A figure from before that says nothing, since whatever slows this log may since have slowed the other.
  const bool is_current = slower && now - next->age - next->commit_time_age >= *slower_since_;
  holds_feed_back_ = slow_spell_.lasts() && convincing && is_current;
}

}  // namespace kestrel::failover
