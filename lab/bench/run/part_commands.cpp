// The parts of a bench as commands of their own, for a feed that is already running or on other machines.
#include <fmt/format.h>

#include "base/os/stop_signal.h"
#include "lab/bench/publisher/read_back.h"
#include "lab/bench/run/feed_options.h"
#include "lab/bench/run/options.h"
#include "lab/bench/run/stage.h"
#include "lab/command.h"
#include "lab/workload/generate/consolidated.h"

namespace kestrel::lab::bench {
namespace {

using namespace std::chrono_literals;

struct PartOptions {
  std::filesystem::path workload;
  recording::RunFolder run;
  recording::PlanSettings plan;
  std::vector<std::string> servers;
  std::size_t publishers = 0;
  std::size_t ahead_mb = publisher::kUsualAheadBytes >> 20U;
  std::optional<std::int64_t> start_ms;
  Duration length = 24h * 365;
  std::string listen;
  std::vector<std::string> monitors;
  std::vector<std::string> terminals;
  std::string interface;
  std::filesystem::path terminal_file;
  std::filesystem::path schema;
  std::string fault;
  bool lost_broadcaster = false;

  [[nodiscard]] recording::Time start() const {
    return start_ms ? recording::Time(std::chrono::milliseconds(*start_ms)) : recording::now();
  }
};

std::vector<os::UdpAddress> parse_addresses(const std::vector<std::string>& texts) {
  std::vector<os::UdpAddress> addresses;
  std::ranges::transform(texts, std::back_inserter(addresses), os::UdpAddress::parse);
  return addresses;
}

void wait_for(recording::Time end, const std::function<bool()>& finished) {
  os::catch_stop_signals();
  while (recording::now() < end && !os::stop_requested() && !finished()) std::this_thread::sleep_for(100ms);
}

void play(const PartOptions& options) {
  const workload::Layout layout(options.workload);
  const auto batches = generate::open_updates(options.workload);
  std::optional<recording::EventWriter> log;
  if (!options.run.path.empty()) log.emplace(options.run.publisher_log());
  std::array<std::atomic<std::uint64_t>, 2> updates{};  // By whether they were acknowledged.
  const publisher::PublisherSettings settings{
      .updates = batches.get(),
      .key_field = layout.name_of(layout.key_field()),
      .servers = parse_addresses(options.servers),
      .start = options.start(),
      .count = options.publishers > 0 ? options.publishers : publisher::publishers_needed(*batches),
      .ahead_bytes = options.ahead_mb << 20U,
      .patience = log ? 90s : 1s,
      .record = [&](const recording::Event& event) {
        if (const auto* batch = std::get_if<recording::BatchEnded>(&event))
          updates[batch->outcome == recording::BatchEnded::Outcome::kAcknowledged ? 1 : 0] += batch->records;
        if (log) log->write(event);
      }};
  publisher::Publishers publishers(settings);
  wait_for(settings.start + options.length,
           [&] { return publishers.ran_out_at() != recording::Time::max(); });
  const recording::Time end = recording::now();
  publishers.finish();
  fmt::print("{} record updates were acknowledged, and {} were not\n", updates[1].load(), updates[0].load());
  if (!log) return;
  recording::EventWriter run_log(options.run.run_log());
  run_log.write(recording::RunStarted{settings.start});
  run_log.write(recording::RunEnded{end});
  std::map<std::size_t, os::UdpAddress> servers;
  for (const os::UdpAddress& address : settings.servers) servers.emplace(servers.size(), address);
  for (auto& trouble : publisher::record_read_backs(servers, layout, publishers.changed_keys(), *log)) {
    run_log.write(recording::Trouble{recording::now(), std::move(trouble)});
  }
}

void describe_feed(const PartOptions& options) {
  const workload::LinkProfile link = workload::read_link_profile(options.workload);
  fmt::print("--schema={}\n{}\n",
             write_whole_schema(options.workload, link.channels, options.schema).string(),
             fmt::join(workload_options(options.workload, link), "\n"));
}

void carry(const PartOptions& options) {
  std::vector<link::Uplink> uplinks;
  uplinks.push_back(
      {os::LineReceiver({os::UdpAddress::parse(options.listen), options.interface}, wire::is_for_second_port),
       link::air_sender(parse_addresses(options.monitors), options.interface)});
  const link::Link link(workload::read_link_profile(options.workload), std::move(uplinks),
                        link::air_sender(parse_addresses(options.terminals), options.interface), 2ms,
                        options.run);
  wait_for(recording::Time::max(), [] { return false; });
}

void run_desks(const PartOptions& options) {
  Desks desks(options.workload, options.run, options.terminal_file, options.start());
  wait_for(options.start() + options.length, [&desks] {
    for (const std::string& ending : desks.supervise()) tell(ending);
    return false;
  });
}

CLI::App& add_part(CLI::App& app, const std::shared_ptr<PartOptions>& options, const char* name,
                   const char* summary, void (*action)(const PartOptions&)) {
  CLI::App& command = *app.add_subcommand(name, summary);
  add_workload(command, options->workload);
  add_run(command, options->run)->required(std::string_view(name) != "play");
  command.callback([options, action] {
    if (!options->run.path.empty()) create_directories(options->run.path);
    action(*options);
  });
  return command;
}

void add_parts(CLI::App& app) {
  const auto options = std::make_shared<PartOptions>();
  const auto add_times = [&options](CLI::App& command) {
    add_seconds(command, "--seconds", options->length, "Stop this long after time zero");
    return command.add_option("--start-ms", options->start_ms, "Time zero, in Unix milliseconds");
  };
  CLI::App& player = add_part(app, options, "play", "Publish a workload's updates to a running feed", play);
  player.add_option("--to", options->servers, "The servers, as host:port")->required()->delimiter(',');
  add_times(player);
  add_publishers(player, options->publishers);
  player.add_option("--ahead-mb", options->ahead_mb, "How much each publisher spells ahead, for a burst")
      ->check(CLI::Range(1, 100'000));

  CLI::App& describe = *app.add_subcommand("describe", "Print a workload's options for `kestrel create`");
  add_workload(describe, options->workload);
  describe.add_option("--schema", options->schema, "Where to write the feed's schema")->required();
  describe.callback([options] { describe_feed(*options); });

  add_plan_options(add_part(app, options, "plan", "Write a plan for each terminal of a run",
                            [](const PartOptions& given) {
                              recording::write_plans(given.workload, given.run, given.plan);
                            }),
                   options->plan);

  CLI::App& link = add_part(app, options, "link", "Limit, tap and repeat the air until stopped", carry);
  link.add_option("--listen", options->listen, "Where servers send the air")->required();
  link.add_option("--monitors", options->monitors, "Where to repeat it at once")->delimiter(',');
  link.add_option("--terminals", options->terminals, "Where to repeat it after the link's delay")
      ->delimiter(',');
  link.add_option("--interface", options->interface, "The interface for multicast");

  CLI::App& desks =
      add_part(app, options, "desks", "Run a terminal for each plan in the run's folder", run_desks);
  desks.add_option("--terminal-file", options->terminal_file, "The feed's terminal.toml")->required();
  add_times(desks)->required();

  CLI::App& note =
      add_part(app, options, "note", "Record that a fault was made", [](const PartOptions& given) {
        recording::EventWriter(given.run.run_log())
            .write(recording::FaultMade{given.start(), given.fault, given.lost_broadcaster});
      });
  note.add_option("--fault", options->fault, "What was done")->required();
  note.add_option("--at-ms", options->start_ms, "When, in Unix milliseconds, if not now");
  note.add_flag("--lost-broadcaster", options->lost_broadcaster, "Time the failover that followed");
}

const Registration kParts(add_parts);

}  // namespace
}  // namespace kestrel::lab::bench
