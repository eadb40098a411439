// kestrel-lab record: the air of the shipped broadcaster in simulated time, which a busy machine cannot
// disturb.
#include "lab/command.h"

#include <fmt/format.h>

#include "lab/measure/updater/simulated_air.h"
#include "tools/inspect/recording.h"

namespace kestrel::lab::record_air {
namespace {

using namespace std::chrono_literals;

using updater::SimulatedAir;

constexpr Duration kLineInterval = 20s;

struct Options {
  std::filesystem::path workload;
  std::filesystem::path out;
  double seconds = 120;
  std::size_t cache_bytes = 0;
  std::uint64_t rate = 0;
};

broadcast::AirSettings settings_for(const Options& options) {
  broadcast::AirSettings settings = updater::air_settings(options.workload);
  if (options.rate != 0) settings.rate_bits_per_second = options.rate;
  settings.fit_packets_to_rate();
  if (options.cache_bytes != 0) settings.terminal_cache_bytes = options.cache_bytes;
  return settings;
}

void print_plan(Duration at, const broadcast::AirStatus& status) {
  fmt::print("{:4.0f} s: cycle {:.1f} s, window {:.1f} s,", seconds(at), seconds(status.cycle),
             seconds(status.repair[kOtherSection].window));
  for (const wire::DiskPlan& disk : status.disks) {
    if (disk.kind == wire::DiskPlan::Kind::kHotRecords) {
      fmt::print(" hot {:.1f}", seconds(disk.period));
    } else {
      fmt::print(" {}{}[{}] {:.1f}", disk.kind == wire::DiskPlan::Kind::kCachedPages ? "g" : "uncached g",
                 disk.group, disk.end_page - disk.first_page, seconds(disk.period));
    }
  }
  fmt::print("\n");
}

void run(const Options& options) {
  SimulatedAir air(options.workload, settings_for(options));
  inspect::RecordingWriter recording(options.out,
                                     {SimulatedAir::kFeed, wire::public_key_of(SimulatedAir::kRoot)});
  while (air.elapsed() < from_seconds(options.seconds) && !air.updates_ended()) {
    for (const Bytes& datagram : air.step()) recording.add(datagram, air.now());
    if (air.elapsed() % kLineInterval == Duration::zero()) print_plan(air.elapsed(), air.status());
  }
  recording.commit();
}

void add_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("record", "Record a workload's air in simulated time, with no servers");
  command.add_option("workload", options->workload, "A workload folder")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.add_option("--out", options->out, "The recording to write")->required();
  command.add_option("--seconds", options->seconds, "How much air")
      ->check(CLI::Range(1.0, 86'400.0))
      ->capture_default_str();
  command.add_option("--cache-bytes", options->cache_bytes, "In place of the workload's");
  command.add_option("--rate", options->rate, "In bits a second, in place of the workload's");
  command.callback([options] { run(*options); });
}

const Registration kRegistration(add_commands);

}  // namespace
}  // namespace kestrel::lab::record_air
