// Lets number 0 of a sequence commit after number 1 has been taken for its start.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <list>
#include <map>

#include "base/record/batch.h"
#include "base/record/limits.h"

namespace kestrel::sequencer {

/// The fields that some batches have written.
class LaterWrites {
 public:
  void add(const Batch& batch);
  [[nodiscard]] std::size_t keys() const { return by_key_.size(); }
  /// Whether `earlier` would undo any of it.
  [[nodiscard]] bool overlaps(const Batch& earlier) const;
  /// What is left to do of `earlier`, for the records to be as if it had come before them. It has one command
  /// for each of that batch's. `fields` is how many the schema has.
  [[nodiscard]] Batch remainder_of(Batch earlier, std::size_t fields) const;

 private:
  struct Written {
    std::bitset<kMaxFields> fields;  ///< All of them, if the key was deleted.
    bool listed = false;             ///< One of the writes lists its key.
  };

  absl::flat_hash_map<std::uint64_t, Written> by_key_;
};

/// A sequence may start at 0 or 1, so a 1 that comes first must commit, though a 0 may be on its way. This
/// keeps what each series has written since its 1, if that committed in this epoch.
class LateZeros {
 public:
  /// A later 0 is more likely from another run that uses the name again.
  static constexpr Duration kLongestWait = std::chrono::minutes(1);
  static constexpr std::size_t kMostKeysOfSeries = 65'536;
  /// Past this, the series that began first are dropped.
  static constexpr std::size_t kMostKeys = 4 * kMostKeysOfSeries;

  void pass(Instant now);
  /// For each numbered batch that commits, but not for its repeats.
  void committed(const std::string& series, const Batch& batch);
  /// Null if that is not known.
  [[nodiscard]] const LaterWrites* written_from_one(const std::string& series) const;
  /// Whether the series' 1 had been decided before `sent`, and so may have been acknowledged by then.
  [[nodiscard]] bool began_before(const std::string& series, Instant sent) const;

 private:
  struct Series {
    std::string name;
    Instant began;
    LaterWrites writes;

    [[nodiscard]] std::size_t cost() const;
  };

  void drop(const std::string& series);

  std::list<Series> by_age_;
  std::map<std::string, std::list<Series>::iterator> by_name_;
  std::size_t cost_ = 0;
  Instant now_;
};

}  // namespace kestrel::sequencer
