#include "server/uplink/sending_thread.h"

#include <pthread.h>

#include "base/os/clock.h"
#include "base/os/real_time.h"
#include "base/os/waits.h"
#include "server/settings/key_files.h"
#include "server/uplink/popularity.h"

namespace kestrel::uplink {
namespace {

/// Beyond the loss that FEC is sized for, terminals still get their pages. A relay that loses more fails.
constexpr double kRepairableLoss = 0.14;
constexpr Duration kBetweenLooks = wire::kRelayAnswerInterval / 8;

std::vector<Destination> destinations_of(const settings::ServerConfig& config) {
  const settings::AirConfig& air = config.air;
  const os::SenderSettings sending{.interface = air.multicast ? air.multicast->interface : "",
                                   .hops = air.ttl,
                                   .dscp = air.dscp,
                                   .channel_step = air.line_of(kRestChannel).channel_step};
  std::vector<Destination> destinations;
  for (const config::HostPort& address : air.destinations) {
    const bool has_monitors =
        address == air.monitor.address || (!air.multicast && air.destinations.size() == 1);
    const bool needs_evidence = !has_monitors && std::ranges::count(air.unwatched, address) == 0;
    std::optional<WitnessDoubt> witnesses;
    if (std::ranges::count(config.witnesses, std::optional(address), &settings::Witness::behind) > 0)
      witnesses.emplace(address.to_string());
    const auto relay = std::ranges::find(air.relays, address, &settings::RelayChannels::address);
    const ChannelSet declared = relay != air.relays.end() ? relay->channels : ChannelSet::every();
    destinations.emplace_back(address.to_string(), sending,
                              DestinationHealth(needs_evidence, witnesses, declared),
                              std::ranges::count(air.optional, address) > 0);
  }
  if (air.multicast)
    destinations.emplace_back(air.multicast->address.to_string(), sending).serves_terminals =
        air.terminals_on_group;
  return destinations;
}

std::vector<std::string> addresses_of(std::span<const config::HostPort> destinations) {
  std::vector<std::string> addresses;
  std::ranges::transform(destinations, std::back_inserter(addresses), &config::HostPort::to_string);
  return addresses;
}

/// As Destinations::review takes it. `all` is what this server knew at its start.
failover::Reach pooled_reach(const settings::ServerConfig& config, std::span<const peers::Heartbeat> others,
                             failover::Reach all, std::vector<failover::WitnessReport> told_here) {
  const auto append = [](auto& list, const auto& more) { list.insert(list.end(), more.begin(), more.end()); };
  all.reports = std::move(told_here);
  for (const peers::Heartbeat& peer : others) {
    append(all.repeating, peer.reach.repeating);
    append(all.lossy, peer.reach.lossy);
    append(all.witnessed, peer.reach.witnessed);
    append(all.reports, peer.reach.reports);
    all.further.insert(peer.reach.further.begin(), peer.reach.further.end());
    if (peer.reach.resting.empty()) continue;
    for (const settings::ServerAddress& server : config.current_servers()) {
      if (server.name == peer.name && server.host == config.self().host)
        append(all.resting, peer.reach.resting);
    }
  }
  return all;
}

}  // namespace

AirSetup read_air_setup(const settings::ServerConfig& config) {
  AirSetup setup{settings::read_best_signing_key(config), config.air.settings};
  if (config.popularity_file)
    setup.settings.popular_keys = read_popular_keys(*config.popularity_file, 2 * setup.settings.hot_records);
  return setup;
}

SendingThread::SendingThread(const settings::ServerConfig& config, Transmitter& transmitter,
                             UplinkWatch& uplinks, const peers::Peers& peers, peers::FoldedLog& warnings,
                             Hooks hooks)
    : config_(config),
      transmitter_(transmitter),
      uplinks_(uplinks),
      peers_(peers),
      hooks_(std::move(hooks)),
      known_relays_(config.data_folder),
      destinations_(destinations_of(config),
                    [&warnings](const std::string& warning) { warnings.warn(warning); }),
      optional_(addresses_of(config.air.optional)),
      design_loss_(config.air.settings.design_loss),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void SendingThread::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "kestrel-send");
  os::ask_for_real_time();
  bool sent = false;
  const Transmitter::Send send = [&](std::vector<Bytes> datagrams) {
    if (datagrams.empty()) return;
    // Each channel's packets then pass through the kernel together.
    if (!std::ranges::is_sorted(datagrams, {}, wire::channel_of))
      std::ranges::stable_sort(datagrams, {}, wire::channel_of);
    destinations_.send(datagrams, os::local_now());
    sent = true;
  };
  for (Instant review_due, look_due; !stop.stop_requested();) {
    Duration idle = transmitter_.send_packets(send);
    const Instant now = os::local_now();
    if (transmitter_.take_news_of_drop()) destinations_.all_missed(now);
    if (destinations_.take_answers(now)) idle = std::min(idle, kBetweenLooks);
    send_again(now);
    if (const std::optional<Bytes> probe = uplinks_.take_probe(now)) destinations_.send_probe(*probe, now);
    if (now >= review_due) {
      review(std::exchange(sent, false), now);
      review_due = now + kProbeInterval;
    }
    if (now >= look_due) {
      hooks_.review_deliveries(
          [&](Lineage lineage, const HeardVersions& heard) {
            return destinations_.evidence(lineage, heard, now);
          },
          now);
      look_due = now + kBetweenLooks;
    }
    transmitter_.sending_wakeup().wait(stop, std::min({idle, review_due - now, uplinks_.next_probe() - now}));
  }
}

// New reports keep half of the link, and the two together keep to its rate.
void SendingThread::send_again(Instant now) {
  if (now < next_resending_) return;
  const double share = static_cast<double>(transmitter_.rate_bits_per_second()) / 8 / 2;
  const std::size_t bytes =
      destinations_.send_again(static_cast<std::size_t>(share * seconds(kBetweenLooks)), now);
  if (bytes == 0) return;
  transmitter_.leave_room(bytes);
  next_resending_ = now + from_seconds(static_cast<double>(bytes) / share);
}

void SendingThread::review(bool sending, Instant now) {
  const auto live = peers_.live(now);
  std::vector<failover::WitnessReport> told_here = hooks_.ask_witnesses();
  const failover::Reach all = pooled_reach(config_, live, known_relays_.at_start(), told_here);
  destinations_.review(all, now);
  whole_feed_.review(all);
  if (!sending) {
    const auto broadcaster = std::ranges::find(live, true, &peers::Heartbeat::broadcasting);
    destinations_.probe(broadcaster != live.end() ? broadcaster->reach : failover::Reach(), now);
  }
  const std::scoped_lock lock(mutex_);
  destinations_.configure(optional_, design_loss_ + kRepairableLoss, transmitter_.turn_of_keys());
  DestinationsStatus status = destinations_.status(now);
  status.reach.reports = std::move(told_here);
  if (whole_feed_.doubted().empty()) {
    status.reach.witnessed.emplace_back();
  } else if (!config_.witnesses.empty()) {
    status.reach.objection =
        whole_feed_.has_complaint() ? "a witness ignores the air" : "no witness has read the air yet";
  }
  status_ = std::move(status);
}

void SendingThread::reload(const settings::AirConfig& air) {
  const std::scoped_lock lock(mutex_);
  optional_ = addresses_of(air.optional);
  design_loss_ = air.settings.design_loss;
}

DestinationsStatus SendingThread::status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

}  // namespace kestrel::uplink
