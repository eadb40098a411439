// The socket and the thread that give a Monitor the air.
#pragma once

#include <thread>

#include "base/os/line_receiver.h"
#include "server/uplink/awaited_report.h"
#include "server/uplink/monitor.h"

namespace kestrel::uplink {

class ListeningThread {
 public:
  /// Both must outlive it.
  ListeningThread(const config::Line& line, Monitor& monitor, AwaitedReport& awaited);

 private:
  void run(const std::stop_token& stop);

  Monitor& monitor_;
  AwaitedReport& awaited_;
  os::LineReceiver socket_;
  std::jthread thread_;
};

}  // namespace kestrel::uplink
