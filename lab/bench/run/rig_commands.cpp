// kestrel-lab offer and sites: the bench's publishers and its network, each without the rest.
#include <fmt/format.h>

#include <iostream>

#include "lab/bench/check/check.h"
#include "lab/bench/publisher/publishers.h"
#include "lab/bench/publisher/sink.h"
#include "lab/bench/run/network.h"
#include "lab/bench/run/options.h"
#include "lab/command.h"
#include "lab/workload/generate/consolidated.h"
#include "lab/workload/layout.h"

namespace kestrel::lab::bench {
namespace {

struct RigOptions {
  std::filesystem::path workload;
  std::size_t publishers = 0;
  std::vector<std::size_t> sites;
  std::vector<double> round_trips_ms;
};

void offer(const RigOptions& options) {
  enter_private_network();
  const recording::Time began = recording::now();
  const auto updates = generate::open_updates(options.workload);
  const Duration preparing = recording::now() - began;
  const workload::Layout layout(options.workload);
  const std::array<publisher::Sink, 3> sinks;
  std::mutex mutex;
  Duration behind{};
  publisher::PublisherSettings settings{
      .updates = updates.get(),
      .key_field = layout.name_of(layout.key_field()),
      .start = recording::now() + std::chrono::seconds(1),
      .count = options.publishers > 0 ? options.publishers : publisher::publishers_needed(*updates),
      .patience = std::chrono::seconds(60),
      .record = [&](const recording::Event& event) {
        const std::scoped_lock lock(mutex);
        const auto* batch = std::get_if<recording::BatchEnded>(&event);
        behind = std::max(behind, batch != nullptr ? std::max(batch->left, batch->sent) - batch->due
                                                   : std::get<recording::PublisherStopped>(event).behind);
      }};
  for (const publisher::Sink& sink : sinks) settings.servers.push_back(sink.address());
  publisher::Publishers publishers(settings);
  while (publishers.ran_out_at() == recording::Time::max())
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  const Duration used = publishers.finish();
  const double run_s = seconds(recording::now() - settings.start);
  std::uint64_t taken = 0;
  for (const publisher::Sink& sink : sinks) taken += sink.updates();
  check::print_result({{"publishers", settings.count},
                       {"preparing_s", seconds(preparing)},
                       {"updates_taken", taken},
                       {"taken_per_s", static_cast<double>(taken) / run_s},
                       {"behind_s", seconds(behind)},
                       {"publishers_cores", seconds(used) / run_s}},
                      true);
}

void hold_sites(const RigOptions& options) {
  enter_private_network();
  Network network(Sites(options.sites, options.round_trips_ms), true, "/dev/stderr");
  check::Result description = {{"namespace", fmt::format("/proc/{}/ns/net", getpid())}};
  for (std::size_t host = 0; host < network.size(); ++host) {
    description["hosts"].push_back({{"address", network.address(host)},
                                    {"site", network.sites().site_of(host)},
                                    {"namespace", network.namespace_file(host)}});
  }
  std::cout << description << '\n' << std::flush;
  std::size_t from = 0;
  std::size_t to = 0;
  for (std::string order; std::cin >> order >> from >> to; std::cout << "done\n" << std::flush) {
    if ((order != "block" && order != "pass") || std::max(from, to) >= network.size())
      throw InputError("an order is `block FROM TO` or `pass FROM TO`, with hosts counted from 0");
    network.set_blocked(from, to, order == "block");
  }
}

void add_rig_commands(CLI::App& app) {
  const auto options = std::make_shared<RigOptions>();
  CLI::App& offering = *app.add_subcommand("offer", "Publish a workload to a sink, to time the publishers");
  add_workload(offering, options->workload);
  add_publishers(offering, options->publishers);
  offering.callback([options] { offer(*options); });

  CLI::App& sites = *app.add_subcommand("sites", "Hold a network of distant hosts until standard input ends");
  add_sites(sites, options->sites, options->round_trips_ms)->required();
  sites.callback([options] { hold_sites(*options); });
}

const Registration kRigCommands(add_rig_commands);

}  // namespace
}  // namespace kestrel::lab::bench
