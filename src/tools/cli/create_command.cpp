// `kestrel create`: makes a new feed's keys, bundles and first checkpoint.
#include <fmt/core.h>

#include <future>

#include "base/config/settings_table.h"
#include "base/os/file.h"
#include "server/uplink/popularity.h"
#include "tools/admin/create_feed.h"
#include "tools/admin/settings_text.h"
#include "tools/admin/word_lists.h"
#include "tools/cli/air_flags.h"
#include "tools/cli/lineage_flags.h"
#include "tools/cli/market_file.h"
#include "tools/cli/progress_bar.h"
#include "tools/cli/source_draft.h"
#include "tools/cli/subcommand.h"
#include "tools/sizing/wording.h"

namespace kestrel::cli {
namespace {

struct Create {
  std::string folder;
  std::string popularity_file;
  std::string settings_file;
  bool print_settings = false;
  bool tls = false;
  bool no_witness = false;
  admin::OperatorsWord word;
  admin::FeedOptions options;
  MarketFlags market_flags;
  TrafficFlags traffic;

  void declare(CLI::App& app) {
    app.add_option("folder", folder, "A new or empty folder to fill");
    app.add_option("--schema", market_flags.schema_file, "The feed's schema.json")->check(CLI::ExistingFile);
    app.add_option("--records", market_flags.records_file,
                   "A CSV file of initial records, or - for standard input")
        ->check(CLI::ExistingFile | CLI::IsMember({"-"}));
    app.add_option("--popularity", popularity_file, "A CSV file of keys and weights")
        ->check(CLI::ExistingFile);
    app.add_flag("--tls", tls, "Use TLS on loopback too. Off loopback it is always used");
    app.add_flag("--no-witness", no_witness, "Make a feed that no terminal watches, also off loopback");
    auto* file = app.add_option("--config", settings_file, "A settings file, in place of the options below");
    file->check(CLI::ExistingFile);
    app.add_flag("--print-config", print_settings, "Print a commented settings file to start from, and stop")
        ->excludes(file);
    for (CLI::Option* option : declare_settings(app)) option->group("Settings")->excludes(file);
    for (CLI::Option* option : declare_air(app, options.air)) option->group("Settings")->excludes(file);
    traffic.declare(app);
    declare_rebuild(app);
    add_source_terms(app, market_flags.terms);
    market_flags.declare(app);
  }

  void declare_rebuild(CLI::App& app) {
    const auto add = [&app](const char* name, auto& value, const char* help) {
      return app.add_option(name, value, help)->group("Rebuilding a feed");
    };
    CLI::Option* root =
        add("--root", word.root_file, "The root.key of a feed to replace. Its terminals need no new file");
    root->check(CLI::ExistingFile);
    add("--above-serial", word.heard.key_serial, "The serial in use, if this root.key is older than that")
        ->check(CLI::Range(0U, UINT32_MAX / 2))
        ->needs(root);
    for (CLI::Option* option : declare_word(app, word)) option->group("Rebuilding a feed")->needs(root);
  }

  std::vector<CLI::Option*> declare_settings(CLI::App& app) {
    const auto add = [&app](const char* name, auto& value, const char* help) {
      return app.add_option(name, value, help)->capture_default_str();
    };
    const auto add_list = [&app](const char* name, auto& values, const char* help) {
      return app.add_option(name, values, help)->delimiter(',')->allow_extra_args(false);
    };
    auto* count = add("--servers", options.server_count, "How many servers, all on loopback");
    return {count->check(CLI::IsMember({1, 3, 5})),
            add_list("--hosts", options.hosts, "Each server's address, with commas between"),
            add_list("--sites", options.sites, "Each server's site, as in A,A,B,B,C"),
            add("--port", options.port, "The first server's first port. Each next server's is 10 higher"),
            add("--group", options.group, "The multicast group that terminals listen to"),
            app.add_option("--interface", options.interface, "The interface for multicast"),
            add_list("--send-to", options.destinations, "Send the air as unicast to this host:port instead"),
            add("--link-delay-ms", options.link_delay_ms, "The least time from the sender to a listener"),
            add_list("--publisher", options.publishers, "Make a credential for a publisher of this name")};
  }

  /// Also fills in the records' source.
  [[nodiscard]] store::ChannelStores initial_store(const broadcast::AirSettings& air,
                                                   loads::LoadState& loads) const {
    Market market = market_flags.read(air);
    // Its channels could otherwise never be split and sold apart.
    if (word.encrypted || !word.seat_list.empty()) market.schema = admin::without_word_lists(market.schema);
    market.check_mark(!word.root_file.empty());
    if (!market_flags.options.overruled.contains(importer::Check::kMultiplier)) market.check_multiplier();
    const ProgressBar bar("Building the pages");
    std::future<void> ledger =
        std::async(std::launch::async, [&] { loads = market.build_loads(!word.root_file.empty()); });
    store::ChannelStores store = market.build_store();
    ledger.get();
    return store;
  }

  [[nodiscard]] std::map<std::string, admin::BundledWitnesses> witnesses_for(
      const settings::ServerConfig& settings) const {
    if (no_witness && !settings.witnesses.empty())
      throw InputError("the settings have [[witnesses]]: leave out --no-witness");
    std::vector<std::filesystem::path> earlier;
    if (!word.root_file.empty() && !no_witness)
      earlier = admin::server_files_beside(word.root_file, settings::read_root_key(word.root_file).feed);
    auto chosen = admin::choose_witnesses(settings, settings_file, earlier);
    if (no_witness || settings.on_loopback() || !chosen.begin()->second.witnesses.empty()) return chosen;
    throw InputError(
        "without a witness, the servers can acknowledge writes that no terminal gets. Add a [[witnesses]] "
        "section to the settings, as --print-config shows, or do without one by --no-witness");
  }

  [[nodiscard]] int run() const {
    if (!options.hosts.empty() && options.server_count != admin::FeedOptions().server_count &&
        options.server_count != options.hosts.size()) {
      throw InputError("--servers and --hosts give different numbers of servers");
    }
    const std::string text = settings_text(settings_file, options);
    const settings::ServerConfig settings = settings::parse_feed_settings(text, settings_file);
    if (print_settings) {
      fmt::print("{}", text);
      return 0;
    }
    if (folder.empty() || market_flags.schema_file.empty())
      throw InputError("a folder and --schema are required");
    admin::check_unused(folder);
    market_flags.check_rules();
    // A bad file is refused here, and not when a server starts.
    if (!popularity_file.empty()) uplink::read_popular_keys(popularity_file, 1);
    auto witnesses = witnesses_for(settings);
    loads::LoadState loads;
    admin::NewFeed feed{text, settings, initial_store(settings.air.settings, loads), std::nullopt,
                        tls || !settings.on_loopback()};
    feed.loads = std::move(loads);
    feed.witnesses = std::move(witnesses);
    feed.encrypted = word.encrypted;
    if (!popularity_file.empty()) feed.popularity_file = popularity_file;
    if (!word.root_file.empty()) {
      feed.predecessor.emplace(word).root = settings::read_root_key(word.root_file);
      feed.tls = feed.tls || admin::has_authority_beside(word.root_file);
    }
    const std::size_t records = feed.store.record_count();
    const sizing::Traffic updates = traffic.read(feed.store.schema());
    const std::string outlook =
        records > 0 ? sizing::in_two_lines(with_progress("Rehearsing the air",
                                                         [&] {
                                                           return sizing::forecast(
                                                               feed.store, settings.air.settings, updates,
                                                               sizing::Detail::kTwoLines);
                                                         }))
                    : "";
    const auto [id, lines] =
        with_progress("Writing the bundles", [&] { return admin::create_feed(folder, feed); });
    fmt::print("Created feed {} with {} records in {}\n", config::feed_id_text(id), records, folder);
    fmt::print("{}", outlook);
    describe_files(feed);
    fmt::print("{}", lines);
    // The process ends without destroying this, which saves seconds.
    static const store::ChannelStores kKept = std::move(feed.store);
    return 0;
  }

  void describe_files(const admin::NewFeed& feed) const {
    const auto line = [](const std::string& name, const std::string& use) {
      fmt::print("  {:<22} {}\n", name, use);
    };
    for (const settings::ServerAddress& server : feed.settings.servers) {
      line(server.name + "/",
           fmt::format("a server's bundle. Publishers connect to {}:{}", server.host, server.resp_port));
    }
    line("terminal.toml",
         feed.predecessor ? "for new terminals. The others keep their file" : "for every terminal");
    for (const settings::PublisherConfig& publisher : feed.settings.publishers.sections) {
      if (!publisher.credential.empty()) line(publisher.name + ".credential", "for that publisher");
    }
    if (feed.tls) line("authority.pem", "for publishers, to check the servers' certificates");
    if (feed.tls) line("authority.key", "secret: move it offline");
    if (feed.tls) line("authority.servers", "keep it with authority.key");
    line("root.key", "secret: move it offline");
    const ChannelTable& channels = feed.store.schema().channels;
    for (const ChannelIndex channel : ChannelSet::first(channels.names.size())) {
      fmt::print("Channel {} has {} records, at {}\n", channels.name(channel),
                 feed.store[channel].record_count(), feed.settings.air.line_of(channel).address.to_string());
    }
    if (feed.encrypted && !feed.predecessor)
      fmt::print("The air is encrypted. No terminal reads it until `kestrel seats apply` lists its seat\n");
    for (const settings::Witness& witness : feed.witnesses.begin()->second.witnesses)
      fmt::print("The witness {} is at {}\n", witness.name, witness.address.to_string());
    if (feed.predecessor) fmt::print("Stop the old servers first. These retire their signing key\n");
    if (!feed.settings.air.multicast) {
      fmt::print("Writes are refused until the air comes back to {}, as through `kestrel relay`\n",
                 feed.settings.air.monitor.address.to_string());
    }
    if (feed.settings.on_loopback()) {
      fmt::print("Start the servers with: kestrel local {}\n", folder);
    } else {
      fmt::print(
          "Copy each bundle to its host, and start it with: kestrel serve --config BUNDLE/server.toml\n");
    }
  }
};

const Subcommand<Create> kCreate(
    "create", "Make a new feed: its keys, a bundle for each server and a file for terminals");

}  // namespace
}  // namespace kestrel::cli
