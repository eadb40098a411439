#include "server/uplink/sending_thread.h"

#include <pthread.h>

#include "server/settings/key_files.h"
#include "server/uplink/popularity.h"

namespace kestrel::uplink {
namespace {

os::SenderSettings sender_settings(const settings::AirConfig& air) {
  os::SenderSettings settings{.hops = air.ttl, .dscp = air.dscp, .is_report = wire::is_on_report_channel};
  if (air.multicast) {
    settings.destinations.push_back(os::UdpAddress::parse(air.multicast->address.to_string()));
    settings.interface = air.multicast->interface;
  }
  for (const config::HostPort& relay : air.destinations) {
    settings.destinations.push_back(os::UdpAddress::parse(relay.to_string()));
  }
  return settings;
}

}  // namespace

AirSetup read_air_setup(const settings::ServerConfig& config) {
  AirSetup setup{settings::read_best_signing_key(config), config.air.settings};
  if (config.popularity_file)
    setup.settings.popular_keys = read_popular_keys(*config.popularity_file, 2 * setup.settings.hot_records);
  return setup;
}

SendingThread::SendingThread(const settings::AirConfig& air, Transmitter& transmitter,
                             peers::FoldedLog& warnings)
    : transmitter_(transmitter),
      warnings_(warnings),
      sender_(sender_settings(air)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void SendingThread::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "kestrel-send");
  // Air is lost whenever this thread waits for a processor, and the link's rate bounds its work. So it asks
  // for the lowest real-time priority. An unprivileged server may be refused, and runs on.
  const sched_param lowest{.sched_priority = 1};
  pthread_setschedparam(pthread_self(), SCHED_FIFO, &lowest);
  const Transmitter::Send send = [this](const std::vector<Bytes>& datagrams) {
    if (sender_.send(datagrams)) return;
    failed_sends_ = sender_.counters().failed;
    warnings_.warn(sender_.counters().last_error);
  };
  while (!stop.stop_requested()) transmitter_.sending_wakeup().wait(stop, transmitter_.send_packets(send));
}

}  // namespace kestrel::uplink
