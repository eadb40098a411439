#include "server/node/engine.h"

#include "base/os/clock.h"
#include "server/node/saved_models.h"
#include "server/sequencer/capacity.h"

namespace kestrel::node {

Engine::Engine(NodeContext& node)
    : node_(node),
      core_(node, os::local_now()),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Engine::check() const {
  if (failed_) std::rethrow_exception(failure_);
}

void Engine::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "kestrel-engine");
  node_.put_versions_first();
  stop_ = stop;
  try {
    for (; !stop.stop_requested(); wait_for_step())
      carry_out(core_.step(node_.gauges(), inbox_ && !inbox_->empty()));
  } catch (const std::exception&) {
    failure_ = std::current_exception();
    failed_ = true;
  }
  core_.stop(os::local_now());
  stop_following();
}

void Engine::stop_following() {
  node_.leader_inbox.on_offer(nullptr);
  inbox_.reset();
}

void Engine::wait_for_step() {
  const Duration wait = core_.next_step() - os::local_now();
  if (core_.takes_news()) {
    if (const auto event = inbox_.value().take(wait)) carry_out(core_.hear(*event, os::local_now()));
  } else if (wait > Duration::zero()) {
    node_.plan_made.wait(stop_, wait);
  }
}

void Engine::carry_out(engine::Effects effects) {
  while (true) {
    for (const std::string& warning : effects.warnings) node_.warnings.warn(warning);
    if (effects.stop_following) stop_following();
    if (effects.follow) {
      node_.log.write_only_to(node_.state_machine.lineage());
      stop_following();
      node_.leader_inbox.on_offer([&inbox = inbox_.emplace(node_.log, *effects.follow),
                                   &air = node_.transmitter](std::size_t weight) {
        if (air.least_gap() < air.report_interval() || weight >= sequencer::kWeightWorthAVersion)
          inbox.interrupt();
      });
    }
    if (effects.trim) node_.trimmer.trim(*effects.trim);
    if (effects.checkpoint) node_.checkpoints.start_writing(std::move(*effects.checkpoint));
    if (!effects.errand) return;
    effects = std::visit([this](const auto& errand) { return perform(errand); }, *effects.errand);
  }
}

void Engine::take_saved_models() {
  const Bytes models = read_saved_models(node_.config.data_folder);
  node_.transmitter.with_multiplex(
      [&](broadcast::Multiplex& multiplex) { restore_models(multiplex, models); });
}

engine::Effects Engine::perform(const engine::LoadCheckpoint& errand) {
  const bool loaded = node_.checkpoints.load(node_.state_machine, errand);
  if (loaded) take_saved_models();
  return core_.checkpoint_loaded(loaded, os::local_now());
}

engine::Effects Engine::perform(const engine::FetchCheckpoint& errand) {
  const bool fetched = node_.checkpoints.fetch(node_.state_machine, errand.servers, stop_, errand.log);
  if (fetched) take_saved_models();
  return core_.checkpoint_fetched(fetched, os::local_now());
}

engine::Effects Engine::perform(engine::WriteMarker /*errand*/) {
  const std::optional<etcd_log::LogHead> head =
      node_.log.write_marker(engine::kMarkerTimeout + node_.log.commit_time());
  return core_.marker_written(head, os::local_now());
}

engine::Effects Engine::perform(const failover::Claim& errand) {
  const etcd_log::LogResult result =
      node_.log.take_over(errand.epoch, errand.version, node_.config.name, engine::kLogTimeout);
  return core_.claim_ended(result, os::local_now());
}

engine::Effects Engine::perform(const engine::AppendEntry& errand) {
  const Instant began = os::local_now();
  const etcd_log::LogResult result =
      node_.log.append(errand.epoch, errand.version, errand.bytes, engine::kLogTimeout);
  return core_.append_ended(result, began, os::local_now());
}

}  // namespace kestrel::node
