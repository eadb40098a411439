#include "server/status/server_reports.h"

#include <future>

#include "base/os/waits.h"
#include "server/peers/peer_calls.h"

namespace kestrel::status {
namespace {

constexpr Duration kAnswerTimeout = std::chrono::seconds(1);
constexpr Duration kPollInterval = std::chrono::milliseconds(500);

Report ask(peers::PeerClient& server, const std::string& name, const std::stop_token& stop = {}) {
  try {
    return Report::parse(server.ask(peers::PeerRequest::kStatus, {}, kAnswerTimeout, stop));
  } catch (const peers::PeerError& error) {
    return missing_report(name, error.what());
  } catch (const Report::exception& error) {
    return missing_report(name, error.what());
  }
}

std::vector<Report> ask_each(const settings::ServerConfig& config,
                             const std::vector<settings::ServerAddress>& servers,
                             bool broadcaster_is_enough) {
  const auto prompt = std::chrono::steady_clock::now() + kAnswerTimeout;
  std::stop_source enough;
  std::vector<std::shared_future<Report>> calls;
  calls.reserve(servers.size());
  for (const settings::ServerAddress& server : servers) {
    calls.emplace_back(std::async(std::launch::async, [&] {
      peers::PeerClient client(config, server);
      return ask(client, server.name, enough.get_token());
    }));
  }
  const auto broadcasts = [&](const std::shared_future<Report>& call) {
    return call.wait_until(prompt) == std::future_status::ready && call.get().at("role") == "broadcaster";
  };
  if (broadcaster_is_enough) {
    for (const std::shared_future<Report>& call : calls) call.wait_until(prompt);
    if (std::ranges::any_of(calls, broadcasts)) enough.request_stop();
  }
  std::vector<Report> reports;
  reports.reserve(calls.size());
  for (const std::shared_future<Report>& call : calls) reports.push_back(call.get());
  return reports;
}

}  // namespace

std::vector<Report> gather_reports(const settings::ServerConfig& config) {
  return gather_reports(config, config.servers);
}

std::vector<Report> gather_reports(const settings::ServerConfig& config,
                                   const std::vector<settings::ServerAddress>& servers) {
  return ask_each(config, servers, false);
}

std::vector<Report> seek_broadcaster(const settings::ServerConfig& config) {
  return ask_each(config, config.servers, true);
}

PeerReports::PeerReports(const settings::ServerConfig& config)
    : config_(config), threads_(config, std::bind_front(&PeerReports::keep_asking, this)) {}

void PeerReports::keep_asking(const std::string& name, peers::PeerClient& peer, const std::stop_token& stop) {
  do {
    Report report = ask(peer, name);
    const std::scoped_lock lock(mutex_);
    latest_[name] = std::move(report);
  } while (!os::stopped_during(kPollInterval, stop));
  const std::scoped_lock lock(mutex_);
  latest_.erase(name);
}

std::vector<Report> PeerReports::with(const Report& own) const {
  const std::scoped_lock lock(mutex_);
  std::vector<Report> reports;
  for (const std::string& name : config_.list().names()) {
    if (const auto found = latest_.find(name); found != latest_.end()) {
      reports.push_back(found->second);
    } else {
      reports.push_back(name == config_.name ? own : missing_report(name, "it has not answered yet"));
    }
  }
  return reports;
}

}  // namespace kestrel::status
