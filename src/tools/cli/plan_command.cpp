// `kestrel plan`: says whether a market fits terminals' caches, and how long their users will wait.
#include <fmt/core.h>

#include "server/settings/server_config.h"
#include "tools/admin/settings_text.h"
#include "tools/cli/air_flags.h"
#include "tools/cli/market_file.h"
#include "tools/cli/subcommand.h"
#include "tools/sizing/wording.h"

namespace kestrel::cli {
namespace {

struct Plan {
  std::string settings_file;
  bool json = false;
  admin::FeedOptions options;
  TrafficFlags traffic;
  MarketFlags market;

  void declare(CLI::App& app) {
    app.add_option("file", market.records_file, "The market's records: CSV or the like, plain, gzip or zip")
        ->required()
        ->check(CLI::ExistingFile | CLI::IsMember({"-"}));
    app.add_option("--schema", market.schema_file,
                   "The feed's schema.json. By default, what `draft` proposes")
        ->check(CLI::ExistingFile);
    traffic.declare(app)->required();
    CLI::Option* file = app.add_option("--config", settings_file,
                                       "A settings file as for `create`, in place of the next eight")
                            ->check(CLI::ExistingFile);
    for (CLI::Option* option : declare_air(app, options.air)) option->excludes(file);
    app.add_flag("--json", json, "Print the figures as JSON");
    market.declare(app);
    app.footer("The exit status is 1 if the link cannot carry the updates.");
  }

  [[nodiscard]] int run() const {
    const broadcast::AirSettings air =
        settings::parse_feed_settings(settings_text(settings_file, options), settings_file).air.settings;
    store::ChannelStores store = market.read(air).build_store();
    if (store.record_count() == 0) throw InputError(market.records_file + " has no records");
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
