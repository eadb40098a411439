// `kestrel terminal`: one cache for all the programs and browsers on a machine.
#include <malloc.h>
#include <spdlog/spdlog.h>

#include <set>

#include "base/config/settings_table.h"
#include "base/http/page_server.h"
#include "base/os/clock.h"
#include "base/os/descriptor_limit.h"
#include "base/os/stop_signal.h"
#include "terminal/http/gateway.h"
#include "tools/cli/answer_text.h"
#include "tools/cli/daemon_address.h"
#include "tools/cli/file_reception.h"
#include "tools/cli/subcommand.h"
#include "tools/cli/terminal_flags.h"
#include "tools/upgrades/launcher.h"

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
void attend_until_stopped(const Terminal& terminal, const std::function<void(bool is_live)>& tend) {
  Instant trimmed = os::local_now();
  for (TerminalStatus last = terminal.status(); !os::stop_requested();
       os::sleep_until(os::local_now() + kLogInterval)) {
    TerminalStatus status = terminal.status();
    log_changes(last, status);
    tend(status.progress.readiness == Readiness::kLive);
    last = std::move(status);
    if (os::local_now() < trimmed + kTrimInterval) continue;
    malloc_trim(0);  // Gives back what large answers left behind.
    trimmed = os::local_now();
  }
}

void follow_channels(http::Tokens& tokens, const Terminal& terminal, const config::TerminalConfig& settings) {
  const auto names = [&terminal] {
    std::vector<std::string> all;
    std::ranges::transform(terminal.status().channels, std::back_inserter(all), &ChannelStatus::name);
    return all;
  };
  tokens.follow_channels(names, settings.state_folder / (config::feed_id_text(settings.feed) + ".channels"));
}

/// `problem` is what was last logged.
void reload_tokens(http::Tokens& tokens, std::string& problem) try {
  tokens.reload();
  problem.clear();
} catch (const std::runtime_error& error) {
  if (std::exchange(problem, error.what()) != error.what())
    spdlog::warn("The file of tokens cannot be used: {}", problem);
}

/// Tries the addresses before the terminal opens, since a program that runs one gives it up for the daemon.
class Addresses {
 public:
  /// Throws InputError if the daemon could not serve there.
  config::HostPort take(const char* option, const std::string& text, const http::Access* access) try {
    config::HostPort address = config::HostPort::parse(text);
    if (access != nullptr) access->check(address);
    if (address.port != 0 && !taken_.insert(address.to_string()).second)
      throw http::CannotListen(text + " is named twice");
    http::check_can_serve(address, access != nullptr ? access->tls : std::nullopt);
    return address;
  } catch (const http::CannotListen& error) {
    throw InputError(fmt::format("{}. Choose another with {}", error.what(), option));
  }

 private:
  std::set<std::string> taken_;
};

/// Keeps the daemon's address where programs look for it.
struct Announcer {
  const config::TerminalConfig& settings;
  os::Descriptor announcement;
  os::Descriptor service;
  bool warned = false;

  void to_users(const config::HostPort& taken) {
    try {
      service = announce_service(settings, taken);
    } catch (const std::system_error& error) {
      spdlog::warn("Other users' saves for sheets will need --daemon: {}", error.what());
    }
  }

  void to_all(const config::HostPort& taken) {
    if (service.get() < 0 && !warned) to_users(taken);
    try {
      announcement = announce_daemon(settings, taken);
    } catch (const std::system_error& error) {  // A full disk must not keep a terminal from starting.
      if (!std::exchange(warned, true))
        spdlog::warn("The address is not in the state folder: {}", error.what());
    }
  }
};

struct RunTerminal {
  TerminalFlags terminal_flags;
  std::string listen = "127.0.0.1:7800";
  std::string local_listen;
  std::string metrics_listen;
  http::TlsFiles tls;
  std::string token_file;
  std::vector<std::string> origins;
  std::uint64_t files_quota = 256'000'000;

  void declare(CLI::App& app) {
    terminal_flags.declare(app);
    app.add_option("--listen", listen, "The address for HTTP. Off loopback it needs TLS and tokens")
        ->capture_default_str();
    auto* certificate =
        app.add_option("--tls-certificate", tls.certificate, "A PEM file, to serve HTTPS there");
    certificate->needs(app.add_option("--tls-key", tls.key, "Its key")->needs(certificate));
    auto* tokens =
        app.add_option("--tokens", token_file, "A file from `kestrel token`. Each call there then needs one");
    app.add_option("--local-listen", local_listen, "A second, loopback address that needs neither")
        ->needs(tokens);
    app.add_option("--allow-origin", origins, "A site whose pages may call, such as https://desk.example")
        ->allow_extra_args(false);
    app.add_option("--metrics-listen", metrics_listen,
                   "A host:port that serves /metrics alone, and need not be loopback");
    app.add_option("--files-quota", files_quota, "The most bytes of disk for files from the air")
        ->check(CLI::NonNegativeNumber)
        ->capture_default_str();
  }

  [[nodiscard]] http::Access main_access() const {
    http::Access access{.origins = origins};
    if (!tls.certificate.empty()) access.tls = tls;
    if (!token_file.empty()) access.tokens = std::make_shared<http::Tokens>(token_file);
    return access;
  }

  [[nodiscard]] int run() const {
    const config::TerminalConfig settings = terminal_flags.settings();
    upgrades::launch_daemon(settings.state_folder);
    http::Access access = main_access();
    http::Access local_access;
    Addresses addresses;
    const config::HostPort address = addresses.take("--listen", listen, &access);
    std::optional<config::HostPort> local_address;
    if (!local_listen.empty()) local_address = addresses.take("--local-listen", local_listen, &local_access);
    std::optional<config::HostPort> metrics_address;
    if (!metrics_listen.empty())
      metrics_address = addresses.take("--metrics-listen", metrics_listen, nullptr);
    os::raise_descriptor_limit();
    inbox::FileReceiver receiver(
        {inbox::files_folder(settings.state_folder), {settings.feed, settings.root_key}, files_quota});
    const std::unique_ptr<Terminal> terminal = terminal_flags.open(
        {.wrap_source = std::bind_front(&inbox::FileReceiver::tap, &receiver), .sharing = Sharing::kMachine});
    FileReception files(receiver, valuation::own_layout_folder());
    if (access.tokens) follow_channels(*access.tokens, *terminal, settings);
    access.secret_file = local_access.secret_file = settings.state_folder / "page.key";
    Announcer announcer{settings};
    const http::OnListening announce = std::bind_front(&Announcer::to_all, &announcer);
    const http::OnListening announce_to_users = std::bind_front(&Announcer::to_users, &announcer);
    const http::LayoutFolders layouts{valuation::firm_layout_folder(terminal_flags.config),
                                      valuation::own_layout_folder(), settings.state_folder / "layouts",
                                      geteuid()};
    // Whoever has had an answer over HTTP must also find the daemon by its state folder.
    const bool is_open = !access.tls && !access.tokens;
    const http::Gateway gateway(*terminal, settings.feed, layouts, address, access,
                                is_open ? announce : http::OnListening(), files.routes());
    spdlog::info("Serving {}://{}/", access.tls ? "https" : "http", gateway.address().to_string());
    std::optional<http::Gateway> local;
    if (local_address) {
      local.emplace(*terminal, settings.feed, layouts, *local_address, local_access, announce_to_users,
                    files.routes());
      spdlog::info("Serving http://{}/", local->address().to_string());
    }
    std::optional<http::PageServer> metrics;
    if (metrics_address) {
      const auto page = [&] { return http::Reply{gateway.metrics(), 200, http::kMetricsType}; };
      metrics.emplace(*metrics_address, http::PageServer::Pages{{"/metrics", page}});
      spdlog::info("Serving http://{}/metrics", metrics_address->to_string());
    }
    std::string token_problem;
    attend_until_stopped(*terminal, [&](bool is_live) {
      files.follow(*terminal);
      files.log_changes();
      upgrades::note_end_of_trial(settings.state_folder);
      if (access.tokens) reload_tokens(*access.tokens, token_problem);
      if (is_live && is_open && lacks_announcement(settings)) announce(gateway.address());
    });
    return 0;
  }
};

const Subcommand<RunTerminal> kTerminal(
    "terminal", "Listen to a feed, and serve it to this machine's programs and browsers");

}  // namespace
}  // namespace kestrel::cli
