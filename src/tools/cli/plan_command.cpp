// `kestrel plan`: says whether a market fits terminals' caches, and how long their users will wait.
#include <fmt/core.h>

#include "base/os/file.h"
#include "server/settings/server_config.h"
#include "tools/admin/settings_text.h"
#include "tools/cli/air_flags.h"
#include "tools/cli/import_flags.h"
#include "tools/cli/market_file.h"
#include "tools/cli/subcommand.h"
#include "tools/importer/draft_schema.h"
#include "tools/sizing/wording.h"

namespace kestrel::cli {
namespace {

struct Plan {
  std::string records_file;
  std::string schema_file;
  std::string settings_file;
  bool json = false;
  admin::FeedOptions options;
  TrafficFlags traffic;
  importer::ImportOptions import_options;

  void declare(CLI::App& app) {
    app.add_option("file", records_file, "The market's records: CSV or the like, plain, gzip or zip")
        ->required()
        ->check(CLI::ExistingFile | CLI::IsMember({"-"}));
    app.add_option("--schema", schema_file, "The feed's schema.json. By default, what `draft` proposes")
        ->check(CLI::ExistingFile);
    traffic.declare(app)->required();
    CLI::Option* file = app.add_option("--config", settings_file,
                                       "A settings file as for `create`, in place of the next three")
                            ->check(CLI::ExistingFile);
    for (CLI::Option* option : declare_air(app, options.air)) option->excludes(file);
    app.add_flag("--json", json, "Print the figures as JSON");
    add_import_options(app, import_options);
    app.footer("The exit status is 1 if the link cannot carry the updates.");
  }

  [[nodiscard]] std::string schema_json() const {
    if (!schema_file.empty()) return std::string(as_text(os::read_file(schema_file)));
    if (records_file == "-") throw InputError("standard input can be read only once: give --schema");
    const importer::DraftedSchema draft = importer::draft_schema(records_file, import_options);
    print_notes(draft.notes);
    return schema_to_json(draft.schema);
  }

  [[nodiscard]] int run() const {
    const broadcast::AirSettings air =
        settings::parse_feed_settings(settings_text(settings_file, options), settings_file).air.settings;
    store::Store store =
        read_market(schema_json(), records_file, import_options, air.terminal_cache_bytes).build_store();
    if (store.record_count() == 0) throw InputError(records_file + " has no records");
    const sizing::Traffic updates = traffic.read(store.schema());
    const sizing::Forecast forecast = sizing::forecast(std::move(store), air, updates);
    fmt::print("{}", json ? sizing::as_json(forecast) : sizing::in_full(forecast));
    return forecast.overloaded ? 1 : 0;
  }
};

const Subcommand<Plan> kPlan("plan",
                             "Say whether a market fits terminals' caches, and how long reads will wait");

}  // namespace
}  // namespace kestrel::cli
