// Finds a tape's newest entry by asking, a few dozen times, which entry follows some id.
#pragma once

#include <algorithm>

#include "base/record/tape.h"

namespace kestrel::runtime {

/// The tape may grow meanwhile. What it finds was the newest at some moment of the search, or later.
class TapeEnd {
 public:
  [[nodiscard]] bool is_found() const { return highest_ && known_ >= *highest_; }

  [[nodiscard]] TapeId question() const {
    if (firsts_.empty()) return {};
    if (!has_last_lineage_) return {firsts_.back().lineage, UINT64_MAX};
    return {firsts_.back().lineage,
            known_ + (highest_ ? (*highest_ - known_) / 2 : known_ - firsts_.back().number)};
  }

  /// Takes the first entry after question().
  void take(std::optional<TapeId> next) {
    if (next && (firsts_.empty() || next->lineage != firsts_.back().lineage)) {
      firsts_.push_back(*next);
      has_last_lineage_ = false;
      highest_.reset();
    }
    if (next) {
      known_ = next->number;
    } else if (firsts_.empty() || std::exchange(has_last_lineage_, true)) {
      highest_ = question().number;
    }
  }

  /// The place after which so many entries follow, or all that the tape had.
  [[nodiscard]] TapeId before_last(std::uint64_t count) const {
    const std::uint64_t number = known_ - std::min(known_, count);
    TapeId place;
    for (const TapeId& first : firsts_) {
      if (&first == firsts_.data() || first.number <= number + 1)
        place = {first.lineage, std::max(number, first.number - 1)};
    }
    return place;
  }

 private:
  std::vector<TapeId> firsts_;  ///< Of each lineage.
  bool has_last_lineage_ = false;
  std::uint64_t known_ = 0;               ///< The highest number seen.
  std::optional<std::uint64_t> highest_;  ///< No entry had a higher one.
};

}  // namespace kestrel::runtime
