// What on this machine may be keeping the lines silent, passed from the receiver thread to callers.
#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "kestrel/status.h"

namespace kestrel::runtime {

class SilenceWarnings {
 public:
  void set(std::vector<std::string> sentences) {
    const std::scoped_lock lock(mutex_);
    sentences_ = std::move(sentences);
  }

  [[nodiscard]] std::vector<std::string> get() const {
    const std::scoped_lock lock(mutex_);
    return sentences_;
  }

  /// Adds them to the reason, if that is a lack of signal.
  [[nodiscard]] Progress explain(Progress progress) const {
    if (progress.cause != Cause::kNoSignal) return progress;
    for (const std::string& sentence : get()) progress.reason += "; " + sentence;
    return progress;
  }

 private:
  mutable std::mutex mutex_;
  std::vector<std::string> sentences_;
};

}  // namespace kestrel::runtime
