// The sockets and the thread that give the monitors the air.
#pragma once

#include <thread>

#include "base/os/line_receiver.h"
#include "server/uplink/awaited_report.h"
#include "server/uplink/monitors.h"
#include "server/uplink/uplink_watch.h"

namespace kestrel::uplink {

class ListeningThread {
 public:
  /// The last three must outlive it.
  ListeningThread(const config::Line& line, Monitors& monitors, UplinkWatch& uplinks, AwaitedReport& awaited);

 private:
  /// Joins the groups of the channels that the feed has gained. Throws InputError.
  void join_channels();
  void run(const std::stop_token& stop);

  config::Line line_;
  Monitors& monitors_;
  UplinkWatch& uplinks_;
  AwaitedReport& awaited_;
  std::deque<os::LineReceiver> sockets_;  ///< By channel. On unicast, one carries them all.
  ChannelIndex joined_ = 0;
  std::optional<std::size_t> keys_socket_;
  std::vector<int> descriptors_;
  std::jthread thread_;
};

}  // namespace kestrel::uplink
