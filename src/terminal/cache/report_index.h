// Tells which of a ring's reports name some records, so that a search can pass over the others.
#pragma once

#include <deque>
#include <functional>
#include <span>

#include "base/record/basics.h"

namespace kestrel::core {

/// It goes by runs of versions. A run is indexed only once it has been searched a few times, so a terminal
/// that seldom reads spends neither time nor memory on it.
class ReportIndex {
 public:
  static constexpr Version kVersionsInRun = 16;
  /// A bit for each version of a run.
  using Versions = std::uint16_t;
  static constexpr Versions kEveryVersion = UINT16_MAX;
  /// Appends the records that one version's report names.
  using Lister = std::function<void(Version, std::vector<RecordId>&)>;

  /// The versions of the run from `first` on that may name any of these records, which ascend. `first` is a
  /// multiple of kVersionsInRun, and `list` must be able to give the whole run.
  Versions search(Version first, std::span<const RecordId> ids, const Lister& list);

  /// It takes no more than this. At first that is nothing.
  void allow(std::size_t bytes);
  /// Call when the reports up to this version are gone.
  void forget_through(Version version);
  [[nodiscard]] std::size_t memory_bytes() const { return bytes_; }

 private:
  /// Indexing a run takes about as long as searching it this many times.
  static constexpr unsigned kSearchesBeforeIndex = 3;
  static constexpr RecordId kIdsInBucket = (UINT16_MAX + 1) / kVersionsInRun;

  struct Run {
    [[nodiscard]] std::size_t bytes() const {
      return starts.size() * sizeof(std::uint32_t) + entries.size() * sizeof(std::uint16_t);
    }

    unsigned searches = 0;
    std::vector<std::uint32_t>
        starts;  ///< Of each bucket's entries, and their end. None until it is indexed.
    /// By bucket. Each is a record's place in its bucket, and then a version's place in the run.
    std::vector<std::uint16_t> entries;
  };

  void build(Run& run, Version first, const Lister& list);
  void forget_oldest();

  std::size_t allowed_bytes_ = 0;
  std::size_t bytes_ = 0;
  Version first_ = 0;  ///< Of the first run.
  std::deque<Run> runs_;
};

}  // namespace kestrel::core
