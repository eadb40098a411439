// A log in memory, for tests. Several servers share one History, each through its own MemoryLog.
#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "log/replicated_log.h"

namespace kestrel {

class MemoryLog final : public ReplicatedLog {
 public:
  struct History {
    History(Lineage lineage, Version version) : head{.version = version, .lineage = lineage} {}

    std::mutex mutex;
    std::condition_variable changed;
    LogHead head;
    std::map<Version, std::pair<Epoch, Bytes>> entries;
  };

  enum class Link : std::uint8_t {
    kUp,
    kCut,          ///< Nothing commits or is delivered.
    kAnswersLost,  ///< Calls take effect and give kUnknown.
  };

  explicit MemoryLog(History& history);

  void set_link(Link link) { link_ = link; }
  void set_quota_used(double share) { quota_used_ = share; }

  void follow(Version applied, LogListener* listener) override;
  LogResult append(Epoch epoch, Version version, ByteView entry, Duration timeout) override;
  LogResult take_over(Epoch epoch, Version applied, const std::string& holder, Duration timeout) override;
  std::optional<LogHead> write_marker(Duration timeout) override;
  LogResult trim(Version version, Duration timeout) override;
  [[nodiscard]] double quota_used() const override { return quota_used_; }

 private:
  LogResult transact(Duration timeout, const std::function<bool()>& change);
  bool deliver_one();

  History& history_;
  std::atomic<Link> link_ = Link::kUp;
  std::atomic<double> quota_used_ = 0;
  std::recursive_mutex listener_mutex_;
  LogListener* listener_ = nullptr;
  Version applied_ = 0;
  Epoch told_epoch_ = 0;
  std::jthread thread_;
};

}  // namespace kestrel
