// The reports of one channel, or one carrier's keys, from where a relay's answer lacked a vital datagram.
//
// Repair mends ordinary loss, but the first datagram that a filter drops looks the same. So that air is in
// doubt until later answers show that seals come again, that sums enough to mend its rows have come, and that
// datagrams of that size pass.
#pragma once

#include <list>
#include <memory>

#include "format/wire/relay_answer.h"

namespace kestrel::uplink {

class DoubtedAir {
 public:
  /// Datagrams of one kind. One that was overtaken counts as missed, and as less than none once it has come.
  struct Count {
    std::int64_t sent = 0;
    std::int64_t missed = 0;

    [[nodiscard]] std::int64_t came() const { return sent - missed; }
  };
  /// Its part of what one answer speaks for.
  struct Stretch {
    Count seals;
    Count rows;
    Count sums;
    std::int64_t closing_sums = 0;  ///< Those that were sent after the last row.
    std::size_t largest = 0;        ///< Of the seals and rows.
    std::vector<std::shared_ptr<Bytes>> datagrams;

    /// Takes the next that was sent. `datagram` may be null.
    void add(wire::Vital kind, std::size_t size, const std::shared_ptr<Bytes>& datagram);
  };
  /// What the answer says of the whole link.
  struct Answered {
    Instant after;
    Instant until;
    double most_loss = 0;  ///< The share of the rows that terminals can be relied on to mend.
    std::size_t lost_bytes = 0;
    std::size_t passed_size = 0;  ///< Some datagram of at least this size has been repeated.
    bool is_lost = false;         ///< It vouches for none of this stretch.
  };

  /// Moves what is no longer in doubt to `repeated`.
  void add(Stretch stretch, const Answered& link, std::vector<Bytes>& repeated);
  /// What is in doubt counts as lost.
  void lose_all();

  /// Nothing that was sent up to then is in doubt.
  [[nodiscard]] Instant sure_until() const { return held_.empty() ? Instant::max() : held_.front().after; }
  [[nodiscard]] Instant lost_until() const { return lost_until_; }
  /// Nothing that could mend what was lost has come since.
  [[nodiscard]] bool awaits_repair() const { return needed_size_ > 0 || awaits_sum_; }
  /// Most of its seals or sums keep failing to come.
  [[nodiscard]] bool is_dropped() const { return is_dropped_; }

 private:
  /// Running totals, which must reach given levels to end a doubt.
  struct Levels {
    std::int64_t seals = 0;  ///< Those that have come, less those that have not.
    std::int64_t sums = 0;   ///< The same, but a missing one weighs half, since sums may be seconds apart.
    double mended_rows = 0;  ///< One for each sum that has come, and the share of the rows that is borne.
  };
  struct Held {
    Instant after;
    Instant until;
    Stretch stretch;
    Levels needed{INT64_MIN, INT64_MIN, 0};
    std::size_t needed_size = 0;
  };

  /// Raises the levels, and gives those that the stretch needs.
  Held weigh(Stretch stretch, const Answered& link);
  [[nodiscard]] bool lacks_sums(const Held& held) const {
    return levels_.sums < held.needed.sums || levels_.mended_rows < held.needed.mended_rows;
  }
  void release(std::vector<Bytes>& repeated);

  std::list<Held> held_;
  Levels levels_;
  double owed_rows_ = 0;         ///< The level of mended rows that the latest doubt needs.
  std::size_t needed_size_ = 0;  ///< For what has been lost, since its repair is as large.
  bool awaits_sum_ = false;      ///< Likewise.
  Instant lost_until_;
  bool is_dropped_ = false;
};

}  // namespace kestrel::uplink
