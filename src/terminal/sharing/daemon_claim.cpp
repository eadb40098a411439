#include "terminal/sharing/daemon_claim.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/os/file.h"
#include "terminal/sharing/protocol.h"

namespace kestrel::sharing {
namespace {

std::optional<os::Descriptor> open_claim(const config::TerminalConfig& config, int flags) {
  const std::filesystem::path path = config.state_folder / fmt::format("{:016x}.claim", config.feed);
  const int file = open(path.c_str(), flags | O_CLOEXEC, os::kPublicFile);
  if (file < 0) return std::nullopt;
  return os::Descriptor(file, "cannot open " + path.string());
}

std::optional<os::Descriptor> make_claim(const config::TerminalConfig& config) try {
  os::make_folder(config.state_folder);
  return open_claim(config, O_CREAT | O_WRONLY);
} catch (const std::system_error&) {
  return std::nullopt;
}

/// The length of a daemon's lock names its protocol, since it has no door until it has the folder.
off_t own_claim_length() { return off_t{protocol_digest()} + 1; }

std::optional<off_t> claimed_length(const config::TerminalConfig& config) {
  const std::optional<os::Descriptor> file = open_claim(config, O_RDONLY);
  struct flock found = {.l_type = F_RDLCK};
  if (!file || fcntl(file->get(), F_OFD_GETLK, &found) != 0 || found.l_type == F_UNLCK) return std::nullopt;
  return found.l_len;
}

}  // namespace

void expect_daemon(const config::TerminalConfig& config) {
  if (!is_daemon_expected(config)) make_claim(config);
}

bool is_daemon_expected(const config::TerminalConfig& config) {
  return open_claim(config, O_RDONLY).has_value();
}

// Unlike flock, this kind of lock can be tested without being taken.
std::optional<os::UninheritedDescriptor> claim_for_daemon(const config::TerminalConfig& config) {
  std::optional<os::Descriptor> file = make_claim(config);
  struct flock claim = {.l_type = F_WRLCK, .l_len = own_claim_length()};
  if (!file || fcntl(file->get(), F_OFD_SETLK, &claim) != 0) return std::nullopt;
  return os::UninheritedDescriptor(std::move(*file));
}

bool is_claimed_by_daemon(const config::TerminalConfig& config) { return claimed_length(config).has_value(); }

bool is_claimed_by_this_release(const config::TerminalConfig& config) {
  return claimed_length(config) == own_claim_length();
}

}  // namespace kestrel::sharing
