// Takes this server's batches to the broadcaster, in order, and gives their receipts back.
#pragma once

#include <array>
#include <thread>

#include "base/os/waits.h"
#include "server/ingest/inflight_batches.h"
#include "server/ingest/leader_inbox.h"
#include "server/peers/folded_log.h"
#include "server/peers/peer_calls.h"

namespace kestrel::ingest {

/// Safe to call from any thread.
class BatchForwarder {
 public:
  /// It starts closed.
  BatchForwarder(const settings::ServerConfig& config, LeaderInbox& leader_inbox, peers::FoldedLog& warnings);
  ~BatchForwarder();

  void open();
  /// New batches are refused with `reason`. Those already taken carry on.
  void close(const std::string& reason);
  /// Closes, and answers those already taken at once.
  void abandon(const std::string& reason);

  void submit(std::uint64_t stream, Batch batch, InflightBatches::Done done);
  /// These two leave the work to the forwarder's own thread. The first blocks if that is far behind.
  void applied(sequencer::Entry entry);
  void heard(Lineage lineage, const sequencer::DeliveryWatermark& watermark);
  /// As InflightBatches::reaired.
  void reaired(Version version) { reaired_ = version; }

  struct Counters {
    std::size_t unanswered = 0;
    std::array<std::uint64_t, 4> receipts{};  ///< By Receipt::Status.
  };
  [[nodiscard]] Counters counters() const;

 private:
  /// Runs `change` under the lock, and delivers the receipts that it gives outside it.
  template <typename Change>
  void update(const Change& change);
  void settle(const std::stop_token& stop);
  void forward(const std::stop_token& stop);
  bool deliver(const sequencer::ForwardRequest& request, const std::string& broadcaster);

  std::string name_;
  LeaderInbox& leader_inbox_;
  peers::FoldedLog& warnings_;
  std::map<std::string, peers::PeerClient> peers_;

  mutable std::mutex mutex_;
  InflightBatches inflight_;

  std::string closed_ = "the server is starting";
  Counters counters_;
  std::atomic<Version> reaired_ = 0;

  struct News {
    std::vector<std::pair<sequencer::Entry, Instant>> entries;
    Lineage lineage = 0;  ///< That of `watermark`.
    sequencer::DeliveryWatermark watermark;
  };
  std::mutex news_mutex_;  ///< Taken after `mutex_`, if both are.
  std::condition_variable news_taken_;
  News news_;

  os::Wakeup news_wakeup_;
  os::Wakeup request_wakeup_;
  std::jthread forwarding_thread_;
  std::jthread settling_thread_;
};

}  // namespace kestrel::ingest
