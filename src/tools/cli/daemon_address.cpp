#include "tools/cli/daemon_address.h"

#include <fmt/format.h>
#include <sys/file.h>

#include "base/os/file.h"

namespace kestrel::cli {
namespace {

std::filesystem::path address_file(const config::TerminalConfig& config) {
  return config.state_folder / fmt::format("{:016x}.daemon", config.feed);
}

/// One that an earlier daemon left, or a copy, is there but not locked.
bool is_held(const std::filesystem::path& path) {
  return exists(path) && flock(os::open_for_reading(path).get(), LOCK_SH | LOCK_NB) != 0;
}

}  // namespace

os::Descriptor announce_daemon(const config::TerminalConfig& config, const config::HostPort& address) {
  const std::filesystem::path path = address_file(config);
  os::write_file(path, as_bytes(address.to_string()));
  os::Descriptor file = os::open_for_reading(path);
  if (flock(file.get(), LOCK_EX) != 0) os::throw_errno("cannot lock " + path.string());
  return file;
}

bool lacks_announcement(const config::TerminalConfig& config) {
  try {
    return is_directory(config.state_folder) && !is_held(address_file(config));
  } catch (const std::system_error&) {  // It cannot be read now, and is looked at again.
    return false;
  }
}

std::optional<config::HostPort> announced_daemon(const config::TerminalConfig& config) {
  const std::filesystem::path path = address_file(config);
  // A user who cannot enter the folder may still attach to the machine's daemon.
  if (std::error_code unseen; !exists(path, unseen) || !is_held(path)) return {};
  return config::HostPort::parse(as_text(os::read_file(path)));
}

}  // namespace kestrel::cli
