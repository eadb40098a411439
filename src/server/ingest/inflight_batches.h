// The batches that this server has accepted and not yet answered. It owns no thread or clock.
#pragma once

#include <map>

#include "server/sequencer/entry.h"

namespace kestrel::ingest {

/// A batch is offered to one epoch at a time, and the log says what became of it. So once an entry of a later
/// epoch has been applied, a batch with no outcome certainly did not commit, and can be offered again.
class InflightBatches {
 public:
  using Done = std::function<void(resp::Receipt)>;
  /// Receipts for the caller to deliver once it holds no lock.
  using Replies = std::vector<std::pair<Done, resp::Receipt>>;

  static constexpr std::size_t kMostBatches = 250'000;
  static constexpr std::size_t kMostWeight = std::size_t{64} << 20U;
  static constexpr std::size_t kRequestWeight = std::size_t{1} << 20U;

  explicit InflightBatches(sequencer::OriginId origin) : origin_(origin) {}

  void submit(std::uint64_t stream, Batch batch, Done done, Instant now, Replies& replies);
  /// The next batches for broadcaster(). Gives nothing while the log stands still, so that they stay
  /// refusable.
  std::optional<sequencer::ForwardRequest> take_request(Instant now);
  /// Whether a request that could not be delivered is still worth sending.
  [[nodiscard]] bool awaits(const sequencer::ForwardRequest& request) const;

  /// Call for every entry, in order.
  void applied(const sequencer::Entry& entry, Instant now, Replies& replies);
  void heard(Lineage lineage, const sequencer::DeliveryWatermark& watermark, Replies& replies);
  /// The reports that were given up have aired with their pages, up to this version.
  void reaired(Version version) { reaired_ = version; }
  void expire(Instant now, Replies& replies);
  /// Answers every batch at once. For when entries are skipped, or the server stops.
  void abandon(const std::string& reason, Replies& replies);

  [[nodiscard]] const std::string& broadcaster() const { return broadcaster_; }
  [[nodiscard]] std::size_t size() const { return open_.size() + unheard_.size(); }

 private:
  struct Open {
    sequencer::Submission submission;
    Done done;
    Instant accepted;
  };
  struct Unheard {
    resp::Receipt receipt;
    Done done;
    Instant accepted;
  };
  using OpenBatches = std::map<sequencer::Ticket, Open>;

  Done close(OpenBatches::iterator open);
  void settle(const sequencer::Outcome& outcome, Version version, Replies& replies);

  sequencer::OriginId origin_;
  sequencer::Ticket last_ticket_ = 0;
  sequencer::Ticket offered_ = 0;  ///< Batches up to this ticket may be in the hands of the present epoch.
  Lineage lineage_ = 0;
  Epoch epoch_ = 0;
  std::string broadcaster_;
  std::optional<Instant> last_entry_;  ///< None if its epoch is known to have ended.
  Version reaired_ = 0;
  std::size_t weight_ = 0;
  OpenBatches open_;
  std::multimap<Version, Unheard> unheard_;
};

}  // namespace kestrel::ingest
