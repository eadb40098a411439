// `kestrel load`: publishes a file of records to a live feed.
#include <fmt/format.h>

#include "base/os/clock.h"
#include "tools/cli/feed_flags.h"
#include "tools/cli/import_flags.h"
#include "tools/cli/subcommand.h"
#include "tools/loader/load_marks.h"

namespace kestrel::cli {
namespace {

/// A script that has one of these relied on a guess, so it must stop and not go on without.
void refuse_former_options(CLI::App& app) {
  const auto refuse = [&app](const char* name, const char* successor) {
    const auto complain = [=](const std::vector<std::string>&) {
      throw CLI::ValidationError(name, fmt::format("this option has gone. {}", successor));
    };
    app.add_option_function<std::vector<std::string>>(name, complain)->expected(0, -1)->group("");
  };
  refuse("--take-over",
         "A source keeps its keys when it changes: see `kestrel source apply`, its --adopt, and `source "
         "rename`");
  refuse("--new-ending", "Declare the new lines with `kestrel source draft` and `kestrel source apply`");
  refuse("--delete-others",
         "Use `kestrel source retire` for another source, or `kestrel source apply --adopt unlisted`");
  refuse("--prefix",
         "Give each file a source of its own with `kestrel source apply`, and name it with --source");
  refuse("--import-ledger",
         "`kestrel source list --config` shows the bundle's series, for `kestrel source apply --adopt`");
}

struct Load {
  std::string file;
  std::string source;
  std::string to_clear;
  loader::LoadRules rules;
  importer::ImportOptions spelling;
  FeedFlags flags;

  void declare(CLI::App& app) {
    auto* records = app.add_option("file", file, "CSV or the like: plain, gzip or zip. - is standard input");
    app.add_option("--source", source, "The file's source. It may be left out if just one fits");
    auto* replace = app.add_flag("--replace", rules.replace,
                                 "The file is whole, so its source drops the keys that it lacks");
    app.add_option("--max-delete-percent", rules.max_delete_percent,
                   "Refuse to drop more of the source's keys")
        ->check(CLI::Range(0.0, 100.0))
        ->capture_default_str()
        ->needs(replace);
    auto* dry_run = flags.declare_sending(app);
    app.add_option("--clear", to_clear, "Instead, give up on the unfinished load of this name")
        ->excludes(records, dry_run);
    flags.declare(app);
    add_import_options(app, spelling);
    refuse_former_options(app);
  }

  [[nodiscard]] int run() const {
    if (file.empty() && to_clear.empty()) throw InputError("name a file to load");
    const Instant start = os::local_now();
    loader::LiveFeed feed = flags.open();
    if (!to_clear.empty()) {
      loader::send_clear(feed.link(), to_clear);
      flags.print_done("Cleared. Its records stay as they are, and answers no longer warn of it");
      return 0;
    }
    loader::LoadRules chosen = rules;
    chosen.overruled = spelling.overruled;
    loader::load_file(feed, file, source, spelling, chosen, flags.sending());
    flags.print_done(fmt::format("Loaded in {:.1f} s", seconds(os::local_now() - start)));
    return 0;
  }
};

const Subcommand<Load> kLoad("load", "Publish a file of records to a live feed, or make the feed match it");

}  // namespace
}  // namespace kestrel::cli
