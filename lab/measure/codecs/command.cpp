// kestrel-lab codecs
#include "lab/command.h"

#include "base/os/file.h"
#include "base/record/grouping.h"
#include "lab/measure/codecs/page_figures.h"
#include "lab/measure/codecs/report_figures.h"
#include "server/store/store_builder.h"
#include "tools/importer/read_records.h"

namespace kestrel::lab::codecs {
namespace {

struct Options {
  std::filesystem::path folder;
  double seconds = 30;
  double interval_ms = 25;
  std::size_t model_bytes = 60'000;
  bool stale = false;
};

store::Store load(const std::filesystem::path& folder) {
  const std::string json(as_text(os::read_file(folder / "schema.json")));
  const importer::RecordSet records =
      importer::read_records(folder / "records.csv", schema_from_json(json)).records;
  store::StoreBuilder builder(schema_from_json(json, grouping_sample(records)));
  for (std::size_t index = 0; index < records.size(); ++index) builder.add(records.row(index));
  return builder.finish();
}

void run(const Options& options) {
  store::Store store = load(options.folder);
  const store::Store initial = store;
  if (options.seconds > 0 && std::filesystem::exists(options.folder / "updates.jsonl")) {
    print_report_figures(store, options.folder, from_seconds(options.interval_ms / 1000),
                         from_seconds(options.seconds));
  }
  print_page_figures(store, options.stale ? initial : store, options.model_bytes);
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
  command.add_option("--model-bytes", options->model_bytes, "The most that a group's model may take")
      ->capture_default_str();
  command.add_flag("--stale", options->stale, "Train on the records as they were before the updates");
  command.callback([options] { run(*options); });
}

const Registration kRegistration(add_commands);

}  // namespace
}  // namespace kestrel::lab::codecs
