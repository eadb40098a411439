// Follows which versions each server holds, and so which are saved. Nothing is confirmed before that.
#pragma once

#include <deque>
#include <mutex>

#include "server/engine/saving_rule.h"

namespace kestrel::engine {

/// Safe to call from any thread.
class Holders {
 public:
  /// Batches are refused once versions have gone on for this long after one that is still not saved.
  static constexpr Duration kPatience = std::chrono::seconds(2);

  /// What a server tells the others.
  struct Claim {
    Version held = 0;   ///< On its own disk.
    Version saved = 0;  ///< As far as it knows.
  };

  explicit Holders(std::string self) : self_(std::move(self)) {}

  /// `has_hole` if the log has been trimmed past this server's checkpoint. A site could not go on from such a
  /// disk. A feed of one site can, since a majority have a later checkpoint.
  void applied_here(Lineage lineage, Version version, SavingRule rule, bool has_hole, Instant now);
  void heard(const std::string& server, Lineage lineage, Claim claim);
  /// That server wrote the entry which was last applied here, so it had applied the one before.
  void written_by(const std::string& broadcaster);

  /// Zeros for another lineage.
  [[nodiscard]] Claim claim(Lineage lineage) const;
  /// Why no batch should commit, since it could not be acknowledged. Empty while versions are being saved.
  [[nodiscard]] std::string objection() const;
  [[nodiscard]] SavingRule rule() const;
  /// Whether one site is enough to save a version, or still holds one that it saved alone.
  [[nodiscard]] bool rests_on_one_site() const;

 private:
  void count();

  const std::string self_;
  mutable std::mutex mutex_;
  SavingRule rule_;
  Lineage lineage_ = 0;
  Version here_ = 0;
  HeldVersions held_;
  Version saved_ = 0;
  Version saved_alone_ = 0;  ///< Zero once a second site holds it.
  Instant applied_at_;
  Duration elapsed_{};  ///< While versions came.
  std::deque<std::pair<Version, Duration>>
      unsaved_;  ///< With `elapsed_` then. Only the first may be overdue.
};

}  // namespace kestrel::engine
