// `kestrel schema`: prints a running feed's schema, or changes its valuation rules and import options.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/os/file.h"
#include "tools/admin/operator_calls.h"
#include "tools/admin/rebuild.h"
#include "tools/admin/revised_schema.h"
#include "tools/cli/subcommand.h"
#include "tools/drafting/price_terms.h"

namespace kestrel::cli {
namespace {

struct ShowOrRevise {
  std::filesystem::path config_file;
  std::filesystem::path schema_file;
  std::vector<std::string> multiplier;

  void declare(CLI::App& app) {
    app.add_option("--config", config_file, "Any server's server.toml")->required();
    app.add_option("--apply", schema_file, R"(A schema.json, or just its "valuation" or "import")")
        ->check(CLI::ExistingFile);
    app.add_option("--multiplier", multiplier,
                   "Set only this rule: a field, or a number such as 1 for records that have none")
        ->allow_extra_args(false)
        ->excludes("--apply");
    app.footer("To add a field, use add-field. For any other change, rebuild the feed with create --root.");
  }

  [[nodiscard]] std::string with_multiplier(const Schema& live) const {
    if (live.valuation.empty())
      throw InputError("the feed has no rules of valuation: give them all with --apply");
    nlohmann::ordered_json rules = nlohmann::ordered_json::parse(live.valuation);
    drafting::set_multiplier(rules, multiplier, live);
    return nlohmann::ordered_json{{"valuation", rules}}.dump();
  }

  [[nodiscard]] int run() const {
    const settings::ServerConfig config = settings::load_server_config(config_file);
    if (schema_file.empty() && multiplier.empty()) {
      fmt::print("{}\n", admin::printed_schema(admin::live_schema(config)));
      return 0;
    }
    const std::string json(multiplier.empty() ? as_text(os::read_file(schema_file)) : "");
    std::string earlier_import;
    const Schema schema = admin::change_schema(config, [&](const Schema& live) {
      earlier_import = live.import;
      return admin::revised_schema(live, multiplier.empty() ? json : with_multiplier(live));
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
