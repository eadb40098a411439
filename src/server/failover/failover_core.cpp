#include "server/failover/failover_core.h"

#include <algorithm>

#include "base/record/assert.h"
#include "server/sequencer/timing.h"

namespace kestrel::failover {
namespace {

using namespace std::chrono_literals;
using etcd_log::LogResult;

constexpr Duration kLongestStep = 50ms;
/// Standbys try in turn, so that they seldom race. A race would be safe all the same.
constexpr Duration kClaimStagger = 30ms;
/// A server that has joined a running feed lets the others go first for this long. It is still training its
/// models, and has few old values to air.
constexpr Duration kNewcomerSpan = 20s;
/// Steps this far apart show that this server was held up, and perhaps the broadcaster's machine with it.
constexpr Duration kOverslept = 200ms;
constexpr Duration kWaitAfterOversleeping = 150ms;
/// A stall may be this many times as long as the longest that has been seen.
constexpr int kStallMargin = 3;

/// How long a successor has lately been seen to stall. This server's own stalls show in every peer's gaps.
/// Those of the holder alone are a reason to replace it, so they count only if there is no other peer.
Duration stall_of_successors(const Observation& seen, const ServerView& holder) {
  std::optional<Duration> longest;
  for (const ServerView& peer : seen.peers) {
    if (&peer != &holder) longest = std::max(longest.value_or(Duration()), peer.longest_gap);
  }
  return std::max(longest.value_or(holder.longest_gap) - sequencer::kHeartbeatInterval, Duration::zero());
}

/// Whether the broadcaster only waits for its disk, a large batch or a processor, as a successor would.
bool holds_on(const Observation& seen, const std::string& holder) {
  const auto peer = std::ranges::find(seen.peers, holder, &ServerView::name);
  if (peer == seen.peers.end() || !peer->broadcasting) return false;
  const Duration stall = peer->answers_knock ? kStallMargin * stall_of_successors(seen, *peer) : Duration();
  return peer->age < sequencer::kHeartbeatFreshness + stall;
}

}  // namespace

FailoverCore::FailoverCore(Settings settings, Base base, Version applied, const etcd_log::LogHead& head,
                           Instant now)
    : settings_(std::move(settings)),
      base_(base),
      version_(applied),
      epoch_(head.epoch),
      holder_(head.holder),
      last_sign_of_life_(now),
      newcomer_until_(head.version > applied ? now + kNewcomerSpan : Instant()),
      last_step_(now),
      next_step_(now),
      lease_(base.starts_lineage && applied == base.version),
      lease_of_last_(lease_.at_most()),
      links_(1, LinkHealth(settings_.link_delay)),
      trims_(settings_.checkpoint_interval) {}

Effects FailoverCore::step(const Observation& seen, Instant now) {
  ready_ = seen.self.ready && !seen.leaving;
  watch_air(seen, now);
  slowdown_.note(seen.self.commit_time, now);
  const std::optional<Version> trim = plan_trim(seen, now);
  Effects effects = leadership_ ? step_as_broadcaster(seen, now) : step_as_standby(seen, now);
  effects.trim = trim;
  last_step_ = now;
  next_step_ = std::min(next_step_, now + kLongestStep);
  return effects;
}

void FailoverCore::watch_air(const Observation& seen, Instant now) {
  for (const ChannelIndex channel : ChannelSet::first(links_.size())) {
    Version newest = seen.self.newest_heard[channel];
    for (const ServerView& peer : seen.peers) newest = std::max(newest, peer.newest_heard[channel]);
    links_[channel].heard(seen.watermarks[channel], newest, now);
  }
  watermarks_ = seen.watermarks;
  uplinks_.review(seen, holder_, now);
}

std::optional<Version> FailoverCore::plan_trim(const Observation& seen, Instant now) {
  if (seen.peer_catches_up && trims_.can_wait()) return std::nullopt;
  const auto trim = trims_.next(seen.checkpointed, now);
  return leadership_ ? trim : std::nullopt;
}

Effects FailoverCore::step_as_broadcaster(const Observation& seen, Instant now) {
  if (behind_the_air()) {
    Effects effects = resign();
    effects.warning = "standing down: a later version than this server's has been on the air";
    return effects;
  }
  Effects effects;
  if (now >= leadership_->entry_due()) {
    effects = leadership_->next_entry(seen, now);
    effects.give_up = beyond_replay();
  }
  next_step_ = leadership_->entry_due();
  if (effects.append && !effects.append->successor.empty()) leadership_.reset();
  return effects;
}

std::optional<sequencer::Watermarks> FailoverCore::beyond_replay() const {
  sequencer::Watermarks lost;
  for (const ChannelIndex channel : ChannelSet::first(links_.size())) {
    const Version heard = watermarks_[channel].heard;
    if (const Version old = links_[channel].too_old(stamp_); old > heard) {
      lost[channel] = {old, old};
    } else if (heard < base_.version) {
      // No terminal waits for a report from before its lineage.
      lost[channel] = {base_.version, base_.starts_lineage ? 0 : base_.version};
    } else if (const Version skipped = std::min(heard, links_[channel].maybe_skipped());
               skipped > watermarks_[channel].given_up) {
      // The replay goes on, for the terminals that still wait.
      lost[channel] = {heard, skipped};
    }
  }
  return sequencer::furthest_heard(lost) > 0 ? std::optional(lost) : std::nullopt;
}

Effects FailoverCore::step_as_standby(const Observation& seen, Instant now) {
  if (now - last_step_ > kOverslept && !named_) claim_not_before_ = now + kWaitAfterOversleeping;
  next_step_ = ready_ && seen.self.survey.has_uplink ? claim_due(seen) : now + kLongestStep;
  if (now < next_step_ || seen.log_has_news) return {};
  if (behind_the_air()) {
    next_step_ = now + kClaimStagger;
    return {};
  }
  claimed_ = epoch_ + 1;
  return {.claim = Claim{epoch_, version_}};
}

Instant FailoverCore::claim_due(const Observation& seen) const {
  if (named_) return last_sign_of_life_;
  const Duration wait = std::max(lease_of_last_, holds_on(seen, holder_) ? sequencer::kStallPatience : 0s);
  const std::vector<std::string> order = servers_after(settings_.servers, holder_);
  auto turn = std::ranges::find(order, settings_.self) - order.begin();
  const auto fitter = [&](const ServerView& peer) {
    const bool reaches_more = peer.may_take_over() && shortfall(seen, peer) < shortfall(seen, seen.self);
    return peer.name != holder_ && (reaches_more || much_slower(seen.self.commit_time, peer));
  };
  if (last_sign_of_life_ < newcomer_until_) turn += std::ssize(order);
  if (std::ranges::any_of(seen.peers, fitter)) turn += 2 * std::ssize(order);
  return std::max(last_sign_of_life_ + wait + turn * kClaimStagger, claim_not_before_);
}

Effects FailoverCore::head_seen(const etcd_log::LogHead& head, Instant now) {
  if (head.epoch < epoch_) return {};
  last_sign_of_life_ = now;
  if (head.epoch == epoch_) return {};
  if (head.epoch == claimed_ && head.holder == settings_.self && ready_) return lead(now);
  epoch_ = head.epoch;
  holder_ = head.holder;
  named_ = false;
  return resign();
}

Effects FailoverCore::claim_ended(LogResult result, Instant now) {
  named_ = false;
  last_step_ = now;
  claim_not_before_ = now + kLongestStep;
  return result == LogResult::kCommitted ? lead(now) : Effects();
}

Effects FailoverCore::lead(Instant now) {
  KESTREL_ASSERT(!leadership_ && claimed_ > epoch_);
  epoch_ = std::exchange(claimed_, 0);
  holder_ = settings_.self;
  named_ = false;
  next_step_ = now;
  leadership_.emplace(settings_, links_, slowdown_, offers_, uplinks_, now);
  return {.lead = epoch_};
}

Effects FailoverCore::append_ended(LogResult result, std::size_t entry_bytes, Instant began, Instant now) {
  if (result != LogResult::kCommitted) {
    last_sign_of_life_ = now;
    Effects effects = resign();
    effects.warning = result == LogResult::kRefused ? "standing down: another server has taken over"
                                                    : "standing down: the log does not answer";
    return effects;
  }
  // Standbys count from after the commit, so a sender that counts from before it stops first. It also stops
  // within kTakeoverTimeout of beginning its next append, whose lease may be shorter than this one.
  lease_start_ = std::min(began + lease_.at_least() - kTakeoverTimeout, now);
  if (settings_.servers.size() == 1) lease_start_ = now;  // No standby counts, however slow the disk is.
  if (leadership_) leadership_->committed(entry_bytes, now - began);
  return {};
}

Effects FailoverCore::applied(const AppliedEntry& entry, Instant now) {
  KESTREL_ASSERT(entry.reports.front().version == version_ + 1);
  KESTREL_ASSERT(!leadership_ || entry.epoch == epoch_);
  version_ = entry.reports.front().version;
  stamp_ = entry.reports.front().time;
  // Silence is counted from the end of the work, since the broadcaster has had the same work to do.
  last_sign_of_life_ = now;
  lease_of_last_ = lease_.at_most();
  lease_.note(stamp_);
  trims_.applied(version_, entry.bytes);
  while (links_.size() < entry.reports.size()) links_.emplace_back(settings_.link_delay);
  const bool begins_epoch = std::exchange(applied_epoch_, entry.epoch) != entry.epoch;
  for (const ChannelIndex channel : ChannelSet::first(links_.size())) {
    links_[channel].committed(entry.reports[channel], ready_, now);
    if (begins_epoch) links_[channel].epoch_began();
  }
  if (entry.epoch >= epoch_) {
    epoch_ = entry.epoch;
    holder_ = entry.broadcaster;
    named_ = entry.successor == settings_.self;
    if (named_) next_step_ = now;
  }
  if (!leadership_ || !leadership_->renew(lease_start_ + kTakeoverTimeout, now)) return {};
  Effects effects;
  for (const ChannelIndex channel : ChannelSet::first(links_.size()))
    effects.send_after[channel] =
        std::max(links_[channel].replay_after(watermarks_[channel].heard), base_.version);
  return effects;
}

ByChannel<Duration> FailoverCore::unheard_for(Instant now) const {
  ByChannel<Duration> spans{};
  std::ranges::transform(links_, spans.begin(),
                         [&](const LinkHealth& link) { return link.unheard_for(now); });
  return spans;
}

Effects FailoverCore::resign() {
  const bool led = leadership_.has_value();
  leadership_.reset();
  return {.stand_down = led};
}

}  // namespace kestrel::failover
