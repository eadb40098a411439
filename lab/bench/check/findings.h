// The broken promises of a run.
#pragma once

#include <fmt/format.h>

#include <array>
#include <mutex>

#include "lab/bench/check/histogram.h"
#include "lab/bench/recording/run_clock.h"

namespace kestrel::lab::check {

enum class Promise : std::uint8_t {
  kSavedAndAired = 1,
  kOneVersion,
  kNeverBackwards,
  kFresh,
  kNothingAfterGap,
  kNoRewind,
};

class Findings {
 public:
  explicit Findings(recording::Time start) : start_(start) {}

  /// May be called from many threads.
  void broke(Promise promise, recording::Time at, std::string_view how) {
    const std::scoped_lock lock(mutex_);
    const auto number = static_cast<std::size_t>(promise);
    ++total_;
    if (++counts_.at(number - 1) > kExamples) return;
    examples_.push_back(fmt::format("P{} at {:.3f} s: {}", number, seconds(at - start_), how));
  }

  [[nodiscard]] std::uint64_t total() const { return total_; }
  [[nodiscard]] std::uint64_t count(Promise promise) const {
    return counts_.at(static_cast<std::size_t>(promise) - 1);
  }

  void describe(Result& result) const {
    for (std::size_t index = 0; index < counts_.size(); ++index) {
      result["violations_by_promise"][fmt::format("P{}", index + 1)] = counts_[index];
    }
    result["violation_examples"] = examples_;
  }

 private:
  static constexpr std::uint64_t kExamples = 5;  // For each promise.

  recording::Time start_;
  std::mutex mutex_;
  std::uint64_t total_ = 0;
  std::array<std::uint64_t, 6> counts_{};
  std::vector<std::string> examples_;
};

}  // namespace kestrel::lab::check
