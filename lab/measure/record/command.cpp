// kestrel-lab record: the air of the shipped broadcaster in simulated time, which a busy machine cannot
// disturb.
#include "lab/command.h"

#include <fmt/format.h>

#include "format/report_codec/change_codec.h"
#include "lab/measure/updater/updater.h"
#include "lab/workload/link_profile.h"
#include "server/broadcast/broadcaster.h"
#include "server/uplink/popularity.h"
#include "tools/inspect/recording.h"

namespace kestrel::lab::record_air {
namespace {

using namespace std::chrono_literals;

constexpr FeedId kFeed = 1;
constexpr wire::KeySeed kRoot{1};
constexpr Duration kPollInterval = 2ms;
constexpr Duration kLineInterval = 20s;

struct Options {
  std::filesystem::path workload;
  std::filesystem::path out;
  double seconds = 120;
  std::size_t cache_bytes = 0;
  std::uint64_t rate = 0;
};

broadcast::AirSettings settings_for(const Options& options) {
  const workload::LinkProfile link = workload::read_link_profile(options.workload);
  broadcast::AirSettings settings{
      .rate_bits_per_second = options.rate != 0 ? options.rate : link.rate_bits_per_second,
      .max_packet_bytes = link.max_packet_bytes,
      .terminal_cache_bytes = options.cache_bytes != 0 ? options.cache_bytes : link.terminal_cache_bytes};
  settings.popular_keys =
      uplink::read_popular_keys(options.workload / "popularity.csv", 2 * settings.hot_records);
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
  store::Store store = std::apply(updater::build_store, updater::read_records(options.workload));
  updater::Updater updater(options.workload);
  broadcast::Broadcaster broadcaster(kFeed, 1, wire::certify(kRoot, kFeed, wire::KeySeed{2}, 1),
                                     settings_for(options), store, [](const auto& job) { job(); });
  inspect::RecordingWriter recording(options.out, {kFeed, wire::public_key_of(kRoot)});
  const Instant start(1h);
  broadcaster.take_over(1, 0, start);
  Duration next_commit{};
  for (Duration at = kPollInterval; at <= from_seconds(options.seconds) && !updater.done();
       at += kPollInterval) {
    if (at >= next_commit) {
      next_commit += broadcaster.report_interval();
      const store::Plan plan = updater.plan_until(store, at);
      const Commit commit{
          .version = store.version() + 1,
          .time = FeedTime(500'000h + at),
          .schema_version = store.schema().version,
          .changes = report_codec::encode_changes(store.schema(), plan.changes, plan.previous)};
      Changes changes;
      report_codec::decode_changes(store.schema(), commit.changes, changes);
      broadcaster.committed(commit, changes, store.apply(changes), start + at);
    }
    std::vector<Bytes> datagrams;
    broadcaster.poll(start + at, datagrams);
    for (const Bytes& datagram : datagrams) recording.add(datagram, start + at);
    if (at % kLineInterval == Duration::zero()) print_plan(at, broadcaster.status());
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
