// kestrel-lab codecs
#include "lab/command.h"

#include "lab/measure/codecs/page_figures.h"
#include "lab/measure/codecs/report_figures.h"
#include "lab/measure/codecs/shuffled_load.h"
#include "lab/measure/updater/updater.h"

namespace kestrel::lab::codecs {
namespace {

struct Options {
  std::filesystem::path folder;
  double seconds = 30;
  double interval_ms = 25;
  PageOptions pages;
  std::size_t cache_bytes = 64'000'000;
  bool stale = false;
  std::size_t shuffled_batch = 0;
};

store::Store load(const Options& options) {
  const auto [schema, records] = updater::read_records(options.folder, options.cache_bytes);
  if (options.shuffled_batch != 0) return load_shuffled(schema, records, options.shuffled_batch);
  return updater::build_store(schema, records);
}

void run(const Options& options) {
  store::Store store = load(options);
  const store::Store initial = store;
  if (options.seconds > 0 && std::filesystem::exists(options.folder / "updates.jsonl")) {
    print_report_figures(store, options.folder, from_seconds(options.interval_ms / 1000),
                         from_seconds(options.seconds));
  }
  print_page_figures(store, options.stale ? initial : store, options.pages);
}

void add_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("codecs", "Measure the report and page codecs on a workload folder");
  command.add_option("folder", options->folder, "It needs schema.json and records.csv")
      ->required()
      ->check(CLI::ExistingDirectory);
  command
      .add_option("--seconds", options->seconds,
                  "How much of updates.jsonl to play before pages are measured")
      ->check(CLI::Range(0.0, 86'400.0))
      ->capture_default_str();
  command.add_option("--interval-ms", options->interval_ms, "The time that one report covers")
      ->check(CLI::Range(0.1, 600'000.0))
      ->capture_default_str();
  command
      .add_option("--model-bytes", options->pages.max_model_bytes, "The most that a group's model may take")
      ->capture_default_str();
  command.add_option("--cache-bytes", options->cache_bytes, "The cache that the groups are chosen for")
      ->capture_default_str();
  const std::map<std::string, page_codec::Vectors> sets = {{"none", page_codec::Vectors::kNone},
                                                           {"portable", page_codec::Vectors::kPortable},
                                                           {"avx2", page_codec::Vectors::kAvx2},
                                                           {"avx512", page_codec::Vectors::kAvx512}};
  command.add_option("--vectors", options->pages.vectors, "The widest instructions to code with")
      ->transform(CLI::CheckedTransformer(sets));
  command
      .add_option("--batch", options->pages.batch_pages, "How many whole pages to code or decode in one call")
      ->check(CLI::Range(1, 100'000))
      ->capture_default_str();
  command.add_flag("--roomy", options->pages.shortened,
                   "Use the short segments of a feed that leaves room in the cache");
  command.add_flag("--stale", options->stale, "Train on the records as they were before the updates");
  command.add_option("--shuffled", options->shuffled_batch,
                     "List the records in random order, this many in each version");
  command.callback([options] { run(*options); });
}

const Registration kRegistration(add_commands);

}  // namespace
}  // namespace kestrel::lab::codecs
