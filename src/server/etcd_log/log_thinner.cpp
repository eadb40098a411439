#include "server/etcd_log/log_thinner.h"

#include <algorithm>

namespace kestrel::etcd_log {
namespace {

constexpr std::int64_t kBytesForLot = LogThinner::kWritesAtOnce * LogThinner::kBytesForWrite;
constexpr Duration kTimeout = std::chrono::seconds(1);

}  // namespace

LogThinner::LogThinner(MemberSlot& slot)
    : slot_(slot), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void LogThinner::wrote(std::size_t bytes) {
  const std::scoped_lock lock(mutex_);
  excess_bytes_ =
      std::max<std::int64_t>(excess_bytes_ + static_cast<std::int64_t>(bytes) - kBytesForWrite, 0);
  if (excess_bytes_ >= kBytesForLot) wakeup_.notify();
}

bool LogThinner::take_lot() {
  const std::scoped_lock lock(mutex_);
  if (excess_bytes_ < kBytesForLot) return false;
  excess_bytes_ -= kBytesForLot;
  return true;
}

void LogThinner::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    if (!take_lot()) {
      wakeup_.wait(stop, kTimeout);
    } else if (const std::shared_ptr<EtcdClient> member = slot_.await({})) {
      member->write_fillers(kWritesAtOnce, kTimeout);
    }
  }
}

}  // namespace kestrel::etcd_log
