#include "server/etcd_log/log_trimmer.h"

namespace kestrel::etcd_log {
namespace {

constexpr Duration kTrimTimeout = std::chrono::seconds(5);

}  // namespace

LogTrimmer::LogTrimmer(ReplicatedLog& log, std::atomic<Version>& trimmed)
    : log_(log), trimmed_(trimmed), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void LogTrimmer::trim(Version version) {
  wanted_ = version;
  wakeup_.notify();
}

void LogTrimmer::run(const std::stop_token& stop) {
  for (; !stop.stop_requested(); wakeup_.wait(stop, kTrimTimeout)) {
    const Version version = wanted_.exchange(0);
    if (version > 0 && log_.trim(version, kTrimTimeout) == LogResult::kCommitted) trimmed_ = version;
  }
}

}  // namespace kestrel::etcd_log
