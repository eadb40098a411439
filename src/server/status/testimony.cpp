#include "server/status/testimony.h"

#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>

#include "base/record/limits.h"

namespace kestrel::status {
namespace {

constexpr int kConvincingStaleReplies = 6;
/// A reply that there is no signal at all counts as so many.
constexpr int kWeightOfDeafReply = 3;
/// As long as those replies take. A gap in the other groups that lasts longer is no ordinary one either.
constexpr Duration kLongestHalt = std::chrono::seconds(3);

bool tells_of_loss(const nlohmann::json& status) {
  return status.value(nlohmann::json::json_pointer("/readings/versions_lost"), Version()) > 0;
}

/// The witness's file or its seat leaves that channel out.
bool is_unwanted(const nlohmann::json& channel) {
  return channel.at("state") == "not_heard" || channel.at("cause") == "not_entitled";
}

std::string complaint_in(const nlohmann::json& status) {
  if (tells_of_loss(status)) {
    return "heard versions that the servers no longer hold, so acknowledged updates may be gone. Restore a "
           "backup "
           "that has them, or restart the witness to accept the loss, and publish them again";
  }
  if (status.at("state") != "live") return "cannot read: " + status.at("reason").get<std::string>();
  for (const nlohmann::json& channel : status.at("channels")) {
    if (channel.at("state") == "stale" && !is_unwanted(channel))
      return fmt::format("cannot read the channel {}: {}", channel.at("name").get<std::string>(),
                         channel.at("reason").get<std::string>());
  }
  return "";
}

/// The version up to which a witness behind a destination vouches for a channel on which it is live.
Version version_vouched(const nlohmann::json& own, ChannelIndex channel, Testimony& testimony) {
  const auto complain = [&](std::string words) {
    if (testimony.complaint.empty()) testimony.complaint = std::move(words);
    return Version();
  };
  if (!own.contains("whole_version")) return complain("is older than 0.7.0, so upgrade it");
  const auto whole = own.at("whole_version").get<Version>();
  const auto name = own.at("name").get<std::string>();
  auto& [before, since] = testimony.progress[channel];
  if (std::exchange(before, whole) != whole || whole == own.at("version")) since = testimony.time;
  if (whole == 0)
    return complain("has missed reports of the channel " + name + ", and waits for every page to air again");
  if (testimony.time - since > kLongestHalt)
    return complain("reads only the keys and the first group of the channel " + name);
  return whole;
}

void take_channels(const nlohmann::json& status, Testimony& testimony) {
  const auto wear = [&](ChannelIndex channel, const nlohmann::json& cause) {
    int& left = testimony.patience[channel];
    left = std::max(left - (cause == "no_signal" ? kWeightOfDeafReply : 1), 0);
  };
  const nlohmann::json& listed = status.at("channels");
  if (listed.empty()) {  // It has restarted, and heard no schema.
    for (const ChannelIndex channel : testimony.channels) wear(channel, status.at("cause"));
    return;
  }
  testimony.channels = {};
  for (const ChannelIndex channel : ChannelSet::first(std::min(listed.size(), kMaxChannels))) {
    const nlohmann::json& own = listed.at(channel);
    if (is_unwanted(own)) continue;
    testimony.channels.add(channel);
    if (own.at("state") == "live") {
      testimony.live.add(channel);
      testimony.versions[channel] = testimony.behind.empty() ? 0 : version_vouched(own, channel, testimony);
      testimony.patience[channel] = kConvincingStaleReplies;
    } else {
      wear(channel, own.at("cause"));
      if (own.at("cause") == "gap") testimony.gaps[channel] = own.at("version").get<Version>();
    }
  }
}

failover::WitnessReport report_of(const Testimony& testimony, Lineage present, FeedTime now) {
  const bool is_current = testimony.lineage == present && testimony.time >= now - kOnAirDeadline;
  failover::WitnessReport report;
  (is_current ? report.read : report.unread) = testimony.live;
  for (const ChannelIndex channel : testimony.channels) {
    if (testimony.patience[channel] == 0) report.unread.add(channel);
  }
  return report;
}

}  // namespace

void Testimony::take(const std::string& reply) {
  *this = {.name = name, .behind = behind, .channels = channels, .progress = progress, .patience = patience};
  if (reply.empty()) return;
  try {
    const auto status = nlohmann::json::parse(reply);
    complaint = complaint_in(status);
    lineage = status.at("lineage");
    time = FeedTime(Duration(std::stoll(status.at("time_ns").get<std::string>())));
    take_channels(status, *this);
    cause = status.at("cause");
    knows_of_loss = tells_of_loss(status);
  } catch (const std::exception&) {
    complaint = "gives no status. Check its address and its token";
  }
}

std::string Testimony::trouble(Lineage present, FeedTime now) const {
  if (!complaint.empty()) return complaint;
  if (lineage != present) return "follows another lineage, or another feed";
  return time < now - kOnAirDeadline ? "hears the air too late" : "";
}

bool Testimony::is_about_to_read(Version version) const {
  const auto lags = [&](const auto& channel) { return channel.second > 0 && channel.second < version; };
  return live == channels && std::ranges::any_of(versions, lags);
}

std::vector<failover::WitnessReport> witness_reports(std::span<const Testimony> testimonies,
                                                     const failover::NodeStatus& server, Instant now) {
  if (testimonies.empty() || server.role < failover::Role::kStandby || !server.barred.empty()) return {};
  if (now - server.applied_at > kOnAirDeadline) return {};  // It may have missed a step of the feed clock.
  const FeedTime feed_time = server.feed_time(now).value_or(FeedTime()) + server.stamp_lead;
  std::map<std::string, failover::WitnessReport> by_destination;
  bool any_reads = false;
  bool any_rejects = false;
  bool any_ignores = false;  // For a cause that may be its own, such as its clock.
  for (const Testimony& one : testimonies) {
    if (one.cause.empty()) continue;
    const failover::WitnessReport said = report_of(one, server.lineage, feed_time);
    any_reads = any_reads || !said.read.empty();
    any_rejects = any_rejects || one.knows_of_loss || one.cause == "old_lineage" || one.cause == "wrong_key";
    any_ignores =
        any_ignores || one.cause == "clock_skew" || one.cause == "too_old" || said.unread.meets(one.live);
    if (one.behind.empty()) continue;
    by_destination[one.behind].read |= said.read;
    by_destination[one.behind].unread |= said.unread;
    by_destination[one.behind].gaps.insert(one.gaps.begin(), one.gaps.end());
    for (const ChannelIndex channel : one.channels) {
      Version& newest = by_destination[one.behind].versions[channel];
      if (said.read.has(channel)) newest = std::max(newest, one.versions.at(channel));
    }
  }
  std::vector<failover::WitnessReport> reports(1);
  if (any_reads && !any_rejects) {
    reports.front().read = ChannelSet::every();
  } else if (any_rejects || any_ignores) {
    reports.front().unread = ChannelSet::every();
  }
  for (const auto& [address, said] : by_destination)
    reports.push_back(
        {address, said.read, said.unread - said.read, said.gaps, said.versions, server.lineage});
  return reports;
}

}  // namespace kestrel::status
