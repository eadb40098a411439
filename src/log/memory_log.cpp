#include "log/memory_log.h"

#include <algorithm>
#include <utility>

namespace kestrel {

namespace {
constexpr Duration kPoll = std::chrono::milliseconds(2);
}

MemoryLog::MemoryLog(History& history)
    : history_(history), thread_([this](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          if (deliver_one()) continue;
          std::unique_lock lock(history_.mutex);
          history_.changed.wait_for(lock, kPoll);
        }
      }) {}

void MemoryLog::follow(Version applied, LogListener* listener) {
  const std::scoped_lock lock(listener_mutex_);
  listener_ = listener;
  applied_ = applied;
  told_epoch_ = 0;
}

bool MemoryLog::deliver_one() {
  const std::scoped_lock listening(listener_mutex_);
  if (listener_ == nullptr || link_ == Link::kCut) return false;
  std::unique_lock lock(history_.mutex);
  const LogHead head = history_.head;
  if (const auto next = history_.entries.find(applied_ + 1); next != history_.entries.end()) {
    const Bytes entry = next->second.second;
    lock.unlock();
    listener_->on_entry(++applied_, entry);
    return true;
  }
  const Version first_kept = history_.entries.empty() ? head.version + 1 : history_.entries.begin()->first;
  lock.unlock();
  if (applied_ < head.version) {
    std::exchange(listener_, nullptr)->on_trimmed(first_kept);
  } else if (std::exchange(told_epoch_, head.epoch) != head.epoch) {
    listener_->on_head(head);
  }
  return false;
}

LogResult MemoryLog::transact(Duration timeout, const std::function<bool()>& change) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (link_ == Link::kCut) {
    if (std::chrono::steady_clock::now() >= deadline) return LogResult::kUnknown;
    std::this_thread::sleep_for(kPoll);
  }
  const std::scoped_lock lock(history_.mutex);
  const bool committed = change();
  history_.changed.notify_all();
  if (link_ == Link::kAnswersLost) return LogResult::kUnknown;
  return committed ? LogResult::kCommitted : LogResult::kRefused;
}

LogResult MemoryLog::append(Epoch epoch, Version version, ByteView entry, Duration timeout) {
  return transact(timeout, [&] {
    const std::pair stored(epoch, Bytes(entry.begin(), entry.end()));
    if (history_.head.epoch == epoch && history_.head.version + 1 == version) {
      history_.entries[++history_.head.version] = stored;
    }
    const auto found = history_.entries.find(version);
    return found != history_.entries.end() && found->second == stored;
  });
}

LogResult MemoryLog::take_over(Epoch epoch, Version applied, const std::string& holder, Duration timeout) {
  return transact(timeout, [&] {
    LogHead& head = history_.head;
    if (head.epoch == epoch && head.version == applied) {
      ++head.epoch;
      head.holder = holder;
    }
    return head.epoch == epoch + 1 && head.holder == holder;
  });
}

std::optional<LogHead> MemoryLog::write_marker(Duration timeout) {
  LogHead head;
  const LogResult result = transact(timeout, [&] {
    head = history_.head;
    return true;
  });
  return result == LogResult::kCommitted ? std::optional(head) : std::nullopt;
}

LogResult MemoryLog::trim(Version version, Duration timeout) {
  return transact(timeout, [&] {
    if (version > history_.head.version) return false;
    history_.entries.erase(history_.entries.begin(), history_.entries.upper_bound(version));
    return true;
  });
}

}  // namespace kestrel
