// `kestrel schema`: prints a running feed's schema, or changes its valuation rules and import options.
#include <fmt/core.h>

#include "base/os/file.h"
#include "tools/admin/operator_calls.h"
#include "tools/admin/revised_schema.h"
#include "tools/cli/subcommand.h"

namespace kestrel::cli {
namespace {

struct ShowOrRevise {
  std::filesystem::path config_file;
  std::filesystem::path schema_file;

  void declare(CLI::App& app) {
    app.add_option("--config", config_file, "Any server's server.toml")->required();
    app.add_option("--apply", schema_file, R"(A schema.json, or just its "valuation" or "import")")
        ->check(CLI::ExistingFile);
    app.footer("To add a field, use add-field. For any other change, rebuild the feed with create --root.");
  }

  [[nodiscard]] int run() const {
    const settings::ServerConfig config = settings::load_server_config(config_file);
    if (schema_file.empty()) {
      fmt::print("{}\n", schema_to_json(admin::live_schema(config)));
      return 0;
    }
    const std::string json(as_text(os::read_file(schema_file)));
    std::string earlier_import;
    const Schema schema = admin::change_schema(config, [&](const Schema& live) {
      earlier_import = live.import;
      return admin::revised_schema(live, json);
    });
    if (schema.import != earlier_import)
      fmt::print(stderr,
                 "The import options change no declared source. For that, use `kestrel source apply`\n");
    fmt::print("The schema is at version {}, with those rules and options.\n", schema.version);
    return 0;
  }
};

const Subcommand<ShowOrRevise> kSchema(
    "schema", "Print a running feed's schema, or change its valuation rules or import options");

}  // namespace
}  // namespace kestrel::cli
