// `kestrel upgrade`: installs the releases that the daemon has received, or says what an upgrade by hand
// takes.
#include <spdlog/spdlog.h>

#include "base/config/terminal_config.h"
#include "base/os/clock.h"
#include "base/os/stop_signal.h"
#include "tools/cli/program.h"
#include "tools/cli/subcommand.h"
#include "tools/upgrades/daemon_service.h"
#include "tools/upgrades/installer.h"
#include "tools/upgrades/upgrade_steps.h"

namespace kestrel::cli {
namespace {

constexpr Duration kBetweenLooksAtAir = std::chrono::seconds(1);
/// Any stray packet in a fade looks like another air, so a changeover that fails is tried ever more seldom.
constexpr Duration kFirstChangeoverPause = std::chrono::seconds(15);
constexpr Duration kLongestChangeoverPause = std::chrono::minutes(15);

int report_outcome(const upgrades::Outcome& outcome) {
  const bool went_back = outcome.kind == upgrades::Outcome::Kind::kWentBack;
  spdlog::log(went_back ? spdlog::level::err : spdlog::level::info, "{}", outcome.sentence);
  return went_back ? 1 : 0;
}

struct Upgrade {
  std::filesystem::path terminal_file = "/etc/kestrel/terminal.toml";
  std::filesystem::path state_folder = "/var/lib/kestrel-terminal";
  std::filesystem::path releases = upgrades::kUsualReleases;
  std::string daemon = "127.0.0.1:7800";
  std::string restart = "systemctl restart kestrel-terminal.service";
  double patience_seconds = 600;
  double probation_seconds = 60;
  std::filesystem::path checked;
  /// Null for `follow`.
  upgrades::Outcome (upgrades::Installer::*step)() = nullptr;

  void declare(CLI::App& app) {
    app.add_option("--check", checked,
                   "Print the steps that an upgrade takes for a feed's, server's or terminal's folder")
        ->check(CLI::ExistingPath);
    app.require_subcommand(0, 1)->callback([this, &app] {
      if (checked.empty() == app.get_subcommands().empty())
        throw CLI::RequiredError("Either --check or a subcommand");
    });
    const auto add = [&](const char* name, decltype(step) chosen, const char* summary) {
      CLI::App* command = app.add_subcommand(name, summary)->callback([this, chosen] { step = chosen; });
      command->option_defaults()->always_capture_default();
      command->add_option("--config", terminal_file, "The feed's terminal.toml");
      command->add_option("--state", state_folder, "The daemon's state folder");
      command->add_option("--releases", releases, "Where releases are kept: the daemon's KESTREL_RELEASES");
      command->add_option("--daemon", daemon, "The daemon's address that needs no TLS or token");
      command->add_option("--restart", restart, "The shell command that restarts the daemon");
      command->add_option("--patience", patience_seconds, "Seconds in which a release must read the feed")
          ->check(CLI::Range(1.0, 86'400.0));
      command->add_option("--probation", probation_seconds, "Seconds for which it must go on reading")
          ->check(CLI::Range(0.0, 86'400.0));
    };
    add("install", &upgrades::Installer::upgrade,
        "Try the release that the air offers, and go back if it fails");
    add("back", &upgrades::Installer::go_back, "Return to the release before the present one");
    add("follow", nullptr, "Wait for the air to change its format, and then try a release that reads it");
  }

  [[nodiscard]] upgrades::Outcome take_step(decltype(step) chosen, const config::TerminalConfig& config,
                                            upgrades::Service& service) const {
    upgrades::Installer installer(upgrades::ReleaseFolder(upgrades::guarded_path(releases)), state_folder,
                                  {config.feed, config.root_key}, service);
    return (installer.*chosen)();
  }

  void follow(const config::TerminalConfig& config, upgrades::Service& service) const {
    Duration pause = kFirstChangeoverPause;
    for (Instant due; !os::stop_requested(); os::sleep_until(os::local_now() + kBetweenLooksAtAir)) {
      if (os::local_now() < due) continue;
      if (!service.hears_other_air()) {
        pause = kFirstChangeoverPause;
        continue;
      }
      try {
        const upgrades::Outcome outcome = take_step(&upgrades::Installer::change_over, config, service);
        report_outcome(outcome);
        if (outcome.kind == upgrades::Outcome::Kind::kInstalled) continue;
      } catch (const std::runtime_error& error) {
        spdlog::error("{}", error.what());
      }
      due = os::local_now() + std::exchange(pause, std::min(2 * pause, kLongestChangeoverPause));
    }
  }

  [[nodiscard]] int run() const {
    if (!checked.empty()) {
      fmt::print("{}", upgrades::upgrade_steps_text(checked, feeds_upgrade_steps));
      return 0;
    }
    os::catch_stop_signals();
    // Its folder comes first, or another user's link could choose the root key.
    upgrades::guarded_path(absolute(terminal_file).parent_path());
    const config::TerminalConfig config = config::load_terminal_config(upgrades::guarded_path(terminal_file));
    upgrades::DaemonService service({config::HostPort::parse(daemon), config.feed, restart,
                                     from_seconds(patience_seconds), from_seconds(probation_seconds)});
    if (step != nullptr) return report_outcome(take_step(step, config, service));
    follow(config, service);
    return 0;
  }
};

const Subcommand<Upgrade> kUpgrade("upgrade",
                                   "Install a release from the air, or list the steps of an upgrade");

}  // namespace
}  // namespace kestrel::cli
