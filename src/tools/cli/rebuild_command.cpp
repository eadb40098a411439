// `kestrel rebuild`: makes a running feed's new bundles, under another schema.
#include <fmt/core.h>

#include "base/os/file.h"
#include "tools/admin/rebuild.h"
#include "tools/cli/progress_bar.h"
#include "tools/cli/subcommand.h"

namespace kestrel::cli {
namespace {

struct Rebuild {
  std::filesystem::path folder;
  std::filesystem::path server_file;
  std::filesystem::path root_file;
  std::filesystem::path schema_file;

  void declare(CLI::App& app) {
    app.add_option("folder", folder, "A new or empty folder to fill")->required();
    app.add_option("--config", server_file, "Any server's server.toml")->required();
    app.add_option("--root", root_file, "The feed's root.key")->required();
    app.add_option("--schema", schema_file, "What `kestrel schema` prints, as you have edited it")
        ->required()
        ->check(CLI::ExistingFile);
  }

  [[nodiscard]] int run() const {
    const admin::Rebuilt rebuilt = with_progress("Rebuilding", [&] {
      return admin::rebuild_feed(folder, server_file, root_file, as_text(os::read_file(schema_file)));
    });
    fmt::print(
        "{} has the {} records of version {}, with the sources, publishers and witnesses.\n{}"
        "Whatever is written or changed from now on is not in it. Stop every server, replace each bundle "
        "whole, and start them.\n",
        folder.string(), rebuilt.records, rebuilt.version, rebuilt.lines);
    return 0;
  }
};

const Subcommand<Rebuild> kRebuild("rebuild", "Make a running feed's new bundles, as for a finer tick");

}  // namespace
}  // namespace kestrel::cli
