#include "server/status/server_reports.h"

#include <future>

#include "base/os/waits.h"
#include "server/peers/peer_calls.h"

namespace kestrel::status {
namespace {

constexpr Duration kAnswerTimeout = std::chrono::seconds(1);
constexpr Duration kPollInterval = std::chrono::milliseconds(500);

Report ask(peers::PeerClient& server, const std::string& name) {
  try {
    return Report::parse(server.ask(peers::PeerRequest::kStatus, {}, kAnswerTimeout));
  } catch (const peers::PeerError& error) {
    return missing_report(name, error.what());
  } catch (const Report::exception& error) {
    return missing_report(name, error.what());
  }
}

}  // namespace

std::vector<Report> gather_reports(const settings::ServerConfig& config) {
  std::vector<std::future<Report>> calls;
  calls.reserve(config.servers.size());
  for (const settings::ServerAddress& server : config.servers) {
    calls.push_back(std::async(std::launch::async, [&] {
      peers::PeerClient client(config, server);
      return ask(client, server.name);
    }));
  }
  std::vector<Report> reports;
  reports.reserve(calls.size());
  for (std::future<Report>& call : calls) reports.push_back(call.get());
  return reports;
}

PeerReports::PeerReports(const settings::ServerConfig& config) : config_(config) {
  for (const settings::ServerAddress& server : config.servers)
    latest_.push_back(missing_report(server.name, "it has not answered yet"));
  for (std::size_t server = 0; server < config.servers.size(); ++server) {
    if (config.servers[server].name == config.name) continue;
    threads_.emplace_back([this, server, client = peers::PeerClient(config, config.servers[server])](
                              const std::stop_token& stop) mutable {
      do {
        Report report = ask(client, config_.servers[server].name);
        const std::scoped_lock lock(mutex_);
        latest_[server] = std::move(report);
      } while (!os::stopped_during(kPollInterval, stop));
    });
  }
}

PeerReports::~PeerReports() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

std::vector<Report> PeerReports::with(const Report& own) const {
  const std::scoped_lock lock(mutex_);
  std::vector<Report> reports = latest_;
  for (Report& report : reports) {
    if (report.at("name") == config_.name) report = own;
  }
  return reports;
}

}  // namespace kestrel::status
