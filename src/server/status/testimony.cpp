#include "server/status/testimony.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/record/limits.h"

namespace kestrel::status {
namespace {

/// A terminal that has only just started may not have heard a packet yet.
constexpr int kConvincingDeafReplies = 2;

std::string complaint_in(const nlohmann::json& status) {
  if (status.at("state") != "live") return "cannot read: " + status.at("reason").get<std::string>();
  for (const nlohmann::json& channel : status.at("channels")) {
    if (channel.at("state") == "stale")
      return fmt::format("cannot read the channel {}: {}", channel.at("name").get<std::string>(),
                         channel.at("reason").get<std::string>());
  }
  return "";
}

}  // namespace

void Testimony::take(const std::string& reply) {
  const int deaf_before = std::exchange(*this, {name, behind}).deaf_replies;
  if (reply.empty()) return;
  try {
    const auto status = nlohmann::json::parse(reply);
    complaint = complaint_in(status);
    if (status.at("cause") == "no_signal") deaf_replies = std::min(deaf_before + 1, kConvincingDeafReplies);
    lineage = status.at("lineage");
    time = FeedTime(Duration(std::stoll(status.at("time_ns").get<std::string>())));
  } catch (const std::exception&) {
    complaint = "gives no status. Check its address and its token";
  }
}

std::string Testimony::trouble(Lineage present, FeedTime now) const {
  if (!complaint.empty()) return complaint;
  if (lineage != present) return "follows another lineage, or another feed";
  return time < now - kOnAirDeadline ? "hears the air too late" : "";
}

std::vector<std::string> unwitnessed_destinations(std::span<const Testimony> testimonies) {
  std::vector<std::string> destinations;
  for (const Testimony& one : testimonies) {
    const auto doubts_it = [&](const Testimony& other) {
      return other.behind == one.behind && other.deaf_replies < kConvincingDeafReplies;
    };
    if (std::ranges::none_of(testimonies, doubts_it)) destinations.push_back(one.behind);
  }
  return destinations;
}

}  // namespace kestrel::status
