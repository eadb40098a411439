#include "server/cluster/restore_staging.h"

namespace kestrel::cluster {

bool RestoreStaging::stage(Checkpointed state, const std::function<bool(os::AtomicFile&)>& fill) {
  const std::unique_lock alone(filling_, std::try_to_lock);
  std::unique_lock lock(mutex_);
  if (!alone || ordered_) return false;
  staged_.reset();
  lock.unlock();
  remove(file_);
  os::AtomicFile file(file_, os::kPrivateFile);
  if (!fill(file)) return false;
  file.commit();
  lock.lock();
  staged_ = state;
  return true;
}

bool RestoreStaging::order(RestoreOrder order) {
  const std::scoped_lock lock(mutex_);
  if (staged_ != order.state) return false;
  ordered_ = std::move(order);
  return true;
}

std::optional<RestoreOrder> RestoreStaging::ordered() const {
  const std::scoped_lock lock(mutex_);
  return ordered_;
}

}  // namespace kestrel::cluster
