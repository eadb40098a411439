// kestrel-lab stages
#include "lab/command.h"

#include <fmt/core.h>

#include <ctime>
#include <nlohmann/json.hpp>

#include "base/os/clock.h"
#include "base/os/file.h"
#include "base/os/thread_pool.h"
#include "lab/measure/updater/updater.h"
#include "server/engine/state_machine.h"
#include "server/sequencer/sequencer.h"
#include "server/store/store_builder.h"

namespace kestrel::lab::stages {
namespace {

struct Options {
  std::filesystem::path folder;
  double seconds = 5;
  double interval_ms = 25;
  unsigned helpers = 3;
  bool serial_time = false;
};

/// Runs shared tasks in turn, but counts only the longest, as if each had a core. It gives the time that no
/// number of threads can shorten.
class SerialClock {
 public:
  [[nodiscard]] Instant now() const { return os::local_now() - saved_; }

  void for_each(std::size_t count, const std::function<void(std::size_t)>& task) {
    const Instant began = now();
    Duration longest{};
    for (std::size_t index = 0; index < count; ++index) {
      const Instant task_began = now();
      task(index);
      longest = std::max(longest, now() - task_began);
    }
    saved_ += now() - began - longest;
  }

 private:
  Duration saved_{};
};

class Stage {
 public:
  Stage(const char* name, const SerialClock& clock) : name_(name), clock_(clock) {}

  void time(const std::function<void()>& work) {
    const std::clock_t processor = std::clock();
    const Instant began = clock_.now();
    work();
    spans_.push_back(clock_.now() - began);
    processor_seconds_ += static_cast<double>(std::clock() - processor) / CLOCKS_PER_SEC;
  }

  void print(double updates) {
    std::ranges::sort(spans_);
    fmt::print("{:8} {:10.2f} {:10.2f} {:10.0f}\n", name_, 1e3 * seconds(spans_.at(spans_.size() / 2)),
               1e3 * seconds(spans_.at(spans_.size() * 99 / 100)), 1e9 * processor_seconds_ / updates);
  }

 private:
  const char* name_;
  const SerialClock& clock_;
  std::vector<Duration> spans_;
  double processor_seconds_ = 0;
};

store::ChannelStores load(const std::filesystem::path& workload, const ForEach& for_each) {
  auto [schema, records] = updater::read_records(workload, broadcast::AirSettings().terminal_cache_bytes);
  if (const auto file = workload / "channels.json"; exists(file)) {
    const auto json = nlohmann::json::parse(os::read_file(file));
    for (const nlohmann::json& channel : json.at("channels")) {
      for (const std::string prefix : channel.at("prefixes"))
        schema.channels.routes.push_back({prefix, static_cast<ChannelIndex>(schema.channels.names.size())});
      schema.channels.names.push_back(channel.at("name"));
    }
  }
  return store::build_stores(schema, records.size(), std::bind_front(&importer::RecordSet::key, &records),
                             std::bind_front(&importer::RecordSet::row, &records), for_each);
}

/// As the broadcaster has them from another server.
sequencer::ForwardRequest forwarded(std::vector<Batch> batches, sequencer::Ticket& last) {
  sequencer::ForwardRequest request;
  for (Batch& batch : batches)
    request.submissions.push_back({.ticket = ++last, .batch = std::make_shared<Batch>(std::move(batch))});
  return sequencer::decode_forward_request(encode_forward_request(request));
}

sequencer::Entry entry_of(sequencer::Proposal& proposal, Version version) {
  sequencer::Entry entry{.commit = {.version = version}};
  entry.channels.clear();
  for (Bytes& changes : proposal.changes) entry.channels.push_back({.changes = std::move(changes)});
  entry.loads = std::move(proposal.loads);
  entry.outcomes = sequencer::Proposal{.decisions = std::move(proposal.decisions)}.outcomes_at(version);
  return sequencer::decode_entry(encode_entry(entry));
}

void run(const Options& options) {
  os::ThreadPool pool("stages", options.helpers);
  SerialClock clock;
  const ForEach for_each =
      options.serial_time ? std::bind_front(&SerialClock::for_each, &clock) : pool.as_for_each();
  uplink::Transmitter transmitter(
      1, {wire::certify(wire::random_seed(), 1, wire::random_seed(), 1)}, [](const auto& /*slow_job*/) {},
      os::local_now);
  engine::StateMachine state(transmitter, for_each);
  state.install({.store = load(options.folder, pool.as_for_each())});
  sequencer::Sequencer sequencer(for_each);
  updater::Updater updater(options.folder);
  std::array stages{Stage("forward", clock), Stage("propose", clock), Stage("entry", clock),
                    Stage("apply", clock), Stage("decode", clock)};
  auto& [forwarding, proposing, composing, applying, decoding] = stages;
  sequencer::Admission admission{.room = kMaxReportBytes, .largest = kMaxReportBytes, .budget = SIZE_MAX};
  sequencer::Proposal standby;
  sequencer::Ticket ticket = 0;
  std::size_t bytes = 0;
  const Duration interval = from_seconds(options.interval_ms / 1000);
  for (Duration due = interval;
       (!updater.done() && due <= from_seconds(options.seconds)) || sequencer.waiting_weight() > 0;
       due += interval) {
    std::vector<Batch> batches =
        updater.batches_until(state.store().schema(), std::min(due, from_seconds(options.seconds)));
    forwarding.time([&] { sequencer.add(forwarded(std::move(batches), ticket), {}); });
    sequencer.reuse(state.take_spent_changes());
    admission.loads = state.loads();
    sequencer::Proposal proposal;
    proposing.time([&] { proposal = sequencer.proposal(state.store(), state.retries(), admission, {}); });
    sequencer::Entry entry;
    standby.changes = proposal.changes;
    composing.time([&] { entry = entry_of(proposal, state.version() + 1); });
    applying.time([&] { state.apply(entry, Instant(due), std::move(proposal.decoded)); });
    decoding.time([&] { standby.read_back(state.store().schema(), for_each); });
    bytes += entry.change_bytes();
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
  command.add_flag("--serial-time", options->serial_time,
                   "Use one thread, and count only the longest of each set of shared tasks");
  command.callback([options] { run(*options); });
}

const Registration kRegistration(add_commands);

}  // namespace
}  // namespace kestrel::lab::stages
