#include "tools/changeover/changeover.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/os/clock.h"
#include "base/os/posted_file.h"
#include "base/os/stop_signal.h"
#include "format/wire/packet.h"
#include "terminal/sharing/doors.h"

namespace kestrel::changeover {
namespace {

namespace fs = std::filesystem;

constexpr Duration kGlance = std::chrono::milliseconds(200);
constexpr Duration kBetweenStarts = std::chrono::seconds(2);
/// The serving program goes on correcting the clock, so a trial that doubts it takes a new copy this often.
constexpr Duration kLifeOfDoubt = std::chrono::seconds(15);

/// It is there from when this release could answer until the earlier one can again.
fs::path switch_mark(const config::TerminalConfig& settings) {
  return settings.state_folder / fmt::format("{:016x}.air{}", settings.feed, wire::kAirFormat);
}

/// One is locked while the earlier release serves. Other users cannot see into the service's state folder.
std::array<fs::path, 2> notices(const config::TerminalConfig& settings, const char* service_folder) {
  const std::string name = fmt::format("{:016x}.earlier", settings.feed);
  return {settings.state_folder / name, service_folder != nullptr ? service_folder / fs::path(name) : ""};
}

bool could_answer(const TerminalStatus& status) {
  return std::ranges::any_of(status.channels, [](const ChannelStatus& channel) {
    return channel.progress && channel.progress->readiness == Readiness::kLive;
  });
}

/// A failing disk must not end the program that is serving.
void warn_unless_done(const std::function<void()>& step) try {
  step();
} catch (const std::runtime_error& error) {
  spdlog::warn("In changing between releases: {}", error.what());
}

}  // namespace

void leave_command_to_serving_release(const config::TerminalConfig& settings) {
  const std::optional<fs::path> earlier = find_earlier_program();
  if (earlier && std::ranges::any_of(notices(settings, sharing::kServiceFolder), os::is_posted))
    become(*earlier);
}

Changeover::Changeover(fs::path earlier, fs::path terminal_file, config::TerminalConfig settings)
    : earlier_(std::move(earlier)),
      terminal_file_(std::move(terminal_file)),
      settings_(std::move(settings)),
      work_folder_(settings_.state_folder / "changeover") {}

TerminalOptions Changeover::options(Sharing sharing) {
  TerminalOptions options{.sharing = sharing};
  const auto is_group = [](const config::Line& line) { return config::is_multicast(line.address.host); };
  if (!std::ranges::all_of(settings_.lines, is_group))
    options.wrap_source = std::bind_front(&LineRepeater::wrap, &repeater_);
  return options;
}

fs::path Changeover::fresh_trial_folder() const {
  fs::path trial = work_folder_ / "trial";
  remove_all(trial);
  os::make_folder(trial);
  for (const fs::path& file : fs::directory_iterator(settings_.state_folder)) {
    if (file.extension() == ".floor" || file.extension() == ".keys")
      os::write_file(trial / file.filename(), os::read_file(file), os::kPrivateFile);
  }
  return trial;
}

std::unique_ptr<Terminal> Changeover::open_trial() {
  TerminalOptions trial = options(Sharing::kPrivate);
  trial.state_folder = fresh_trial_folder();
  trial.saves_cache = false;
  return std::make_unique<Terminal>(terminal_file_, trial);
}

void Changeover::keep_running(const std::function<Arguments()>& arguments) {
  if ((run_ && !run_->outcome().has_value()) || os::local_now() < next_start_) return;
  next_start_ = os::local_now() + kBetweenStarts;
  warn_unless_done([&] {
    os::make_folder(work_folder_);
    run_.emplace(earlier_, arguments(), settings_, work_folder_ / "terminal.toml", repeater_);
  });
}

void Changeover::end_run() {
  run_.reset();
  next_start_ = {};
}

void Changeover::serve_by_earlier(const Arguments& arguments) {
  if (exists(switch_mark(settings_))) return;
  os::make_folder(work_folder_);
  const os::Descriptor only_daemon = os::lock_folder(work_folder_);
  std::vector<os::Descriptor> posted;
  for (const fs::path& notice : notices(settings_, secure_getenv("RUNTIME_DIRECTORY"))) {
    if (!notice.empty()) warn_unless_done([&] { posted.push_back(os::post_file(notice, {})); });
  }
  Arguments serving = arguments;
  serving.insert(serving.end(), {"--state", settings_.state_folder});
  spdlog::info("{} serves until the air is in this release's format", earlier_.string());

  std::unique_ptr<Terminal> trial = open_trial();
  Instant opened = os::local_now();
  for (TerminalStatus status; !could_answer(status); status = trial->status()) {
    if (os::stop_requested()) return end_run();
    keep_running([&] { return serving; });
    const bool doubts_clock =
        status.progress.cause == Cause::kTooOld || status.progress.cause == Cause::kClockSkew;
    if (doubts_clock && os::local_now() > opened + kLifeOfDoubt) {
      trial.reset();
      trial = open_trial();
      opened = os::local_now();
    }
    os::sleep_until(os::local_now() + kGlance);
  }
  spdlog::info("The air is in this release's format, so this release takes over");
  end_run();
  unreadable_datagrams_ = 0;
  warn_unless_done([&] { os::write_file(switch_mark(settings_), {}); });
}

bool Changeover::has_gone_back(const TerminalStatus& status) {
  const std::uint64_t unreadable = status.reading("datagrams_unknown_format");
  const bool hears_another_format = std::exchange(unreadable_datagrams_, unreadable) < unreadable;
  if (could_answer(status)) {
    end_run();
  } else if (run_ && run_->outcome().value_or(false)) {
    spdlog::warn("The air is in the earlier release's format again");
    end_run();
    fs::remove(switch_mark(settings_));
    return true;
  } else if (hears_another_format) {
    // Any key will do, since its absence is an answer too.
    keep_running([&] { return Arguments{"read", "0", "--state", fresh_trial_folder()}; });
  }
  return false;
}

}  // namespace kestrel::changeover
