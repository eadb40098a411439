// `kestrel terminal`: one cache for all the programs and browsers on a machine.
#include <spdlog/spdlog.h>

#include "cli/answer_text.h"
#include "cli/subcommand.h"
#include "cli/terminal_flags.h"
#include "gateway/gateway.h"
#include "os/clock.h"
#include "os/stop_signal.h"

namespace kestrel {
namespace {

constexpr Duration kLogInterval = std::chrono::milliseconds(500);

/// Looks only now and then, so that a flickering link cannot flood the log.
void log_changes(const Terminal& terminal) {
  for (TerminalStatus last = terminal.status(); !stop_requested(); sleep_until(local_now() + kLogInterval)) {
    TerminalStatus status = terminal.status();
    if (status.progress.cause != last.progress.cause) {
      const bool live = status.progress.readiness == Readiness::kLive;
      spdlog::info(
          "{}", live ? fmt::format("Live at version {}", status.stamp.version) : describe(status.progress));
    }
    for (const std::string& warning : status.warnings) {
      if (std::ranges::find(last.warnings, warning) == last.warnings.end()) spdlog::warn("{}", warning);
    }
    last = std::move(status);
  }
}

struct RunTerminal {
  TerminalFlags terminal_flags;
  std::string listen = "127.0.0.1:7800";

  void declare(CLI::App& app) {
    terminal_flags.declare(app);
    app.add_option("--listen", listen, "A loopback address for HTTP")->capture_default_str();
  }

  [[nodiscard]] int run() const {
    const HostPort address = HostPort::parse(listen);
    const std::unique_ptr<Terminal> terminal = terminal_flags.open();
    const Gateway gateway(*terminal, address);
    spdlog::info("Serving http://{}/", gateway.address().to_string());
    log_changes(*terminal);
    return 0;
  }
};

const Subcommand<RunTerminal> kTerminal(
    "terminal", "Listen to a feed, and serve it to this machine's programs and browsers");

}  // namespace
}  // namespace kestrel
