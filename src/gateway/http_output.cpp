#include "gateway/http_output.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include "gateway/http_input.h"
#include "os/clock.h"
#include "os/waits.h"

namespace kestrel::gateway {
namespace {

constexpr Duration kHeartbeat = std::chrono::seconds(1);

std::pair<int, std::string> describe(const std::exception_ptr& failure) {
  try {
    std::rethrow_exception(failure);
  } catch (const Unavailable& error) {
    return {503, to_json(error.progress())};
  } catch (const Cancelled& error) {
    return {503, failure_json("cancelled", error.what())};
  } catch (const Aborted& error) {
    return {409, failure_json("aborted", error.what())};
  } catch (const TooLarge& error) {
    return {413, failure_json("refused", error.what())};
  } catch (const Refused& error) {
    return {400, failure_json("refused", error.what())};
  } catch (const InputError& error) {
    return {400, failure_json("refused", error.what())};
  } catch (const std::exception& error) {
    return {500, failure_json("failed", error.what())};
  }
}

bool write_line(httplib::DataSink& sink, std::string line) {
  line += '\n';
  return sink.write(line.data(), line.size());
}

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

}  // namespace

void reply(httplib::Response& response, int status, std::string json) {
  response.status = status;
  response.body = std::move(json);
  // With the charset, httplib does not compress it, which on loopback would only cost time.
  response.set_header("Content-Type", "application/json; charset=utf-8");
}

void reply_to_failure(httplib::Response& response, const std::exception_ptr& failure) {
  auto [status, json] = describe(failure);
  reply(response, status, std::move(json));
}

void stream(httplib::Response& response, NextUpdate next, Duration interval, const std::stop_token& stop) {
  auto provide = [next = std::move(next), interval, stop, due = Instant()](std::size_t,
                                                                           httplib::DataSink& sink) mutable {
    try {
      const Duration rest = due - local_now();
      if (rest > Duration{} && stopped_during(std::min(rest, kHeartbeat), stop)) return false;
      const std::optional<std::string> update =
          rest > kHeartbeat ? std::nullopt : next(Wait(kHeartbeat, stop));
      if (update) due = local_now() + interval;
      return write_line(sink, update.value_or(""));
    } catch (const std::exception&) {
      write_line(sink, describe(std::current_exception()).second);
      sink.done();
      return true;
    }
  };
  response.set_chunked_content_provider("application/x-ndjson", std::move(provide));
}

std::string metrics_text(const TerminalStatus& status, std::size_t open_calls) {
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
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace kestrel::gateway
