// Takes this server's batches to the broadcaster, in order, and gives their receipts back. It owns no
// socket, thread or clock.
#pragma once

#include <array>
#include <atomic>

#include "base/os/waits.h"
#include "server/ingest/inflight_batches.h"
#include "server/ingest/recent_receipts.h"

namespace kestrel::ingest {

/// Safe to call from any thread.
class BatchForwarder {
 public:
  /// It starts closed.
  explicit BatchForwarder(sequencer::OriginId origin) : inflight_(origin) {}
  BatchForwarder(const BatchForwarder&) = delete;
  BatchForwarder& operator=(const BatchForwarder&) = delete;
  ~BatchForwarder();

  void open();
  /// New batches are refused with `reason`. Those already taken carry on.
  void close(const std::string& reason);
  /// Closes, and answers those already taken at once.
  void abandon(const std::string& reason);
  /// Refuses new batches with `reason` even while it is open, until that is empty again.
  void veto(const std::string& reason);

  void submit(std::uint64_t stream, Batch batch, InflightBatches::Done done, Instant now,
              const publishers::ClosedTest& closed);
  /// As InflightBatches::hurry and lapses.
  void hurry(std::uint64_t stream);
  [[nodiscard]] std::uint64_t lapses() const { return lapses_; }
  /// When a replay last showed that this server had been out of touch.
  [[nodiscard]] Instant last_lapse() const { return last_lapse_; }
  [[nodiscard]] publishers::Pace pace() const { return {commands_per_second_, steady_since_}; }

  /// These two leave the work to settle(). The first blocks if that is far behind.
  void applied(sequencer::Entry entry, Instant now, bool epoch_has_ended = false);
  void heard(Lineage lineage, const sequencer::Watermarks& watermarks);

  /// Gives the receipts that are due. Call when news_wakeup() is notified, and every kHeartbeatInterval.
  void settle(Instant now);
  os::Wakeup& news_wakeup() { return news_wakeup_; }

  /// Says whether that server took the request.
  using Deliver =
      std::function<bool(const sequencer::ForwardRequest& request, const std::string& broadcaster)>;
  enum class Forwarding : std::uint8_t { kIdle, kDelivered, kFailed };
  /// Offers the next request to the broadcaster. It is for one thread alone, which may sleep while this is
  /// idle until request_wakeup() is notified. `now` must have been read since the last call returned.
  Forwarding forward(const Deliver& deliver, Instant now);
  /// That thread may say when it had the answer to a delivery, which ties its clock closer to the
  /// broadcaster's.
  void answered_at(Instant time) { answered_at_ = time; }
  os::Wakeup& request_wakeup() { return request_wakeup_; }

  struct Counters {
    std::size_t unanswered = 0;
    std::array<std::uint64_t, 4> receipts{};  ///< By Receipt::Status.
    RecentReceipts recent;
  };
  [[nodiscard]] Counters counters() const;

 private:
  /// Runs `change` under the lock, and delivers the receipts that it gives outside it.
  template <typename Change>
  void update(const Change& change);

  mutable std::mutex mutex_;
  InflightBatches inflight_;

  std::string closed_ = "the server is starting";
  std::string veto_;
  Counters counters_;
  Instant expired_;
  std::optional<sequencer::ForwardRequest> undelivered_;
  bool answered_ = false;  ///< The last request that was made has been delivered.
  Instant answered_at_ = Instant::max();
  std::atomic<std::uint64_t> lapses_ = 0;
  std::atomic<Instant> last_lapse_{};
  std::atomic<std::size_t> commands_per_second_ = 0;
  std::atomic<Instant> steady_since_ = Instant::max();

  struct Applied {
    sequencer::Entry entry;
    Instant at;
    bool epoch_has_ended = false;
  };
  struct News {
    std::vector<Applied> entries;
    Lineage lineage = 0;  ///< That of `watermarks`.
    sequencer::Watermarks watermarks;
  };
  std::mutex news_mutex_;  ///< Taken after `mutex_`, if both are.
  std::condition_variable news_taken_;
  News news_;

  os::Wakeup news_wakeup_;
  os::Wakeup request_wakeup_;
};

}  // namespace kestrel::ingest
