#include "server/peers/folded_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/os/clock.h"

namespace kestrel::peers {

void FoldedLog::warn(const std::string& message) {
  const Instant now = os::local_now();
  const std::scoped_lock lock(mutex_);
  if (folds_.size() >= kMostMessages && !folds_.contains(message)) {
    folds_.erase(std::ranges::min_element(folds_, {}, [](const auto& at) { return at.second.logged; }));
  }
  Fold& fold = folds_[message];
  if (++fold.count == 1) {
    spdlog::warn("{}", message);
  } else if (now - fold.logged >= std::chrono::minutes(1)) {
    spdlog::warn("{} ({} times so far)", message, fold.count);
  } else {
    return;
  }
  fold.logged = now;
}

std::map<std::string, std::uint64_t> FoldedLog::counts() const {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, std::uint64_t> counts;
  for (const auto& [message, fold] : folds_) counts[message] = fold.count;
  return counts;
}

}  // namespace kestrel::peers
