// Who last wrote each field, so that what a closed connection left behind undoes nothing later.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>

#include "server/sequencer/admission_queue.h"
#include "server/sequencer/footprint.h"

namespace kestrel::sequencer {

/// Publishers are kept apart, and all that have no name count as one.
class RecentWrites {
 public:
  /// It remembers at least so many notes, and at most twice as many. A key has a note for each set of its
  /// fields that is written.
  static constexpr std::size_t kNotes = 400'000;

  void note(const Waiting& batch);
  /// Whether another connection of its publisher has written one of the same fields, and may have sent that
  /// after `since`.
  [[nodiscard]] bool written_after(const Waiting& batch, const Moment& since) const;
  /// The same for the writes whose keys are forgotten, which may have been any.
  [[nodiscard]] bool forgotten_after(const Waiting& batch, const Moment& since) const;

 private:
  struct Write {
    Connection connection;
    Instant received;  ///< By its origin's clock.
    Instant latest = Instant::min();

    /// Whether it is of another connection than `batch`, and may have been sent after `since`.
    [[nodiscard]] bool may_follow(const Waiting& batch, const Moment& since) const;
  };
  /// The latest of some writes, and the latest through any other connection than that one.
  struct Latest {
    std::array<Write, 2> writes;

    void add(const Write& write);
    [[nodiscard]] bool may_follow(const Waiting& batch, const Moment& since) const {
      return writes[0].may_follow(batch, since) || writes[1].may_follow(batch, since);
    }
  };
  struct Note {
    FieldMask fields = 0;
    Latest latest;
  };
  using Notes = absl::InlinedVector<Note, 1>;
  struct Generation {
    absl::flat_hash_map<std::uint64_t, Notes> by_key;
    std::size_t notes = 0;
    std::map<std::string, Latest> by_publisher;
  };

  /// The note for those fields. Where a key has too many, its two oldest become one.
  Note& note_for(std::uint64_t key, FieldMask fields);
  void forget_older();

  std::array<Generation, 2> generations_;  ///< The newer comes first.
  std::map<std::string, Latest> forgotten_;
};

}  // namespace kestrel::sequencer
