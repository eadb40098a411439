#include "terminal/http/http_output.h"

#include <fmt/format.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include "base/os/clock.h"
#include "base/os/waits.h"
#include "terminal/runtime/standing.h"

namespace kestrel::http {
namespace {

constexpr Duration kHeartbeat = std::chrono::seconds(1);
constexpr Duration kGlance = std::chrono::milliseconds(250);

prometheus::MetricFamily metric(std::string_view name, std::string_view help, double value,
                                bool cumulative = false) {
  prometheus::ClientMetric sample;
  sample.counter.value = value;
  sample.gauge.value = value;
  return {"kestrel_terminal_" + std::string(name) + (cumulative ? "_total" : ""),
          std::string(help),
          cumulative ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge,
          {sample}};
}

void add_channel_metrics(const std::vector<ChannelStatus>& channels,
                         std::vector<prometheus::MetricFamily>& families) {
  const auto add = [&](std::string_view name, std::string_view meaning, bool cumulative, auto value_of) {
    prometheus::MetricFamily& family = families.emplace_back(metric(name, meaning, 0, cumulative));
    family.metric.clear();
    for (const ChannelStatus& channel : channels) {
      if (!channel.progress) continue;
      const auto value = static_cast<double>(std::invoke(value_of, channel));
      family.metric.push_back(metric(name, meaning, value, cumulative).metric.front());
      family.metric.back().label = {{"channel", channel.name}};
    }
  };
  add("channel_live", "1 while reads of the channel can be answered", false,
      [](const ChannelStatus& channel) {
        return channel.progress && channel.progress->readiness == Readiness::kLive;
      });
  add("channel_version", "The channel's newest version", false, &ChannelStatus::version);
  add("channel_pages_on_air", "The channel's pages", false, &ChannelStatus::pages_on_air);
  add("channel_pages_held", "Those that are in the cache and current", false, &ChannelStatus::pages_held);
  add("channel_cache_bytes", "Memory that the channel uses", false, &ChannelStatus::cache_bytes);
  add("channel_datagrams", "Datagrams received on the channel", true, &ChannelStatus::datagrams);
  add("channel_gaps", "Times that the channel missed a version or fell silent", true, &ChannelStatus::gaps);
}

prometheus::MetricFamily by_token(std::string_view name, std::string_view help, const TokenUses& uses,
                                  std::atomic<std::uint64_t> TokenUse::*count) {
  prometheus::MetricFamily family = metric(name, help, 0, true);
  family.metric.clear();
  for (const auto& [token, use] : uses) {
    prometheus::ClientMetric& sample = family.metric.emplace_back();
    sample.label = {{"token", token}};
    sample.counter.value = static_cast<double>((*use).*count);
  }
  return family;
}

}  // namespace

Reply reply_to_failure(const std::exception_ptr& failure) {
  try {
    std::rethrow_exception(failure);
  } catch (const Unavailable& error) {
    return {forms::to_json(error.progress()), 503};
  } catch (const Cancelled& error) {
    return {forms::failure_json("cancelled", error.what()), 503};
  } catch (const Aborted& error) {
    return {forms::to_json(error), 409};
  } catch (const HttpRefusal& error) {
    return {forms::failure_json("refused", error.what(), error.status() == 429), error.status()};
  } catch (const Refused& error) {
    return {forms::refusal_json("terminal", error.what()), 400};
  } catch (const valuation::UnusableRules& error) {
    return {forms::refusal_json("rules", error.what()), 400};
  } catch (const InputError& error) {
    return {forms::failure_json("refused", error.what()), 400};
  } catch (const std::exception& error) {
    return {forms::failure_json("failed", error.what()), 500};
  }
}

Reply dated(Reply live, const Client& client, Duration max_age) {
  const Duration now = os::local_now() - Instant();
  live.body.insert(live.body.size() - 1,
                   fmt::format(R"({}{}"{}{}"{}{}")", kElapsedMember, client.elapsed().count(), kMaxAgeMember,
                               max_age.count(), kSentMember, now.count()));
  return live;
}

void stream(Client& caller, const Terminal& terminal, Duration interval, const NextUpdate& next,
            const std::function<bool()>& has_more) {
  const std::stop_token stop = caller.stop_token();
  bool sent_live = false;
  std::uint16_t channels = 0;
  for (Instant due;;) {
    const Instant heartbeat = os::local_now() + kHeartbeat;
    for (Duration rest; (rest = std::min(due, heartbeat) - os::local_now()) > Duration{};) {
      if (os::stopped_during(std::min(rest, kGlance), stop)) throw Cancelled("the call was cancelled");
      if (rest > kGlance && sent_live && runtime::is_any_stale(terminal.status(), channels)) due = {};
    }
    if (stop.stop_requested()) throw Cancelled("the call was cancelled");
    std::optional<Reply> update =
        due > heartbeat ? std::nullopt
                        : next(Wait(std::max(heartbeat - os::local_now(), Duration{}), stop), channels);
    if (update) {
      const Instant now = os::local_now();
      sent_live = update->body.starts_with(R"({"state":"live",)");
      due = now + (sent_live ? interval : std::min(interval, kHeartbeat));
      if (sent_live && has_more && has_more()) due = now;
    }
    caller.send_line(update ? std::move(update->body) : "");
  }
}

std::string metrics_text(const TerminalStatus& status, std::size_t open_calls, const TokenUses& uses) {
  std::vector<prometheus::MetricFamily> families = {
      metric("state", "1, labelled with the present state and its cause", 1),
      metric("live", "1 while the terminal can answer",
             status.progress.readiness == Readiness::kLive ? 1 : 0),
      metric("lineage", "The lineage of the newest version", static_cast<double>(status.stamp.lineage)),
      metric("version", "The newest version", static_cast<double>(status.stamp.version)),
      metric("age_seconds", "The age of the newest version", seconds(status.stamp.age)),
      metric("cycle_seconds", "The cycle that the feed announces", seconds(status.cycle)),
      metric("clock_skew_seconds", "How far the wall clock and the feed disagree",
             seconds(status.clock_skew)),
      metric("warnings", "Things to fix, which /v1/status lists",
             static_cast<double>(status.warnings.size())),
      metric("open_calls", "HTTP reads and watches under way", static_cast<double>(open_calls)),
  };
  families.front().metric.front().label = {{"state", std::string(name_of(status.progress.readiness))},
                                           {"cause", std::string(name_of(status.progress.cause))}};
  for (const Reading& reading : status.readings) {
    families.push_back(
        metric(reading.name, reading.meaning, static_cast<double>(reading.value), reading.cumulative));
  }
  add_channel_metrics(status.channels, families);
  if (!uses.empty()) {
    families.push_back(by_token("token_requests", "Requests made with a token", uses, &TokenUse::requests));
    families.push_back(
        by_token("token_answers", "Answers, pieces and updates that it was sent", uses, &TokenUse::answers));
    families.push_back(
        by_token("token_records", "The listed records and positions in those", uses, &TokenUse::records));
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace kestrel::http
