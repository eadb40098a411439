#include "server/failover/uplink_choice.h"

#include "server/sequencer/timing.h"

namespace kestrel::failover {
namespace {

using namespace std::chrono_literals;

constexpr Duration kUplinkTrial = 3s;
constexpr Duration kFirstUplinkProbation = 20s;
constexpr Duration kLongestUplinkProbation = 30min;
/// Loss that comes after this long without any has another cause, so every uplink gets a new trial.
constexpr Duration kForgivingCalm = 1min;
/// By the end of such a run, a monitor that has only just begun to hear again has said that it hears the air.
constexpr Duration kConvincingRun = 3 * sequencer::kHeartbeatInterval;
/// With no probes to compare, a loss must last this long.
constexpr Duration kLastingAirLoss = 800ms;

/// Its own monitor may hear a server without the link.
std::vector<const Survey*> witnesses_of(const Observation& seen, const std::string& server) {
  std::vector<const Survey*> surveys;
  if (seen.self.name != server) surveys.push_back(&seen.self.survey);
  for (const ServerView& peer : seen.peers) {
    if (peer.name != server && peer.age + peer.monitor_lag < 2 * sequencer::kHeartbeatFreshness)
      surveys.push_back(&peer.survey);
  }
  return surveys;
}

template <typename Test>
bool any_hears(const Observation& seen, const ServerView& server, const Test& test) {
  return std::ranges::any_of(witnesses_of(seen, server.name), [&](const Survey* survey) {
    const HeardUplink* uplink = survey->find(server.survey.id);
    return uplink != nullptr && test(*uplink);
  });
}

void lower(std::optional<Permille>& least, Permille loss) { least = std::min(least.value_or(loss), loss); }

}  // namespace

std::optional<Permille> probe_loss(const Observation& seen, const ServerView& server) {
  std::optional<Permille> least;
  if (!server.survey.may_probe) return least;
  for (const Survey* survey : witnesses_of(seen, server.name)) {
    if (const HeardUplink* uplink = survey->find(server.survey.id)) lower(least, uplink->loss);
    if (survey->complete) lower(least, kAllLost);
  }
  return least;
}

std::optional<Permille> air_loss(const Observation& seen, const std::string& broadcaster) {
  std::optional<Permille> least;
  for (const Survey* survey : witnesses_of(seen, broadcaster)) {
    if (survey->air_loss) lower(least, *survey->air_loss);
  }
  return least;
}

void UplinkChoice::review(const Observation& seen, const std::string& broadcaster, Instant now) {
  if (broadcaster != broadcaster_) {
    end_trial(now);
    broadcaster_ = broadcaster;
    if (lossy_since_) trial_end_ = now + kUplinkTrial;
  }
  const bool lossy = air_loss(seen, broadcaster) >= kNotableLoss;
  lossy_since_ = lossy ? std::optional(lossy_since_.value_or(now)) : std::nullopt;
  if (trial_end_ && now >= *trial_end_) end_trial(now);
  if (lossy) last_loss_ = now;
  if (now - last_loss_ >= kForgivingCalm) probations_.clear();
}

void UplinkChoice::end_trial(Instant now) {
  if (!std::exchange(trial_end_, std::nullopt)) return;
  if (lossy_since_) {
    probations_.try_emplace(broadcaster_, kFirstUplinkProbation, kLongestUplinkProbation)
        .first->second.failed(now);
  } else {
    probations_.erase(broadcaster_);
  }
}

bool UplinkChoice::prefers(const Observation& seen, const ServerView& peer, Instant now) const {
  const Duration patience = sequencer::least_patience(seen.report_interval);
  const auto hears_nothing = [&](const Survey* survey) { return survey->silence >= patience; };
  if (std::ranges::all_of(witnesses_of(seen, seen.self.name), hears_nothing))
    return any_hears(seen, peer, [&](const HeardUplink& uplink) { return uplink.alone >= patience / 3; });
  const auto probation = probations_.find(peer.name);
  if (!lossy_since_ || (probation != probations_.end() && probation->second.lasts(now))) return false;
  if (!peer.survey.may_probe) return seems_dry(seen, peer, now);
  return any_hears(seen, peer, [](const HeardUplink& uplink) { return uplink.better; });
}

bool UplinkChoice::seems_dry(const Observation& seen, const ServerView& peer, Instant now) const {
  const bool shares_weather =
      !peer.at_another_site && std::ranges::any_of(seen.peers, &ServerView::at_another_site);
  return !shares_weather && now - lossy_since_.value_or(now) >= kLastingAirLoss && peer.survey.air_loss &&
         *peer.survey.air_loss < air_loss(seen, seen.self.name).value_or(0) + kNotableLoss;
}

bool UplinkChoice::is_heard(const Observation& seen, const ServerView& peer) {
  // The broadcaster has gone unheard for its patience. A probe from before that shows nothing, since whatever
  // holds up its air may hold up every uplink's.
  const Duration oldest = sequencer::least_patience(seen.report_interval) * 3 / 4;
  const auto hears = [&](const ServerView& witness) {
    const HeardUplink* uplink = witness.survey.find(peer.survey.id);
    return witness.name != peer.name && uplink != nullptr && uplink->run >= kConvincingRun &&
           witness.age + witness.monitor_lag + uplink->silence < oldest;
  };
  return hears(seen.self) || std::ranges::any_of(seen.peers, hears);
}

}  // namespace kestrel::failover
