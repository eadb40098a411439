#include "server/uplink/sending_thread.h"

#include <pthread.h>

#include "base/os/clock.h"
#include "base/os/waits.h"
#include "server/settings/key_files.h"
#include "server/uplink/answering_relays.h"
#include "server/uplink/popularity.h"

namespace kestrel::uplink {

AirSetup read_air_setup(const settings::ServerConfig& config) {
  AirSetup setup{settings::read_best_signing_key(config), config.air.settings};
  if (config.popularity_file)
    setup.settings.popular_keys = read_popular_keys(*config.popularity_file, 2 * setup.settings.hot_records);
  return setup;
}

SendingThread::SendingThread(const settings::ServerConfig& config, Transmitter& transmitter,
                             UplinkWatch& uplinks, const peers::Peers& peers, peers::FoldedLog& warnings,
                             Unwitnessed unwitnessed)
    : transmitter_(transmitter),
      uplinks_(uplinks),
      peers_(peers),
      unwitnessed_(std::move(unwitnessed)),
      destinations_(config.air, read_answering_relays(config),
                    [&warnings](const std::string& warning) { warnings.warn(warning); }),
      carrier_thread_([this](const std::stop_token& stop) { watch_carriers(stop); }),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void SendingThread::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "kestrel-send");
  // Air is lost whenever this thread waits for a processor, and the link's rate bounds its work. So it asks
  // for the lowest real-time priority. An unprivileged server may be refused, and runs on.
  const sched_param lowest{.sched_priority = 1};
  pthread_setschedparam(pthread_self(), SCHED_FIFO, &lowest);
  bool sent = false;
  const Transmitter::Send send = [&](std::vector<Bytes> datagrams) {
    if (datagrams.empty()) return;
    // Each channel's packets then pass through the kernel together.
    if (!std::ranges::is_sorted(datagrams, {}, wire::channel_of))
      std::ranges::stable_sort(datagrams, {}, wire::channel_of);
    destinations_.send(datagrams, os::local_now());
    sent = true;
  };
  for (Instant review_due; !stop.stop_requested();) {
    const Duration idle = transmitter_.send_packets(send);
    const Instant now = os::local_now();
    if (const std::optional<Bytes> probe = uplinks_.take_probe(now)) destinations_.send_probe(*probe, now);
    if (now >= review_due) {
      review(std::exchange(sent, false), now);
      review_due = now + kProbeInterval;
    }
    transmitter_.sending_wakeup().wait(stop, std::min({idle, review_due - now, uplinks_.next_probe() - now}));
  }
}

void SendingThread::watch_carriers(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "kestrel-carrier");
  while (!os::stopped_during(2 * kProbeInterval, stop)) {
    std::vector<std::string> unplugged = destinations_.find_unplugged();
    const std::scoped_lock lock(mutex_);
    unplugged_.swap(unplugged);
  }
}

void SendingThread::review(bool sending, Instant now) {
  const auto live = peers_.live(now);
  std::vector<std::string> answering;
  std::vector<std::string> lossy;
  const std::vector<std::string> told_here = unwitnessed_();
  std::vector<std::string> unwitnessed = told_here;
  for (const peers::Heartbeat& peer : live) {
    std::ranges::copy(peer.reach.answering, std::back_inserter(answering));
    std::ranges::copy(peer.reach.lossy, std::back_inserter(lossy));
    std::ranges::copy(peer.reach.unwitnessed, std::back_inserter(unwitnessed));
  }
  destinations_.take_answers(answering, lossy, unwitnessed, now);
  if (!sending) {
    const auto broadcaster = std::ranges::find(live, true, &peers::Heartbeat::broadcasting);
    destinations_.probe(broadcaster != live.end() ? broadcaster->reach : failover::Reach(), now);
  }
  DestinationsStatus status = destinations_.status(now);
  status.reach.unwitnessed = told_here;  // Hearsay that was passed on would never end.
  const std::scoped_lock lock(mutex_);
  status_ = std::move(status);
  destinations_.set_unplugged(unplugged_);
}

DestinationsStatus SendingThread::status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

}  // namespace kestrel::uplink
