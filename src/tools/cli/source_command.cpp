// `kestrel source`: declares and changes the sources whose files a feed loads.
#include <fmt/format.h>

#include "base/os/file.h"
#include "base/record/text.h"
#include "tools/cli/feed_flags.h"
#include "tools/cli/source_draft.h"
#include "tools/cli/subcommand.h"
#include "tools/loader/old_series.h"

namespace kestrel::cli {
namespace {

/// For a command whose plan changes no record.
loader::Sending without_plan(loader::Sending sending) {
  sending.on_plan = [](const loader::LoadSummary&, Duration) {};
  return sending;
}

std::string text_in_utf8(const std::string& file) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::string text(as_text(os::read_file(file == "-" ? "/dev/stdin" : file)));
  if (!is_utf8(text) || text.find('\0') != std::string::npos) throw InputError(file + " is not UTF-8 text");
  return text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

struct DraftSource {
  SourceDraft draft;
  FeedFlags flags;

  void declare(CLI::App& app) {
    draft.declare(app);
    flags.declare(app);
  }

  [[nodiscard]] int run() const {
    if (!flags.names_feed()) return draft.run();
    loader::LiveFeed feed = flags.open();
    const loader::FeedView view = feed.view(loader::LiveFeed::Ledger::kLeftOut);
    std::vector<importer::Source> declared;
    for (const loads::SourceNumber number : view.state.sources.numbers()) {
      if (std::optional<importer::Source> source = view.readable_source(number))
        declared.push_back(std::move(*source));
    }
    return draft.run(&view.schema, declared);
  }
};

struct ApplySource {
  std::string file;
  std::vector<std::string> adopted;
  FeedFlags flags;

  void declare(CLI::App& app) {
    app.add_option("file", file, "The source's TOML. - is standard input")->required();
    app.add_option("--adopt", adopted,
                   "Take the keys of this series, as `source list` names it. May be repeated")
        ->allow_extra_args(false);
    flags.declare(app);
  }

  [[nodiscard]] int run() const {
    const importer::Source source = importer::parse_source(text_in_utf8(file), file);
    loader::LiveFeed feed = flags.open();
    const bool is_known =
        feed.view(loader::LiveFeed::Ledger::kLeftOut).state.sources.find(source.name).has_value();
    loader::apply_source(feed, source, adopted, flags.bundle(), without_plan(flags.sending()));
    fmt::print("{} the source {}\n", is_known ? "Changed" : "Declared", in_quotes(source.name));
    return 0;
  }
};

struct ListSources {
  FeedFlags flags;

  void declare(CLI::App& app) { flags.declare(app); }

  [[nodiscard]] int run() const {
    loader::LiveFeed feed = flags.open();
    const loader::FeedView view = feed.view(loader::LiveFeed::Ledger::kWhole);
    const std::vector<loader::FeedView::Counts> counts = view.counts();
    fmt::print("{:<24} {:<8} {:>9} {:>9}\n", "source", "role", "keys", "marked");
    for (const loads::SourceNumber number : view.state.sources.numbers()) {
      const loads::DeclaredSource& declared = view.state.sources[number];
      const std::optional<importer::Source> source = view.readable_source(number);
      const char* role = !source ? "invalid" : source->role == importer::Role::kLists ? "lists" : "updates";
      fmt::print("{:<24} {:<8} {:>9} {:>9}\n", declared.name, declared.is_retired ? "retired" : role,
                 counts[number].listed, counts[number].marked);
    }
    const std::vector<loader::OldSeries> old = loader::old_series(view, flags.bundle());
    if (!old.empty()) fmt::print("\nKeys that `kestrel source apply --adopt` can give to a source:\n");
    for (const loader::OldSeries& series : old) {
      loader::LoadSummary::Keys keys;
      for (const std::string& key : series.keys) keys.add(key);
      fmt::print("{:<33} {:>9}  {}\n", series.name, keys.count, keys.sample());
    }
    return 0;
  }
};

struct NamedSource {
  std::string name;
  FeedFlags flags;

  void declare(CLI::App& app) {
    app.add_option("name", name, "The source")->required();
    flags.declare(app);
  }
};

struct ShowSource : NamedSource {
  [[nodiscard]] int run() const {
    loader::LiveFeed feed = flags.open();
    const loader::FeedView view = feed.view(loader::LiveFeed::Ledger::kLeftOut);
    fmt::print("{}", importer::source_to_toml(view.source(view.state.sources.number_of(name))));
    return 0;
  }
};

struct RenameSource : NamedSource {
  std::string new_name;

  void declare(CLI::App& app) {
    NamedSource::declare(app);
    app.add_option("new-name", new_name, "What it is to be called")->required();
  }

  [[nodiscard]] int run() const {
    loader::LiveFeed feed = flags.open();
    loader::rename_source(feed, name, new_name, without_plan(flags.sending()));
    fmt::print("Renamed {} to {}\n", in_quotes(name), in_quotes(new_name));
    return 0;
  }
};

struct RetireSource : NamedSource {
  void declare(CLI::App& app) {
    NamedSource::declare(app);
    flags.declare_sending(app);
  }

  [[nodiscard]] int run() const {
    loader::LiveFeed feed = flags.open();
    loader::retire_source(feed, name, flags.sending());
    flags.print_done("Retired " + in_quotes(name));
    return 0;
  }
};

struct PurgeSource : NamedSource {
  std::string keys_file;

  void declare(CLI::App& app) {
    NamedSource::declare(app);
    app.add_option("--keys", keys_file, "Only the keys in this file, one on each line")
        ->check(
            CLI::Validator([](const std::string& file) { return file.empty() ? "name a file" : ""; }, ""));
    flags.declare_sending(app);
  }

  [[nodiscard]] std::optional<std::vector<std::string>> keys() const {
    if (keys_file.empty()) return std::nullopt;
    std::string text = text_in_utf8(keys_file);
    std::ranges::replace(text, '\r', '\n');
    std::vector<std::string> lines = CLI::detail::split(text, '\n');
    std::erase(lines, "");
    return lines;
  }

  [[nodiscard]] int run() const {
    loader::LiveFeed feed = flags.open();
    loader::purge_source(feed, name, keys(), flags.sending());
    flags.print_done("Purged");
    return 0;
  }
};

struct SourceCommands {
  std::vector<std::pair<CLI::App*, std::function<int()>>> commands;

  template <typename Options>
  void add(CLI::App& app, const char* name, const char* summary) {
    auto options = std::make_shared<Options>();
    CLI::App* command = app.add_subcommand(name, summary);
    options->declare(*command);
    commands.emplace_back(command, [options] { return options->run(); });
  }

  void declare(CLI::App& app) {
    app.require_subcommand(1);
    add<DraftSource>(app, "draft", "Propose a source for a file, as TOML to read and edit");
    add<ApplySource>(app, "apply", "Declare a source, or change it");
    add<ListSources>(app, "list", "Show the sources, and the keys that belong to none");
    add<ShowSource>(app, "show", "Print a source's TOML");
    add<RenameSource>(app, "rename", "Give a source another name");
    add<RetireSource>(app, "retire", "Drop all of a source's keys, and take no more of its files");
    add<PurgeSource>(app, "purge", "Delete the keys that a source has marked");
  }

  [[nodiscard]] int run() const {
    return std::ranges::find_if(commands, [](const auto& command) { return command.first->parsed(); })
        ->second();
  }
};

const Subcommand<SourceCommands> kSource("source", "Declare and change the sources whose files a feed loads");

}  // namespace
}  // namespace kestrel::cli
