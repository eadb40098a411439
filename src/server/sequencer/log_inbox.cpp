#include "server/sequencer/log_inbox.h"

#include "base/os/clock.h"

namespace kestrel::sequencer {
namespace {

std::size_t bytes_in(const LogInbox::Event& event) {
  const auto* delivered = std::get_if<LogInbox::Delivered>(&event);
  return sizeof event + (delivered == nullptr ? 0 : delivered->entry.size());
}

}  // namespace

LogInbox::LogInbox(etcd_log::ReplicatedLog& log, Version applied) : log_(log) { log_.follow(applied, this); }

LogInbox::~LogInbox() {
  {
    const std::scoped_lock lock(mutex_);
    closed_ = true;
  }
  changed_.notify_all();
  log_.follow(0, nullptr);
}

std::optional<LogInbox::Event> LogInbox::take(Duration longest_wait) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, longest_wait,
                    [&] { return std::exchange(interrupted_, false) || !events_.empty(); });
  if (events_.empty()) return std::nullopt;
  bytes_ -= bytes_in(events_.front());
  Event event = std::move(events_.front());
  events_.pop_front();
  changed_.notify_all();
  return event;
}

void LogInbox::interrupt() {
  const std::scoped_lock lock(mutex_);
  interrupted_ = true;
  changed_.notify_all();
}

bool LogInbox::empty() {
  const std::scoped_lock lock(mutex_);
  return events_.empty();
}

void LogInbox::on_entry(Version version, ByteView entry) {
  push(Delivered{version, Bytes(entry.begin(), entry.end()), os::local_now()});
}

void LogInbox::on_head(const etcd_log::LogHead& head) { push(head); }

void LogInbox::on_trimmed(Version first_kept) { push(Trimmed{first_kept}); }

void LogInbox::push(Event event) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return closed_ || bytes_ < kMostBytes; });
  if (closed_) return;
  bytes_ += bytes_in(event);
  events_.push_back(std::move(event));
  changed_.notify_all();
}

}  // namespace kestrel::sequencer
