// `kestrel rotate-key`: certifies a new signing key with the offline root key.
#include <fmt/core.h>

#include "base/os/file.h"
#include "server/settings/key_files.h"
#include "tools/admin/create_feed.h"
#include "tools/cli/subcommand.h"

namespace kestrel::cli {
namespace {

struct RotateKey {
  std::string root_file;
  std::string key_file;
  std::uint32_t above = 0;

  void declare(CLI::App& app) {
    app.add_option("--root", root_file, "The feed's root.key. It records the new serial")->required();
    app.add_option("--out", key_file, "The new signing key's file")->required()->check(CLI::NonexistentPath);
    app.add_option("--above-serial", above,
                   "The serial in use, if this clock and this root.key are behind it")
        ->check(CLI::Range(0U, UINT32_MAX / 2));
  }

  [[nodiscard]] int run() const {
    os::AtomicFile key(key_file, os::kPrivateFile);
    const wire::SigningKey next = admin::next_signing_key(root_file, above);
    key.write(as_bytes(settings::signing_key_text(next)));
    key.commit();
    fmt::print(
        "Wrote the signing key with serial {0} to {1}\n"
        "Check that the servers' key_serial is below {0}. If it is not, run this again with --above-serial\n"
        "Then copy it over signing.key on every server\n",
        next.serial, key_file);
    return 0;
  }
};

const Subcommand<RotateKey> kRotateKey("rotate-key", "Make a new signing key under the offline root key");

}  // namespace
}  // namespace kestrel::cli
