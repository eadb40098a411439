#include "server/cluster/rival_sites.h"

#include <algorithm>
#include <map>

#include "server/cluster/new_lineage.h"

namespace kestrel::cluster {
namespace {

/// The supervisors' clocks are read up to a call's timeout apart, so a smaller difference shows nothing.
constexpr Duration kReadingSpread = std::chrono::seconds(2);

struct Holding {
  std::size_t server = 0;
  HeldLog log;
};

/// When that server's permit was written, by the clock of most servers. Gives nothing if its own clock has
/// been set back since.
std::optional<FeedTime> time_of_consent(const MemberStatuses& statuses, std::size_t server) {
  const MemberStatus& status = *statuses[server];
  if (status.consent.given > status.clock) return std::nullopt;
  const Duration error = status.clock - middle_clock(statuses);
  return status.consent.given - (abs(error) > kReadingSpread ? error : Duration());
}

/// A seed that nobody joined is a copy of another log, and its voters say nothing of who went on.
bool is_mere_copy(const HeldLog& log, const std::vector<Holding>& all, std::size_t servers) {
  const auto is_original = [&](const Holding& other) {
    return other.log.voters.count() >= majority_of(servers) &&
           other.log.position.lineage == log.position.lineage &&
           other.log.position.branch <= log.position.branch && other.log.position.head >= log.position.head;
  };
  return log.voters.count() < majority_of(servers) && std::ranges::any_of(all, is_original);
}

std::map<Lineage, Holding> best_of_each_site(const MemberStatuses& statuses) {
  std::vector<Holding> all;
  for (std::size_t server = 0; server < statuses.size(); ++server) {
    if (!statuses[server]) continue;
    for (const HeldLog& log : statuses[server]->traces.logs) all.push_back({server, log});
  }
  std::map<Lineage, Holding> sites;
  for (const Holding& each : all) {
    if (is_mere_copy(each.log, all, statuses.size())) continue;
    Holding& best = sites.try_emplace(each.log.position.lineage, each).first->second;
    if (each.log.position.rank() > best.log.position.rank()) best = each;
  }
  return sites;
}

bool is_covered(const HeldLog& log, const MemberStatuses& statuses, std::size_t restored) {
  const Consent& consent = statuses[restored]->consent;
  const auto has_seen = [&](const auto& test) {
    return std::ranges::any_of(consent.seen, [&](const LogPosition& seen) {
      return seen.lineage == log.position.lineage && test(seen);
    });
  };
  if (has_seen([&](const LogPosition& seen) { return log.position.rank() <= seen.rank(); })) return true;
  // The others were told to go on without that server, which is how a restore is given up.
  if (!log.voters[restored]) return false;
  // A log's last entry may not have committed, so another may have taken its place.
  if (has_seen([&](const LogPosition& seen) {
        return log.position.generation == seen.generation && log.updated.version < seen.head;
      }))
    return true;
  // Only clocks can say whether servers that did not answer the command had stopped, or were out of reach.
  const std::optional<FeedTime> given = time_of_consent(statuses, restored);
  return !consent.log_ran && given && log.updated.time < *given;
}

/// A permit is spent only when a log of its site opens.
std::optional<std::size_t> permit_holder(const MemberStatuses& statuses, std::size_t best) {
  const LogPosition& position = *statuses[best]->position;
  if (position.generation == 0) return best;
  const auto found = std::ranges::find_if(statuses, [&](const std::optional<MemberStatus>& each) {
    return each && each->lineage == position.lineage;
  });
  return found == statuses.end() ? std::nullopt : std::optional<std::size_t>(found - statuses.begin());
}

}  // namespace

std::optional<Rivalry> find_rivalry(const MemberStatuses& statuses, std::size_t best) {
  const LogPosition& position = *statuses[best]->position;
  const std::optional<std::size_t> restored = permit_holder(statuses, best);
  const bool has_opened = statuses[best]->voters.latest.count() >= majority_of(statuses.size());
  for (const auto& [site, held] : best_of_each_site(statuses)) {
    if (site == position.lineage) continue;
    // Without the permit, this may be the copy of a server that joined a restore which never opened.
    const bool contested = restored ? !is_covered(held.log, statuses, *restored)
                                    : !has_opened && held.log.position.generation > position.generation;
    if (contested) return Rivalry{restored.value_or(best), held.server, held.log.position.head};
  }
  return std::nullopt;
}

bool is_restored_below(const MemberStatuses& statuses, std::size_t server, Lineage site, ServerSet voters) {
  const std::optional<MemberStatus>& status = statuses[server];
  if (!status || status->lineage <= kFirstLineage ||
      std::max(status->lineage, status->promise.founding) >= site)
    return false;
  // To join spends a permit, so a voter's is later than the site.
  if (voters.none() || voters[server]) return true;
  const std::optional<FeedTime> given = time_of_consent(statuses, server);
  return !given || *given >= time_of(site) || time_of(site) > middle_clock(statuses);
}

Consent consent_to(std::vector<LogPosition> own, const MemberStatuses& others,
                   const std::optional<LogPosition>& running, FeedTime now) {
  Consent consent{now, std::move(own)};
  for (const std::optional<MemberStatus>& other : others) {
    if (!other) continue;
    consent.log_ran = consent.log_ran || other->writes;
    for (const HeldLog& log : other->traces.logs) consent.seen.push_back(log.position);
  }
  if (running) consent.seen.push_back(*running);
  return consent;
}

}  // namespace kestrel::cluster
