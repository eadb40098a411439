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
  bool abandons = false;

  void declare(CLI::App& app) {
    CLI::Option* target = app.add_option("folder", folder, "A new or empty folder to fill");
    app.add_option("--config", server_file, "Any server's server.toml")->required();
    app.add_option("--root", root_file, "The feed's root.key")->required();
    CLI::Option* schema =
        app.add_option("--schema", schema_file, "What `kestrel schema` prints, as you have edited it")
            ->check(CLI::ExistingFile);
    app.add_flag("--abandon", abandons, "Let the feed that a rebuild has frozen go on as it is")
        ->excludes(target, schema);
    app.callback([=, this] {
      for (const CLI::Option* option : {target, schema}) {
        if (!abandons && option->empty()) throw CLI::RequiredError(option->get_name());
      }
    });
    app.footer("It freezes the feed, which then takes no write and no change.");
  }

  [[nodiscard]] int abandon() const {
    const admin::Abandoned abandoned = admin::abandon_rebuild(server_file, root_file);
    for (const std::filesystem::path& each : abandoned.disabled)
      fmt::print("The bundles in {} no longer start.\n", each.string());
    fmt::print("{}\n",
               abandoned.was_frozen
                   ? "The feed goes on. Delete the rebuild's bundles and every copy of them, since they "
                     "lack all later changes, and change the signing key, which retires them."
                   : "No rebuild had frozen the feed.");
    return 0;
  }

  [[nodiscard]] int run() const {
    if (abandons) return abandon();
    const admin::Rebuilt rebuilt = with_progress("Rebuilding", [&] {
      return admin::rebuild_feed(folder, server_file, root_file, as_text(os::read_file(schema_file)));
    });
    fmt::print(
        "{} has the {} records of version {}, with the sources, the publishers and each server's "
        "settings.\n{}"
        "The feed is frozen, and takes no write and no change. Stop every server, replace each bundle "
        "whole, and start them. To go on without the rebuild, run `kestrel rebuild --abandon`.\n",
        folder.string(), rebuilt.records, rebuilt.version, rebuilt.lines);
    fmt::print("The folder has a copy of root.key{}: move it offline.\n",
               admin::has_authority_beside(folder / "root.key") ? " and of authority.key" : "");
    return 0;
  }
};

const Subcommand<Rebuild> kRebuild("rebuild", "Make a running feed's new bundles, as for a finer tick");

}  // namespace
}  // namespace kestrel::cli
