#include "terminal/runtime/owning_process.h"

#include <mutex>

namespace kestrel::runtime {

void keep_for_ever(std::shared_ptr<void> inherited) {
  static std::mutex mutex;
  static auto* const kKept = new std::vector<std::shared_ptr<void>>();
  const std::lock_guard lock(mutex);
  kKept->push_back(std::move(inherited));
}

}  // namespace kestrel::runtime
