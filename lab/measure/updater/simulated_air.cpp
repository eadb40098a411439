#include "lab/measure/updater/simulated_air.h"

#include "format/report_codec/section_codec.h"
#include "lab/workload/link_profile.h"
#include "server/uplink/popularity.h"

namespace kestrel::lab::updater {

broadcast::AirSettings air_settings(const std::filesystem::path& workload) {
  const workload::LinkProfile link = workload::read_link_profile(workload);
  broadcast::AirSettings settings{.rate_bits_per_second = link.rate_bits_per_second,
                                  .max_packet_bytes = link.max_packet_bytes,
                                  .terminal_cache_bytes = link.terminal_cache_bytes};
  settings.popular_keys = uplink::read_popular_keys(workload / "popularity.csv", 2 * settings.hot_records);
  return settings;
}

SimulatedAir::SimulatedAir(const std::filesystem::path& workload, const broadcast::AirSettings& settings)
    : store_(std::apply(build_store, read_records(workload, settings.terminal_cache_bytes))),
      updater_(workload),
      broadcaster_(kFeed, 1, wire::certify(kRoot, kFeed, wire::KeySeed{2}, 1), settings, store_,
                   [](const auto& job) { job(); }) {
  broadcaster_.take_over(epoch_, 0, kStart);
}

void SimulatedAir::commit() {
  next_commit_ += broadcaster_.report_interval();
  const store::Plan plan = updater_.plan_until(store_, elapsed_);
  const Commit commit{.version = store_.version() + 1,
                      .time = wall(),
                      .schema_version = store_.schema().version,
                      .changes = report_codec::encode_report(store_.schema(), plan.changes, plan.previous,
                                                             nullptr, broadcaster_.report_forms())};
  Changes changes;
  report_codec::decode_report(store_.schema(), commit.changes, changes);
  broadcaster_.committed(commit, changes, store_.apply(changes), now());
}

void SimulatedAir::lose_sender() { takeover_at_ = elapsed_ + kTakeoverTimeout; }

std::vector<Bytes> SimulatedAir::step(bool held_up) {
  elapsed_ += std::chrono::milliseconds(2);
  if (takeover_at_) {
    if (elapsed_ < *takeover_at_) return {};
    takeover_at_.reset();
    next_commit_ = elapsed_;
    broadcaster_.take_over(++epoch_, store_.version() - 1, now());
  }
  if (elapsed_ >= next_commit_) commit();
  std::vector<Bytes> datagrams;
  if (!held_up) broadcaster_.poll(now(), datagrams);
  return datagrams;
}

}  // namespace kestrel::lab::updater
