// This server's time as the broadcaster: one epoch, in which it composes each entry of the log.
#pragma once

#include "server/audibility.h"
#include "server/feed_clock.h"
#include "server/sequencer.h"
#include "server/station.h"

namespace kestrel::server {

/// Used by the engine's thread alone. Sending stops when it is destroyed.
class Term {
 public:
  Term(Station& station, Epoch epoch, FeedClock& clock, Audibility& audibility);
  ~Term();
  Term(const Term&) = delete;
  Term& operator=(const Term&) = delete;

  [[nodiscard]] Epoch epoch() const { return epoch_; }
  [[nodiscard]] Instant next_entry_due() const { return due_; }
  /// Why no batch is being committed. Empty if they are.
  [[nodiscard]] const std::string& refusing() const { return refusing_; }

  /// The next entry. The term must end unless it commits, and also if it names a successor.
  Entry compose(bool leaving);
  /// Call once that entry has been applied. `began` is when its append started.
  void committed(Instant began);

 private:
  /// The committed controls, with whatever this server would change in them.
  [[nodiscard]] Controls wanted_controls() const;
  /// Gives nothing while a heavy draft is still being made on another thread.
  std::optional<Draft> draft(const Admission& admission);
  [[nodiscard]] std::string reason_to_refuse(const std::vector<Pulse>& pulses) const;
  /// Empty to carry on.
  std::string successor(const std::vector<Pulse>& pulses, bool leaving);
  [[nodiscard]] bool unheard_too_long(const std::vector<Pulse>& pulses) const;
  void give_up_old_reports(FeedTime time);

  Station& station_;
  Epoch epoch_;
  FeedClock& clock_;
  Audibility& audibility_;
  Instant due_;
  Duration interval_{};
  std::optional<Instant> last_began_;
  Version first_version_;
  std::string refusing_;
  Intake::Work work_;
  Sequencer sequencer_;
  std::future<Draft> drafting_;  ///< While valid, `sequencer_` belongs to its thread.
};

/// The wall clock of each server that is in touch.
std::vector<FeedTime> walls_of(const std::vector<Pulse>& pulses);

}  // namespace kestrel::server
