// A bound on something that guests take from their host.
#pragma once

#include <sys/types.h>

#include <map>
#include <memory>
#include <mutex>

namespace kestrel::sharing {

/// Held for as long as the thing is.
using Lease = std::shared_ptr<void>;

/// No user gets more once they have half, so that one cannot shut the others out. It outlives its leases.
class Allowance {
 public:
  explicit Allowance(std::size_t most) : most_(most) {}

  /// Null if the bound has been reached. The lease that passes it is still given, however large.
  Lease take(uid_t user, std::size_t amount = 1) {
    const std::lock_guard lock(mutex_);
    if (taken_ >= most_ || by_user_[user] >= most_ / 2) return nullptr;
    taken_ += amount;
    by_user_[user] += amount;
    return {this, [user, amount](Allowance* self) {
              const std::lock_guard giving_back(self->mutex_);
              self->taken_ -= amount;
              self->by_user_[user] -= amount;
            }};
  }

 private:
  std::size_t most_;
  std::mutex mutex_;
  std::size_t taken_ = 0;
  std::map<uid_t, std::size_t> by_user_;
};

}  // namespace kestrel::sharing
