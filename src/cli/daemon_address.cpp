#include "cli/daemon_address.h"

#include <fmt/format.h>
#include <sys/file.h>

#include "os/file.h"

namespace kestrel {
namespace {

std::filesystem::path address_file(const TerminalConfig& config) {
  return config.state_folder / fmt::format("{:016x}.daemon", config.feed);
}

}  // namespace

Descriptor announce_daemon(const TerminalConfig& config, const HostPort& address) {
  const std::filesystem::path path = address_file(config);
  write_file(path, as_bytes(address.to_string()));
  Descriptor file = open_for_reading(path);
  if (flock(file.get(), LOCK_EX) != 0) throw_errno("cannot lock " + path.string());
  return file;
}

std::optional<HostPort> announced_daemon(const TerminalConfig& config) {
  const std::filesystem::path path = address_file(config);
  if (!exists(path) || flock(open_for_reading(path).get(), LOCK_SH | LOCK_NB) == 0) return {};
  return HostPort::parse(as_text(read_file(path)));
}

}  // namespace kestrel
