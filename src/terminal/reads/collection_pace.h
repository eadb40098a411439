// How far a read's collection has come, in turns of a disk, and how fast.
#pragma once

#include "base/record/basics.h"

namespace kestrel::core {

/// The missing records are taken to be spread evenly over a turn, and each turn leaves the share `loss` of
/// them missing.
class CollectionPace {
 public:
  void note(std::size_t missing, FeedTime now);

  [[nodiscard]] double turns_left(double loss) const;
  /// Whether the records are coming about as fast as a disk with this period would bring them.
  [[nodiscard]] bool keeps_up_with(Duration period, double loss) const;

 private:
  [[nodiscard]] double turns_until(std::size_t missing, double loss) const;

  std::size_t most_missing_ = 0;
  std::size_t missing_ = 0;
  FeedTime noted_;
  // As it stood when the first had come. Before that, the terminal may have been waiting for a model.
  std::size_t missing_at_first_ = 0;
  FeedTime first_;
};

}  // namespace kestrel::core
