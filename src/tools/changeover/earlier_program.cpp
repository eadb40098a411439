#include "tools/changeover/earlier_program.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <toml++/toml.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <sstream>

#include "base/os/clock.h"
#include "base/os/file.h"
#include "base/os/udp_receiver.h"
#include "base/record/text.h"

namespace kestrel::changeover {
namespace {

/// Its floor is on disk before each answer, so a kill loses only a cache that this release cannot use.
constexpr Duration kLongestStop = std::chrono::seconds(3);

LineRepeater::Destinations free_ports_for_unicast(const std::vector<config::TerminalLine>& lines) {
  LineRepeater::Destinations ports;
  std::vector<os::UdpReceiver> held;
  for (std::size_t number = 0; number < lines.size(); ++number) {
    if (config::is_multicast(lines[number].address.host)) continue;
    held.emplace_back(os::ListenSettings{.address = {INADDR_LOOPBACK, 0}});
    ports[static_cast<std::uint8_t>(number)] = held.back().address();
  }
  return ports;
}

/// It refuses a file with any setting that came after it, and its feed has one channel.
std::string earlier_settings(const config::TerminalConfig& settings,
                             const LineRepeater::Destinations& ports) {
  toml::array lines;
  for (std::size_t number = 0; number < settings.lines.size(); ++number) {
    const config::TerminalLine& line = settings.lines[number];
    if (!line.channels.has(kRestChannel)) continue;
    toml::table entry{{"address", line.address.to_string()}, {"interface", line.interface}};
    toml::array sources;
    sources.insert(sources.end(), line.sources.begin(), line.sources.end());
    if (!sources.empty()) entry.insert("sources", sources);
    const auto port = ports.find(static_cast<std::uint8_t>(number));
    lines.push_back(port == ports.end() ? entry : toml::table{{"address", port->second.text()}});
  }
  const auto milliseconds = [](Duration span) { return span / std::chrono::milliseconds(1); };
  std::ostringstream text;
  text << toml::table{{"feed_id", fmt::format("{:016x}", settings.feed)},
                      {"root_key", to_hex(as_text(settings.root_key))},
                      {"cache_bytes", static_cast<std::int64_t>(settings.cache_bytes)},
                      {"link_delay_ms", milliseconds(settings.link_delay)},
                      {"clock_bound_ms", milliseconds(settings.clock_bound)},
                      {"lines", lines}};
  return text.str();
}

std::vector<char*> pointers_to(Arguments& words) {
  std::vector<char*> pointers(words.size() + 1);
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
  return pointers;
}

/// It shares our log, and its results are dropped.
pid_t start_child(Arguments command) {
  const std::vector<char*> words = pointers_to(command);
  const os::Descriptor nowhere(open("/dev/null", O_WRONLY | O_CLOEXEC), "cannot open /dev/null");
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) os::throw_errno("cannot start " + command.front());
  if (child > 0) return child;
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent && dup2(nowhere.get(), STDOUT_FILENO) >= 0)
    execv(words[0], words.data());
  _exit(EXIT_FAILURE);
}

}  // namespace

std::optional<std::filesystem::path> find_earlier_program() {
  std::error_code unknown;
  const std::filesystem::path own = std::filesystem::read_symlink("/proc/self/exe", unknown);
  const char* const named = secure_getenv("KESTREL_EARLIER");
  std::filesystem::path program =
      named != nullptr ? named : "/" / own.parent_path().parent_path() / "lib/kestrel/earlier";
  if (access(program.c_str(), X_OK) != 0) return std::nullopt;
  return program;
}

void become(const std::filesystem::path& program) {
  Arguments command;
  std::ifstream own("/proc/self/cmdline");
  for (std::string word; std::getline(own, word, '\0');) command.push_back(word);
  execv(program.c_str(), pointers_to(command).data());
  os::throw_errno("cannot run " + program.string());
}

EarlierRun::EarlierRun(const std::filesystem::path& program, Arguments arguments,
                       const config::TerminalConfig& settings, const std::filesystem::path& file,
                       LineRepeater& repeater)
    : repeater_(repeater) {
  const LineRepeater::Destinations ports = free_ports_for_unicast(settings.lines);
  os::write_file(file, as_bytes(earlier_settings(settings, ports)));
  repeater_.repeat_to(ports);
  arguments.insert(arguments.begin(), program);
  arguments.insert(arguments.end(), {"--config", file});
  id_ = start_child(std::move(arguments));
}

EarlierRun::~EarlierRun() {
  if (!outcome().has_value()) kill(id_, SIGTERM);
  for (const Instant due = os::local_now() + kLongestStop; !outcome().has_value();
       os::sleep_until(os::local_now() + std::chrono::milliseconds(10))) {
    if (os::local_now() > due) kill(id_, SIGKILL);
  }
  repeater_.repeat_to({});
}

std::optional<bool> EarlierRun::outcome() {
  if (int status = -1; !outcome_.has_value() && waitpid(id_, &status, WNOHANG) != 0) outcome_ = status == 0;
  return outcome_;
}

}  // namespace kestrel::changeover
