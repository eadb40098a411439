#include "server/status/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <array>
#include <nlohmann/json.hpp>

namespace kestrel::status {
namespace {

using Json = nlohmann::json;

struct Metric {
  std::string_view name;  ///< A counter if it ends in "_total".
  const char* source;     ///< A JSON pointer into the status.
  const char* help;
  const char* label = nullptr;  ///< Set if the source is an object, with one sample for each member.
};

constexpr auto kMetrics = std::to_array<Metric>({
    {"healthy", "/healthy", "1 while nothing is wrong with the feed, on any server"},
    {"ready", "/ready", "1 once this server has caught up"},
    {"on_air", "/on_air", "1 while versions commit and a monitor hears them"},
    {"sending", "/air/sending", "1 while this server sends the air"},
    {"lineage", "/lineage", "The lineage"},
    {"epoch", "/epoch", "The epoch of the last version applied"},
    {"version", "/version", "The last version applied"},
    {"heard_version", "/heard", "The last version that a monitor has heard"},
    {"checkpoint_version", "/checkpoint", "The version of this server's newest checkpoint"},
    {"unheard_seconds", "/unheard_s", "How long the oldest unheard report is overdue"},
    {"commit_age_seconds", "/commit_age_s", "The time since a version was applied"},
    {"records", "/records", "Listed records"},
    {"disk_full", "/disk_full", "1 while the disk lacks room for a checkpoint and the log"},
    {"clock_skew_seconds", "/wall_ahead_of_feed_s", "This machine's wall clock less feed time"},
    {"takeovers_total", "/takeovers", "Times that this server became the broadcaster"},
    {"takeover_timeout_seconds", "/takeover_timeout_s",
     "The silence after which this server would take over"},
    {"busy_seconds_total", "/busy_s", "The broadcaster's time spent on versions, by stage", "stage"},
    {"silent_publishers", "/silent_publishers", "Publishers removed, or past their silence deadline"},
    {"unfinished_loads", "/unfinished_loads",
     "Loads that have committed their first batch and not their last"},
    {"log_quota_used_ratio", "/log/quota_used", "The share of the log's quota in use"},
    {"log_bytes_total", "/log/bytes", "Bytes of log entries applied"},
    {"connections", "/publishing/connections", "Publishers' open connections"},
    {"refused_connections_total", "/publishing/refused_connections", "Connections past the limit"},
    {"failed_logins_total", "/publishing/failed_logins", "Wrong names or credentials"},
    {"unanswered_batches", "/publishing/unanswered", "Batches taken here that await a receipt"},
    {"write_wait_seconds", "/publishing/lately/wait_s", "The longest that a write has lately waited here"},
    {"held_back_seconds", "/publishing/lately/held_back_s",
     "For how long a publisher has sent more than the feed took"},
    {"batches_total", "/publishing/batches", "Batches taken here, by receipt", "receipt"},
    {"writes_total", "/publishing/writes", "Writes taken here, refused or not, by publisher", "publisher"},
    {"air_rate_bits_per_second", "/air/rate_bits_per_s", "The link's configured rate"},
    {"air_bytes_total", "/air/bytes_sent", "Bytes sent, by use", "use"},
    {"air_cycle_seconds", "/air/cycle_s", "The time in which every item airs"},
    {"air_backlog_seconds", "/air/backlog_s", "How long the queued reports will take to send"},
    {"air_room_bytes", "/air/room_bytes", "The most bytes of changes that the next version may have"},
    {"air_page_budget_bytes", "/air/page_budget_bytes", "What terminals are counted on to have for pages"},
    {"air_market_bytes", "/air/market_bytes", "Every record once, as it is coded on air"},
    {"air_headroom_bytes", "/air/headroom_bytes",
     "What the market could grow by and still fit a terminal's cache"},
    {"air_first_read_wait_seconds", "/air/first_read_wait_s", "The expected wait for many new records",
     "section"},
    {"air_power_on_wait_seconds", "/air/power_on_wait_s", "The same from a terminal's power-on", "section"},
    {"air_repair_window_seconds", "/air/repair_window_s", "The longest gap that is repaired", "section"},
    {"air_repair_speed", "/air/repair_speed", "The seconds of a gap that are repaired in one second",
     "section"},
    {"air_history_versions", "/air/history_versions", "How far back the old values on air reach"},
    {"air_failed_sends_total", "/air/failed_sends", "Datagrams that the kernel refused"},
    {"uplink_loss_ratio", "/uplink/loss", "What the best of the other monitors loses from this server"},
    {"signing_key_serial", "/air/key_serial", "The signing key in use"},
    {"monitor_events_total", "/monitor", "What this server's monitor has received", "event"},
});

/// These are the broadcaster's figures. Their sources are in each of the status's channels.
constexpr auto kChannelMetrics = std::to_array<Metric>({
    {"channel_on_air", "/on_air", "1 while a monitor hears the channel", "channel"},
    {"channel_filling", "/filling", "1 while its keys are being copied to it", "channel"},
    {"channel_records", "/records", "Its listed records", "channel"},
    {"channel_heard_version", "/heard", "The last of its versions that a monitor has heard", "channel"},
    {"channel_unheard_seconds", "/unheard_s", "How long its oldest unheard report is overdue", "channel"},
    {"channel_cycle_seconds", "/cycle_s", "The time in which each of its items airs", "channel"},
    {"channel_backlog_seconds", "/backlog_s", "How long its queued reports will take to send", "channel"},
    {"channel_room_bytes", "/room_bytes", "The most bytes of changes that it may have in the next version",
     "channel"},
    {"channel_market_bytes", "/market_bytes", "Each of its records once, as it is coded on air", "channel"},
    {"channel_air_bytes_total", "/bytes_sent", "Bytes that the present broadcaster has sent on it",
     "channel"},
});

double number_in(const Json& value) {
  if (value.is_boolean()) return value.get<bool>() ? 1 : 0;
  return value.is_array() ? static_cast<double>(value.size()) : value.get<double>();
}

prometheus::MetricFamily family_of(const Metric& metric, const Json& source) {
  prometheus::MetricFamily family;
  family.name = "kestrel_server_" + std::string(metric.name);
  family.help = metric.help;
  family.type =
      metric.name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
  const auto add = [&](const Json& value) -> prometheus::ClientMetric& {
    prometheus::ClientMetric& sample = family.metric.emplace_back();
    sample.counter.value = sample.gauge.value = number_in(value);
    return sample;
  };
  if (metric.label == nullptr) {
    add(source);
  } else {
    for (const auto& [name, value] : source.items()) add(value).label.push_back({metric.label, name});
  }
  return family;
}

}  // namespace

std::string metrics_text(const std::string& status) {
  const Json json = Json::parse(status);
  std::vector<prometheus::MetricFamily> families;
  for (const Metric& metric : kMetrics) {
    const Json& source = json.at(Json::json_pointer(metric.source));
    if (!source.is_null()) families.push_back(family_of(metric, source));
  }
  for (const Metric& metric : kChannelMetrics) {
    Json by_name;
    for (const Json& channel : json.at("channels"))
      by_name[channel.at("name").get<std::string>()] = channel.at(Json::json_pointer(metric.source));
    if (!by_name.is_null()) families.push_back(family_of(metric, by_name));
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace kestrel::status
