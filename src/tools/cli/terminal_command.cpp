// `kestrel terminal`: one cache for all the programs and browsers on a machine.
#include <malloc.h>
#include <spdlog/spdlog.h>

#include "base/http/page_server.h"
#include "base/os/clock.h"
#include "base/os/descriptor_limit.h"
#include "base/os/stop_signal.h"
#include "terminal/http/gateway.h"
#include "tools/cli/answer_text.h"
#include "tools/cli/daemon_address.h"
#include "tools/cli/subcommand.h"
#include "tools/cli/terminal_flags.h"

namespace kestrel::cli {
namespace {

constexpr Duration kLogInterval = std::chrono::milliseconds(500);
constexpr Duration kTrimInterval = std::chrono::minutes(1);

void log_changes(const TerminalStatus& last, const TerminalStatus& status) {
  if (status.progress.cause != last.progress.cause) {
    const bool live = status.progress.readiness == Readiness::kLive;
    spdlog::info("{}",
                 live ? fmt::format("Live at version {}", status.stamp.version) : describe(status.progress));
  }
  for (const std::string& warning : status.warnings) {
    if (std::ranges::find(last.warnings, warning) == last.warnings.end()) spdlog::warn("{}", warning);
  }
}

/// Looks only now and then, so that a flickering link cannot flood the log.
void attend_until_stopped(const Terminal& terminal, const std::function<void()>& while_live) {
  Instant trimmed = os::local_now();
  for (TerminalStatus last = terminal.status(); !os::stop_requested();
       os::sleep_until(os::local_now() + kLogInterval)) {
    TerminalStatus status = terminal.status();
    log_changes(last, status);
    if (status.progress.readiness == Readiness::kLive) while_live();
    last = std::move(status);
    if (os::local_now() < trimmed + kTrimInterval) continue;
    malloc_trim(0);  // Gives back what large answers left behind.
    trimmed = os::local_now();
  }
}

struct RunTerminal {
  TerminalFlags terminal_flags;
  std::string listen = "127.0.0.1:7800";
  std::string metrics_listen;

  void declare(CLI::App& app) {
    terminal_flags.declare(app);
    app.add_option("--listen", listen, "A loopback address for HTTP")->capture_default_str();
    app.add_option("--metrics-listen", metrics_listen,
                   "A host:port that serves /metrics alone, and need not be loopback");
  }

  [[nodiscard]] int run() const {
    const config::HostPort address = config::HostPort::parse(listen);
    const std::optional<config::HostPort> metrics_address =
        metrics_listen.empty() ? std::nullopt : std::optional(config::HostPort::parse(metrics_listen));
    os::raise_descriptor_limit();
    const std::unique_ptr<Terminal> terminal = terminal_flags.open(Sharing::kMachine);
    const config::TerminalConfig settings = terminal_flags.settings();
    os::Descriptor announcement;
    bool warned = false;
    const auto announce = [&](const config::HostPort& taken) {
      try {
        announcement = announce_daemon(settings, taken);
      } catch (const std::system_error& error) {  // A full disk must not keep a terminal from starting.
        if (!std::exchange(warned, true))
          spdlog::warn("`read` and `value` will need --daemon: {}", error.what());
      }
    };
    const http::LayoutFolders layouts{valuation::firm_layout_folder(terminal_flags.config),
                                      valuation::own_layout_folder(), settings.state_folder / "layouts",
                                      geteuid()};
    // Whoever has had an answer over HTTP must also find the daemon by its state folder.
    const http::Gateway gateway(*terminal, settings.feed, layouts, address, announce);
    spdlog::info("Serving http://{}/", gateway.address().to_string());
    std::optional<http::PageServer> metrics;
    if (metrics_address) {
      const auto page = [&] { return http::Reply{gateway.metrics(), 200, http::kMetricsType}; };
      metrics.emplace(*metrics_address, http::PageServer::Pages{{"/metrics", page}});
      spdlog::info("Serving http://{}/metrics", metrics_address->to_string());
    }
    attend_until_stopped(*terminal, [&] {
      if (lacks_announcement(settings)) announce(gateway.address());
    });
    return 0;
  }
};

const Subcommand<RunTerminal> kTerminal(
    "terminal", "Listen to a feed, and serve it to this machine's programs and browsers");

}  // namespace
}  // namespace kestrel::cli
