// Decides whether a Terminal attaches to another program's, or runs in this process.
#include <fmt/format.h>

#include <map>

#include "terminal/sharing/attached_terminal.h"
#include "terminal/sharing/daemon_claim.h"
#include "terminal/sharing/host.h"
#include "terminal/sharing/yielding_terminal.h"

namespace kestrel {
namespace sharing {
namespace {

/// A host takes its folder a moment before it listens there, and lets it go a moment after.
constexpr Duration kLongestWithoutDoor = 1s;

Hosts hosts_for(const config::TerminalConfig& config, const TerminalOptions& options) {
  const auto daemon_doors = [config, names_folder = config.names_state_folder || options.state_folder] {
    return names_folder ? path_doors(config) : trusted_daemon_doors(config);
  };
  Hosts hosts;
  hosts.doors = [config, daemon_doors] {
    std::vector<Door> all = daemon_doors();
    all.insert(all.begin(), {folder_door(config), program_door(config)});
    return all;
  };
  hosts.has_daemon = [config, daemon_doors] {
    return is_claimed_by_daemon(config) || is_any_attended(daemon_doors());
  };
  hosts.on_daemon_found = [config] { expect_daemon(config); };
  if (options.sharing == Sharing::kAutomatic)
    hosts.run_stand_in = [config, options] { return run_terminal(config, options); };
  return hosts;
}

/// A program's Terminal objects for one feed and folder stand for one terminal, whichever hosts they find.
std::shared_ptr<runtime::AnswerOrder> order_for(const config::TerminalConfig& config) {
  static std::mutex mutex;
  static std::map<std::tuple<pid_t, FeedId, std::filesystem::path>, std::weak_ptr<runtime::AnswerOrder>>
      orders;
  const std::lock_guard lock(mutex);
  std::erase_if(orders, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<runtime::AnswerOrder>& known = orders[{getpid(), config.feed, config.state_folder}];
  std::shared_ptr<runtime::AnswerOrder> order = known.lock();
  if (!order) known = order = std::make_shared<runtime::AnswerOrder>();
  return order;
}

std::shared_ptr<Terminal::Inner> attach_or_run(const config::TerminalConfig& config,
                                               const TerminalOptions& options) {
  const auto attachment = std::make_shared<Attachment>(hosts_for(config, options), order_for(config));
  for (const Instant begun = os::local_now();
       options.sharing != Sharing::kAttached && !attachment->find_host() && !is_claimed_by_daemon(config);
       std::this_thread::sleep_for(10ms)) {
    try {
      if (is_daemon_expected(config) && attachment->stand_in()) break;
      return run_yielding_terminal(config, options, attachment);
    } catch (const FolderTaken&) {
      if (os::local_now() - begun > kLongestWithoutDoor) throw;
    }
  }
  attachment->link();  // So that it knows what kind of host it had, should that go before the first call.
  return attach_terminal(attachment);
}

std::shared_ptr<Terminal::Inner> open_terminal(const std::filesystem::path& file,
                                               const TerminalOptions& options) {
  config::TerminalConfig config = config::load_terminal_config(file);
  config.state_folder = absolute(options.state_folder.value_or(config.state_folder));
  config.cache_bytes = options.cache_bytes.value_or(config.cache_bytes);
  if (config.cache_bytes < config::kLeastCacheBytes)
    throw InputError(fmt::format("the cache needs at least {} bytes", config::kLeastCacheBytes));
  const bool shapes_its_own = options.cache_bytes || options.trusts_clock || options.wrap_source;
  if (options.sharing == Sharing::kAttached && shapes_its_own)
    throw InputError("cache_bytes, trusts_clock and wrap_source are for a terminal of the program's own");
  if (options.sharing == Sharing::kAutomatic && is_any_attended(other_releases_doors(config)))
    config.state_folder /= fmt::format("release-{:08x}", protocol_digest());
  const bool may_attach = options.sharing == Sharing::kAutomatic || options.sharing == Sharing::kAttached;
  return may_attach && !shapes_its_own ? attach_or_run(config, options) : run_terminal(config, options);
}

}  // namespace
}  // namespace sharing

Terminal::Terminal(const std::filesystem::path& terminal_file, const TerminalOptions& options) try
    : inner_(sharing::open_terminal(terminal_file, options)) {
  inner_->file = absolute(terminal_file);
} catch (const std::runtime_error& error) {
  throw Refused(error.what());
}

}  // namespace kestrel
