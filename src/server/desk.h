// Takes this server's batches to the broadcaster, in order, and gives their receipts back.
#pragma once

#include <array>
#include <thread>

#include "os/waits.h"
#include "server/folded_log.h"
#include "server/intake.h"
#include "server/outbox.h"
#include "server/peer_calls.h"

namespace kestrel::server {

/// Safe to call from any thread.
class Desk {
 public:
  /// It starts closed.
  Desk(const ServerConfig& config, Intake& intake, FoldedLog& warnings);
  ~Desk();

  void open();
  /// New batches are refused with `reason`. Those already taken carry on.
  void close(const std::string& reason);
  /// Closes, and answers those already taken at once.
  void abandon(const std::string& reason);

  void submit(std::uint64_t stream, Batch batch, Outbox::Done done);
  /// These two leave the work to the desk's own thread. The first blocks if that is far behind.
  void applied(Entry entry);
  void heard(Lineage lineage, const Hearing& hearing);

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
  bool deliver(const Parcel& parcel, const std::string& broadcaster);

  std::string name_;
  Intake& intake_;
  FoldedLog& warnings_;
  std::map<std::string, PeerClient> peers_;

  mutable std::mutex mutex_;
  Outbox outbox_;

  std::string closed_ = "the server is starting";
  Counters counters_;

  struct News {
    std::vector<std::pair<Entry, Instant>> entries;
    Lineage lineage = 0;  ///< That of `hearing`.
    Hearing hearing;
  };
  std::mutex news_mutex_;  ///< Taken after `mutex_`, if both are.
  std::condition_variable news_taken_;
  News news_;

  Bell news_bell_;
  Bell parcel_bell_;
  std::jthread forwarder_;
  std::jthread clerk_;
};

}  // namespace kestrel::server
