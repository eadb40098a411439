#include "lab/bench/run/stage.h"

#include <fmt/format.h>

#include "base/os/stop_signal.h"
#include "lab/bench/publisher/read_back.h"
#include "lab/bench/recording/process_usage.h"
#include "lab/bench/run/seating.h"

namespace kestrel::lab::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestRecovery = 120s;

/// Each batch costs the kernel a copy for every terminal, so a crowd gets fewer and larger ones.
Duration downlink_tick(std::size_t terminals) { return terminals <= 250 ? 2ms : 5ms; }

workload::LinkProfile skewed_link(const StageSettings& settings) {
  workload::LinkProfile link = workload::read_link_profile(settings.workload);
  std::ranges::copy(settings.skews, link.skews.begin());
  return link;
}

}  // namespace

void tell(std::string_view news) { fmt::print(stderr, "kestrel-lab: {}\n", news); }

Stage::Stage(StageSettings settings, const workload::Updates& updates, const recording::RunFolder& run)
    : settings_(std::move(settings)),
      updates_(updates),
      run_(run),
      layout_(settings_.workload),
      profile_(skewed_link(settings_)),
      run_log_(run.run_log()),
      publisher_log_(run.publisher_log()),
      network_(settings_.sites, settings_.separate_hosts, run.path / "network.out"),
      servers_(settings_.workload, profile_, network_, run.path / "feed", settings_.saved_feed,
               settings_.encrypted),
      link_(profile_, servers_.open_uplinks(), Servers::open_downlink(),
            downlink_tick(run.terminals().size()), run) {
  const workload::DeclaredWeather declared = settings_.air.over(profile_.weather());
  servers_.set_air("design_loss", declared.loss);
  servers_.set_air("design_burst_ms", seconds(declared.burst) * 1000);
  if (settings_.air.price_period_s) servers_.set_air("price_period_s", *settings_.air.price_period_s);
  if (settings_.history_share) servers_.set_air("history_share", *settings_.history_share);
  const recording::Time began = recording::now();
  for (std::size_t server = 0; server < servers_.size(); ++server) servers_.start(server);
  if (!await_servers()) throw InputError("the servers did not start: " + servers_.process(0)->obituary());
  while (link_.last_carried() == recording::Time()) {
    if (recording::now() - began > kLongestRecovery)
      throw InputError("the servers started, but sent nothing to the link");
    pass(50ms);
  }
  start_up_time_ = recording::now() - began;
  if (!settings_.encrypted) return;
  seat_terminals(servers_, profile_, run_);
  link_.take_seat(config::load_terminal_config(servers_.terminal_file()));
  for (const recording::Time seated = recording::now(); !link_.deciphers(); pass(50ms)) {
    if (recording::now() - seated > kLongestRecovery) throw InputError("the tap's seat got no key");
  }
}

recording::Time Stage::begin() {
  start_ =
      std::chrono::ceil<std::chrono::milliseconds>(recording::now() + 1s + run_.terminals().size() * 5ms);
  run_log_.write(recording::RunStarted{start_, settings_.skews});
  own_time_ = -recording::usage_of(getpid()).processor;
  desks_ = std::make_unique<Desks>(settings_.workload, run_, servers_.terminal_file(), start_);
  publisher::PublisherSettings publishing{
      .updates = &updates_,
      .key_field = layout_.name_of(layout_.key_field()),
      .start = start_,
      .count = settings_.publishers,
      .patience = kLongestRecovery / 2,
      .record = [this](const recording::Event& event) { publisher_log_.write(event); }};
  for (const std::size_t server : settings_.sites.interleaved())
    publishing.servers.push_back(servers_.address(server));
  publishers_ = std::make_unique<publisher::Publishers>(std::move(publishing));
  return start_;
}

void Stage::pass(Duration span) {
  const recording::Time until = recording::now() + span;
  do {
    std::this_thread::sleep_for(std::min<Duration>(until - recording::now(), 200ms));
    if (os::stop_requested() && !desks_) throw InputError("interrupted");
    for (std::string& ending : servers_.supervise()) {
      if (!desks_) throw InputError(ending);
      record_trouble(std::move(ending));
    }
    if (!desks_) continue;
    for (std::string& ending : desks_->supervise()) record_trouble(std::move(ending));
  } while (recording::now() < until && !os::stop_requested());
}

bool Stage::await_servers() {
  const recording::Time deadline = recording::now() + kLongestRecovery;
  for (const auto& [server, address] : servers_.addresses()) {
    while (!publisher::is_serving(address, layout_)) {
      if (recording::now() > deadline) return false;
      pass(100ms);
    }
  }
  return true;
}

bool Stage::over() const {
  return os::stop_requested() || publishers_->ran_out_at() != recording::Time::max();
}

void Stage::finish() {
  while (!desks_->done() && !over()) pass(200ms);
  run_log_.write(recording::RunEnded{std::min(recording::now(), publishers_->ran_out_at())});
  run_log_.flush();
  publishers_->request_stop();
  desks_.reset();
  publishers_time_ = publishers_->finish();
  // P1 asks every channel to air the last version, and a batch waits only for those that it touches.
  const recording::Time last_version_aired = recording::now() + 1s;
  own_time_ += recording::usage_of(getpid()).processor;
  for (auto& trouble : publisher::record_read_backs(servers_.addresses(), layout_,
                                                    publishers_->changed_keys(), publisher_log_)) {
    record_trouble(std::move(trouble));
  }
  std::this_thread::sleep_for(last_version_aired - recording::now());
  if (recording::now() - link_.last_carried() > 5s) record_trouble("the air was silent at the end");
}

void Stage::record(const recording::ServersBack& back) { run_log_.write(back); }

void Stage::record(const recording::FaultMade& fault) {
  tell(fmt::format("{:.1f} s: {}", seconds(fault.at - start_), fault.description));
  run_log_.write(fault);
}

void Stage::record_trouble(std::string description) {
  tell(description);
  run_log_.write(recording::Trouble{recording::now(), std::move(description)});
}

}  // namespace kestrel::lab::bench
