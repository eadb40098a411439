#include "server/node/background_tasks.h"

#include <sys/resource.h>
#include <unistd.h>

#include "base/os/clock.h"
#include "base/os/huge_pages.h"
#include "base/record/version_pace.h"
#include "server/node/saved_models.h"
#include "server/peers/knock.h"
#include "server/sequencer/timing.h"

namespace kestrel::node {
namespace {

/// The least time between two requests, in which single writes gather, so that a busy server makes few calls.
constexpr Duration kGatherTime = kLeastVersionGap / 4;
constexpr Duration kRetryPause = std::chrono::milliseconds(5);

/// Short, since a paused broadcaster holds the call while its successor waits. Allows 5 MB a second.
/// A distant one gets twice what the last call took, whether or not that was answered.
Duration timeout_for(ByteView request, Duration last_call) {
  return std::clamp<Duration>(2 * last_call, std::chrono::milliseconds(200), sequencer::kMostLag) +
         std::chrono::nanoseconds(200) * request.size();
}

/// A batch that is not offered can still be refused, while one that gets no answer has an unknown outcome.
bool hears_broadcaster(NodeContext& node, Instant now) {
  const std::string broadcaster = node.node_status.get().broadcaster;
  return broadcaster == node.config.name ||
         node.peers.last_heard(broadcaster) > now - sequencer::kHeartbeatLifetime;
}

void forward_batches(NodeContext& node, peers::PeerClients& peers, const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "kestrel-forward");
  Duration gathering{};
  std::map<std::string, Duration> last_calls;
  const auto deliver = [&](const sequencer::ForwardRequest& request, const std::string& broadcaster) {
    gathering = request.submissions.empty() ? Duration() : kGatherTime;
    if (broadcaster == node.config.name) return node.leader_inbox.offer(request, os::local_now());
    peers::PeerClient* const peer = peers.find(broadcaster);
    if (peer == nullptr) return false;
    const Instant asked = os::local_now();
    bool taken = false;
    try {
      const Bytes bytes = sequencer::encode_forward_request(request);
      taken = peer->ask(peers::PeerRequest::kForward, bytes, timeout_for(bytes, last_calls[broadcaster])) ==
              Bytes{1};
    } catch (const peers::PeerError& error) {
      node.warnings.warn(std::string("cannot forward batches: ") + error.what());
    }
    last_calls[broadcaster] = os::local_now() - asked;
    return taken;
  };
  using enum ingest::BatchForwarder::Forwarding;
  while (!stop.stop_requested()) {
    const Instant began = os::local_now();
    const ingest::BatchForwarder::Forwarding done =
        hears_broadcaster(node, began) ? node.forwarder.forward(deliver, began) : kIdle;
    if (done == kDelivered) node.forwarder.answered_at(os::local_now());
    if (done == kIdle) node.forwarder.request_wakeup().wait(stop, sequencer::kHeartbeatInterval);
    if (done != kIdle)
      os::sleep_until(done == kDelivered ? began + gathering : os::local_now() + kRetryPause);
  }
}

void settle_batches(ingest::BatchForwarder& forwarder, const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "kestrel-settle");
  for (; !stop.stop_requested(); forwarder.news_wakeup().wait(stop, sequencer::kHeartbeatInterval))
    forwarder.settle(os::local_now());
}

void make_packets(NodeContext& node, const std::stop_token& stop) {
  constexpr int kNiceness = -10;
  pthread_setname_np(pthread_self(), "kestrel-packets");
  // Every report waits for this thread. An unprivileged server may be refused, and runs on.
  setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), kNiceness);
  while (!stop.stop_requested()) {
    const Duration idle = node.transmitter.make_packets();
    node.packets_made_at = os::local_now();
    node.transmitter.making_wakeup().wait(stop, idle);
  }
}

/// Updates land all over the store, so with small pages most of them miss in the page tables.
void keep_store_in_huge_pages(const NodeContext& node, const std::stop_token& stop) {
  constexpr Duration kInterval = std::chrono::seconds(10);
  while (node.node_status.role() < failover::Role::kCatchingUp &&
         !os::stopped_during(sequencer::kHeartbeatInterval, stop)) {
  }
  for (; !stop.stop_requested(); os::pause(stop, kInterval)) {
    std::vector<const void*> addresses;
    node.state_machine.read([&](const store::ChannelStores* store) {
      // Each page gives only its rows, since its columns lie near them and the store must soon be let go.
      for (const ChannelIndex channel : store != nullptr ? store->channels() : ChannelSet()) {
        (*store)[channel].index().sample_memory(addresses);
        for (PageNumber number = 0; number < (*store)[channel].page_count(); ++number) {
          const store::Page* page = (*store)[channel].peek(number);
          if (page != nullptr && page->slot_count() > 0) addresses.push_back(page->rows().data());
        }
      }
    });
    os::use_huge_pages(addresses);
  }
}

void send_heartbeats(NodeContext& node, const std::string& name, peers::PeerClient& peer,
                     const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "kestrel-beat");
  os::Wakeup& news = node.peers.wakeup_for(name);
  for (; !stop.stop_requested(); news.wait(stop, sequencer::kHeartbeatInterval)) {
    try {
      peer.ask(peers::PeerRequest::kHeartbeat, peers::encode_heartbeat(node.own_heartbeat(node.gauges())),
               sequencer::kHeartbeatLifetime / 2);
    } catch (const peers::PeerError& error) {
      node.warnings.warn(error.what());
    }
  }
}

void knock_at_silent_broadcaster(NodeContext& node, const std::stop_token& stop) {
  constexpr Duration kInterval = std::chrono::milliseconds(20);
  pthread_setname_np(pthread_self(), "kestrel-knock");
  while (!os::stopped_during(kInterval, stop)) {
    const auto silence = node.silent_broadcaster(os::local_now());
    if (!silence) continue;
    const auto server = config::find_server(node.config.current_servers(), silence->server);
    if (!server) continue;
    const peers::Knock knock({server->host, server->peer_port});
    do {
      node.peers.note_knock(silence->server, silence->since, knock.is_answered());
    } while (!os::stopped_during(kInterval, stop) && node.silent_broadcaster(os::local_now()) == silence);
    node.peers.note_knock(silence->server, silence->since, false);
  }
}

void save_what_was_heard(NodeContext& node, const std::stop_token& stop) {
  for (; !stop.stop_requested(); os::pause(stop, sequencer::kHeartbeatLifetime)) {
    node.highest_air.save();
    node.sending.save_known_relays(node.warnings);
  }
}

void keep_models_saved(NodeContext& node, const std::stop_token& stop) {
  constexpr Duration kInterval = std::chrono::seconds(10);
  for (Bytes saved; !os::stopped_during(kInterval, stop);) {
    Bytes models;
    node.transmitter.with_multiplex(
        [&](broadcast::Multiplex& multiplex) { models = models_to_save(multiplex); });
    if (models.empty() || models == saved) continue;
    try {
      write_saved_models(node.config.data_folder, models);
      saved = std::move(models);
    } catch (const std::system_error& error) {
      node.warnings.warn("cannot save the models: " + error.code().message());
    }
  }
}

}  // namespace

BackgroundTasks::BackgroundTasks(NodeContext& node)
    : heartbeats_(node.config, std::bind_front(send_heartbeats, std::ref(node))) {
  threads_.emplace_back([&node, peers = peers::PeerClients(node.config)](
                            const std::stop_token& stop) mutable { forward_batches(node, peers, stop); });
  threads_.emplace_back([&node](const std::stop_token& stop) { make_packets(node, stop); });
  threads_.emplace_back([&node](const std::stop_token& stop) { keep_store_in_huge_pages(node, stop); });
  threads_.emplace_back([&node](const std::stop_token& stop) { settle_batches(node.forwarder, stop); });
  threads_.emplace_back([&node](const std::stop_token& stop) { knock_at_silent_broadcaster(node, stop); });
  threads_.emplace_back([&node](const std::stop_token& stop) { save_what_was_heard(node, stop); });
  threads_.emplace_back([&node](const std::stop_token& stop) { keep_models_saved(node, stop); });
}

}  // namespace kestrel::node
