#include "lab/bench/run/servers.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include "base/os/file.h"
#include "lab/bench/recording/process_usage.h"
#include "lab/bench/run/feed_options.h"

namespace kestrel::lab::bench {
namespace {

constexpr std::uint16_t kFirstPort = 7400;
constexpr std::uint16_t kPortsPerServer = 10;
constexpr const char* kLinkAddress = "127.0.0.1:7701";
constexpr const char* kMonitorGroup = "239.255.77.1:7700";
constexpr const char* kTerminalGroup = "239.255.77.2:7702";

/// Terminals hear the air after the link's delay, and so on another group than the monitors.
void point_terminals_at_downlink(const std::filesystem::path& file, Duration delay) {
  toml::table settings = toml::parse_file(file.string());
  settings.insert_or_assign("lines",
                            toml::array{toml::table{{"address", kTerminalGroup}, {"interface", "lo"}}});
  settings.insert_or_assign("link_delay_ms", delay / std::chrono::milliseconds(1));
  std::ofstream(file) << settings << '\n';
}

os::UdpSender multicast_to(const char* group) {
  return link::air_sender({os::UdpAddress::parse(group)}, "lo");
}

}  // namespace

Servers::Servers(const std::filesystem::path& workload, const workload::LinkProfile& link,
                 const Network& network, std::filesystem::path folder, const std::filesystem::path& saved,
                 bool encrypted)
    : network_(network), folder_(std::move(folder)), processes_(network.size()) {
  std::vector<std::string> hosts;
  std::vector<std::string> sites;
  for (std::size_t server = 0; server < size(); ++server) {
    hosts.push_back(network.address(server));
    sites.emplace_back(1, static_cast<char>('A' + network.sites().site_of(server)));
  }
  CommandLine options = workload_options(workload, link);
  const auto option = [&options](const char* name, const auto& value) {
    options.insert(options.end(), {name, fmt::to_string(value)});
  };
  if (encrypted) options.emplace_back("--encrypted");
  option("--servers", size());
  option("--hosts", fmt::format("{}", fmt::join(hosts, ",")));
  if (network.sites().count() > 1) option("--sites", fmt::join(sites, ","));
  option("--port", kFirstPort);
  option("--group", kMonitorGroup);
  option("--interface", "lo");
  option("--send-to", kLinkAddress);
  create(write_whole_schema(workload, link.channels, folder_.parent_path() / "schema.json"), options, saved);
  point_terminals_at_downlink(
      terminal_file(), link.delay + std::ranges::min(std::span(link.skews).first(link.channels.count())));
}

void Servers::create(const std::filesystem::path& schema, const CommandLine& options,
                     const std::filesystem::path& saved) {
  const std::filesystem::path log = folder_.parent_path() / "create.out";
  const std::string wanted = fmt::format("{}", fmt::join(options, " "));
  if (!saved.empty() && exists(saved / "options")) {
    if (const std::string made(as_text(os::read_file(saved / "options"))); made != wanted)
      throw InputError(
          fmt::format("{} was created with {}, and this run needs {}", saved.string(), made, wanted));
    return run_to_end({"cp", "-aT", saved / "feed", folder_}, log);
  }
  if (!saved.empty() && !create_directories(saved) && !is_empty(saved))
    throw InputError(saved.string() + " is not empty, and holds no feed of the bench's");
  CommandLine command = {sibling_program("kestrel"), "create", folder_, "--schema", schema, "--no-witness"};
  command.insert(command.end(), options.begin(), options.end());
  const recording::Time began = recording::now();
  run_to_end(command, log);
  creating_time_ = recording::now() - began;
  if (saved.empty()) return;
  run_to_end({"cp", "-aT", folder_, saved / "feed"}, log);
  std::ofstream(saved / "options") << wanted;
}

std::filesystem::path Servers::bundle(std::size_t server) const {
  return folder_ / fmt::format("s{}", server + 1);
}

os::UdpAddress Servers::address(std::size_t server) const {
  return os::UdpAddress::parse(
      fmt::format("{}:{}", network_.address(server), kFirstPort + kPortsPerServer * server));
}

std::map<std::size_t, os::UdpAddress> Servers::addresses() const {
  std::map<std::size_t, os::UdpAddress> addresses;
  for (std::size_t server = 0; server < size(); ++server) {
    if (process(server) != nullptr) addresses.emplace(server, address(server));
  }
  return addresses;
}

std::vector<link::Uplink> Servers::open_uplinks() const {
  std::vector<link::Uplink> uplinks;
  for (std::size_t host = 0; host < (network_.separate() ? size() : 1); ++host) {
    network_.on_host(host, [&uplinks] {
      uplinks.push_back({os::LineReceiver({os::UdpAddress::parse(kLinkAddress)}, wire::is_for_second_port),
                         multicast_to(kMonitorGroup)});
    });
  }
  return uplinks;
}

os::UdpSender Servers::open_downlink() { return multicast_to(kTerminalGroup); }

void Servers::set_air(std::string_view setting, double value) {
  for (std::size_t server = 0; server < size(); ++server) {
    const std::filesystem::path file = bundle(server) / "server.toml";
    toml::table settings = toml::parse_file(file.string());
    settings["air"].ref<toml::table>().insert_or_assign(setting, value);
    std::ofstream(file) << settings << '\n';
  }
}

void Servers::start(std::size_t server) {
  kill(server);
  network_.on_host(server, [&] {
    processes_[server] = std::make_unique<Process>(
        CommandLine{sibling_program("kestrel"), "serve", "--config", bundle(server) / "server.toml"},
        folder_.parent_path() / fmt::format("server-{}.out", server + 1));
  });
}

void Servers::kill(std::size_t server) { processes_[server].reset(); }

std::vector<std::string> Servers::supervise() {
  std::vector<std::string> endings;
  for (std::size_t server = 0; server < size(); ++server) {
    Process* running = process(server);
    if (running == nullptr) continue;
    const recording::ProcessUsage usage = recording::usage_of(running->id());
    peak_resident_bytes_ = std::max(peak_resident_bytes_, usage.peak_resident_bytes);
    processor_time_ = std::max(processor_time_, usage.processor);
    if (!running->exit_status()) continue;
    endings.push_back(fmt::format("server {}: {}", server + 1, running->obituary()));
    start(server);
  }
  return endings;
}

}  // namespace kestrel::lab::bench
