// kestrel-lab stages
#include "lab/command.h"

#include <fmt/core.h>

#include <ctime>

#include "base/os/clock.h"
#include "base/os/thread_pool.h"
#include "format/report_codec/section_codec.h"
#include "lab/measure/updater/updater.h"
#include "server/broadcast/air_settings.h"

namespace kestrel::lab::stages {
namespace {

struct Options {
  std::filesystem::path folder;
  double seconds = 5;
  double interval_ms = 25;
  unsigned helpers = 3;
};

class Stage {
 public:
  explicit Stage(const char* name) : name_(name) {}

  void time(const std::function<void()>& work) {
    const std::clock_t processor = std::clock();
    const Instant began = os::local_now();
    work();
    spans_.push_back(os::local_now() - began);
    processor_seconds_ += static_cast<double>(std::clock() - processor) / CLOCKS_PER_SEC;
  }

  void print(double updates) {
    std::ranges::sort(spans_);
    fmt::print("{:8} {:10.2f} {:10.2f} {:10.0f}\n", name_, 1e3 * seconds(spans_.at(spans_.size() / 2)),
               1e3 * seconds(spans_.at(spans_.size() * 99 / 100)), 1e9 * processor_seconds_ / updates);
  }

 private:
  const char* name_;
  std::vector<Duration> spans_;
  double processor_seconds_ = 0;
};

store::Store load(const std::filesystem::path& workload) {
  const auto [schema, records] =
      updater::read_records(workload, broadcast::AirSettings().terminal_cache_bytes);
  return updater::build_store(schema, records);
}

void run(const Options& options) {
  store::Store store = load(options.folder);
  os::ThreadPool pool("stages", options.helpers);
  const ForEach for_each = pool.as_for_each();
  updater::Updater updater(options.folder);
  std::array stages{Stage("plan"), Stage("code"), Stage("free"), Stage("decode"), Stage("store")};
  auto& [planning, coding, freeing, decoding, storing] = stages;
  Changes decoded;
  std::size_t bytes = 0;
  const Duration interval = from_seconds(options.interval_ms / 1000);
  for (Duration due = interval; !updater.done() && due <= from_seconds(options.seconds); due += interval) {
    std::vector<Batch> batches = updater.batches_until(store.schema(), due);
    store::Plan plan;
    planning.time([&] {
      std::vector<const Batch*> all;
      for (const Batch& batch : batches) all.push_back(&batch);
      store::Planner planner(store, for_each);
      planner.add_together(all);
      plan = planner.plan();
    });
    Bytes report;
    coding.time(
        [&] { report = report_codec::encode_report(store.schema(), plan.changes, plan.previous, for_each); });
    freeing.time([&] {
      batches = {};
      plan = {};
    });
    decoding.time([&] { report_codec::decode_report(store.schema(), report, decoded, for_each); });
    storing.time([&] { store.apply(decoded, for_each); });
    bytes += report.size();
  }
  const auto updates = static_cast<double>(updater.records_updated());
  if (updates == 0) throw InputError("the workload has no updates in that time");
  fmt::print("{} updates, of {:.2f} bytes each\n{:8} {:>10} {:>10} {:>10}\n", updates,
             static_cast<double>(bytes) / updates, "", "median ms", "p99 ms", "core ns");
  for (Stage& stage : stages) stage.print(updates);
}

void add_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "stages", "Time each of a broadcaster's stages for a version, and its processor time for an update");
  command.add_option("folder", options->folder, "A workload")->required()->check(CLI::ExistingDirectory);
  command.add_option("--seconds", options->seconds, "How much of its updates to play")
      ->check(CLI::Range(0.0, 86'400.0))
      ->capture_default_str();
  command.add_option("--interval-ms", options->interval_ms, "The time that one version covers")
      ->check(CLI::Range(0.1, 600'000.0))
      ->capture_default_str();
  command.add_option("--helpers", options->helpers, "Threads beside the first")->capture_default_str();
  command.callback([options] { run(*options); });
}

const Registration kRegistration(add_commands);

}  // namespace
}  // namespace kestrel::lab::stages
