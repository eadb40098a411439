// Listens to the air as a terminal would, and keeps count of the reports that have been heard.
#pragma once

#include <mutex>
#include <thread>

#include "os/udp_receiver.h"
#include "server/hearing.h"
#include "server/highest_air.h"
#include "server_config/server_config.h"
#include "wire/block_receiver.h"

namespace kestrel::server {

/// Safe to call from any thread.
class Monitor {
 public:
  /// Called from the monitor's thread.
  struct Listeners {
    std::function<void()> on_heard;  ///< It has itself heard something new.
    std::function<void(const Block&)>
        on_block;  ///< Each block of this lineage from a later epoch than its own.
  };

  /// It raises `highest`, which must outlive it, with every block of the feed that it hears.
  Monitor(const ServerConfig& config, HighestAir& highest, Listeners listeners);

  /// It counts no report until this is set.
  void vouch(bool allowed) { vouching_ = allowed; }

  /// Forgets what it knew, unless it was of this lineage.
  void listen_for(Lineage lineage);
  /// Call before sending in `epoch`. Hearing itself proves nothing, except to a server that has no other.
  void sending_in(Epoch epoch);
  void merge(Lineage lineage, const Hearing& hearing);

  struct View {
    Lineage lineage = 0;
    Hearing hearing;
    Version newest = 0;
    bool has_listened = false;  ///< For long enough to have heard another site, if one was sending.
    ReceiverCounters counters;
  };
  [[nodiscard]] View view() const;

 private:
  void run(const std::stop_token& stop);
  void take(const Block& block);
  [[nodiscard]] bool counts(const BlockLabel& label) const;
  /// Says whether more is now heard.
  bool count(const Block& block);

  bool alone_;
  HighestAir& highest_;
  std::atomic<bool> vouching_ = false;
  Listeners listeners_;
  UdpReceiver socket_;
  BlockReceiver blocks_;

  mutable std::mutex mutex_;
  Lineage lineage_ = 0;
  Epoch own_epoch_ = 0;
  ReportTally tally_;
  bool has_listened_ = false;
  ReceiverCounters counters_;

  std::jthread thread_;
};

}  // namespace kestrel::server
