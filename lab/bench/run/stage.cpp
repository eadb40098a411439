#include "lab/bench/run/stage.h"

#include <fmt/format.h>

#include "base/os/stop_signal.h"
#include "lab/bench/publisher/read_back.h"

namespace kestrel::lab::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestRecovery = 120s;

/// Each batch costs the kernel a copy for every terminal, so a crowd gets fewer and larger ones.
Duration downlink_tick(std::size_t terminals) { return terminals <= 250 ? 2ms : 5ms; }

}  // namespace

void tell(std::string_view news) { fmt::print(stderr, "kestrel-lab: {}\n", news); }

Stage::Stage(std::filesystem::path workload, const recording::RunFolder& run, std::size_t servers,
             bool separate_hosts, std::optional<double> history_share)
    : workload_(std::move(workload)),
      run_(run),
      layout_(workload_),
      profile_(workload::read_link_profile(workload_)),
      run_log_(run.run_log()),
      publisher_log_(run.publisher_log()),
      network_(servers, separate_hosts, run.path / "network.out"),
      servers_(workload_, profile_, network_, run.path / "feed"),
      link_(profile_, servers_.open_uplinks(), Servers::open_downlink(),
            downlink_tick(run.terminals().size()), run.tap_log()) {
  if (history_share) servers_.set_history_share(*history_share);
  const recording::Time began = recording::now();
  for (std::size_t server = 0; server < servers; ++server) servers_.start(server);
  if (!await_servers()) throw InputError("the servers did not start: " + servers_.process(0)->obituary());
  while (link_.last_carried() == recording::Time()) {
    if (recording::now() - began > kLongestRecovery)
      throw InputError("the servers started, but sent nothing to the link");
    pass(50ms);
  }
  start_up_time_ = recording::now() - began;
}

Stage::~Stage() { stop_publishing_.request_stop(); }

recording::Time Stage::begin() {
  start_ =
      std::chrono::ceil<std::chrono::milliseconds>(recording::now() + 1s + run_.terminals().size() * 5ms);
  run_log_.write(recording::RunStarted{start_});
  desks_ = std::make_unique<Desks>(workload_, run_, servers_.terminal_file(), start_);
  publisher_ = std::make_unique<publisher::Publisher>(
      publisher::PublisherSettings{workload_, servers_.addresses(), start_},
      [this](const recording::BatchEnded& batch) { publisher_log_.write(batch); });
  publishing_ = std::async(std::launch::async,
                           [this] { publisher_->run(stop_publishing_.get_token(), kLongestRecovery / 2); });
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

    if (publishing_.valid() && publishing_.wait_for(0s) == std::future_status::ready) publishing_.get();
  } while (recording::now() < until && !os::stop_requested());
}

bool Stage::await_servers() {
  const recording::Time deadline = recording::now() + kLongestRecovery;
  for (const os::UdpAddress& server : servers_.addresses()) {
    while (!publisher::is_serving(server, layout_)) {
      if (recording::now() > deadline) return false;
      pass(100ms);
    }
  }
  return true;
}

bool Stage::over() const {
  return os::stop_requested() || publisher_->ran_out_at() != recording::Time::max();
}

void Stage::finish() {
  while (!desks_->done() && !over()) pass(200ms);
  run_log_.write(recording::RunEnded{std::min(recording::now(), publisher_->ran_out_at())});
  run_log_.flush();
  stop_publishing_.request_stop();
  desks_.reset();
  if (publishing_.valid()) publishing_.get();
  for (auto& trouble : publisher::record_read_backs(servers_.addresses(), layout_, publisher_->changed_keys(),
                                                    publisher_log_)) {
    record_trouble(std::move(trouble));
  }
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
