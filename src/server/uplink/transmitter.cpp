#include "server/uplink/transmitter.h"

#include <spdlog/spdlog.h>

namespace kestrel::uplink {
namespace {

constexpr std::size_t kMostOverheardBlocks = 128;
constexpr Duration kLongestSleep = std::chrono::milliseconds(50);
/// The air that is kept queued, against a poll that finds the Broadcaster in use. Every report waits this
/// long.
constexpr Duration kQueuedAhead = std::chrono::milliseconds(1);

}  // namespace

Transmitter::Transmitter(FeedId feed, AirSetup setup, Executor slow_jobs, std::function<Instant()> clock)
    : feed_(feed), slow_jobs_(std::move(slow_jobs)), clock_(std::move(clock)), key_(setup.key) {
  reload(std::move(setup));
}

void Transmitter::attach(Lineage lineage, const store::Store& store) {
  const std::scoped_lock lock(mutex_, key_mutex_);
  broadcaster_ = std::make_unique<broadcast::Broadcaster>(feed_, lineage, key_, settings_, store, slow_jobs_);
}

void Transmitter::detach() {
  const std::scoped_lock lock(mutex_);
  broadcaster_.reset();
}

void Transmitter::with_broadcaster(const std::function<void(broadcast::Broadcaster&)>& action) {
  std::unique_lock turn(turnstile_);
  const std::scoped_lock lock(mutex_);
  turn.unlock();
  if (broadcaster_) action(*broadcaster_);
}

void Transmitter::commit(const std::function<void(broadcast::Broadcaster&)>& action) {
  with_broadcaster([&](broadcast::Broadcaster& broadcaster) {
    // The shorter of the two, since one slow commit must not delay the report of a quick one.
    poll(broadcaster, kQueuedAhead + std::ranges::min(last_commits_));
    const Instant start = clock_();
    action(broadcaster);
    last_commits_ = {last_commits_.back(), clock_() - start};
  });
  wakeup_.notify();
}

void Transmitter::take_over(Epoch epoch, Version heard) {
  with_broadcaster([&](broadcast::Broadcaster& broadcaster) {
    const std::scoped_lock lock(queue_mutex_);
    queue_.start_afresh(clock_());
    broadcaster.take_over(epoch, heard, clock_());
  });
  wakeup_.notify();
}

void Transmitter::stand_down() {
  with_broadcaster([&](broadcast::Broadcaster& broadcaster) {
    broadcaster.stand_down();
    const std::scoped_lock lock(queue_mutex_);
    queue_.start_afresh(clock_());
  });
}

void Transmitter::reload(AirSetup setup) {
  const std::scoped_lock lock(mutex_, key_mutex_, queue_mutex_);
  offered_key_ = setup.key;
  settings_ = std::move(setup.settings);
  queue_.configure(settings_);
  rate_ = settings_.rate_bits_per_second;
  if (broadcaster_) broadcaster_->change_settings(settings_);
}

std::uint32_t Transmitter::offered_key_serial() const {
  const std::scoped_lock lock(key_mutex_);
  return offered_key_.serial;
}

std::uint32_t Transmitter::key_serial() const {
  const std::scoped_lock lock(key_mutex_);
  return key_.serial;
}

void Transmitter::use_offered_key(std::uint32_t serial) {
  const std::scoped_lock lock(mutex_, key_mutex_);
  if (offered_key_.serial != serial) return;
  key_ = offered_key_;
  if (broadcaster_) broadcaster_->change_key(key_);
  spdlog::info("signing with key {}", key_.serial);
}

void Transmitter::overhear(const wire::Block& block) {
  const std::scoped_lock lock(overheard_mutex_);
  if (overheard_.size() >= kMostOverheardBlocks) overheard_.erase(overheard_.begin());
  overheard_.push_back({block.label, {block.payload.begin(), block.payload.end()}, block.arrival});
}

void Transmitter::pass_on_overheard(broadcast::Broadcaster& broadcaster) {
  std::vector<Overheard> blocks;
  {
    const std::scoped_lock lock(overheard_mutex_);
    blocks.swap(overheard_);
  }
  for (const Overheard& block : blocks) broadcaster.overheard({block.label, block.payload, block.arrival});
}

void Transmitter::poll(broadcast::Broadcaster& broadcaster, Duration ahead) {
  const Instant now = clock_();
  std::unique_lock lock(queue_mutex_);
  broadcaster.left_at(queue_.free_at(now, ahead));
  lock.unlock();
  std::vector<Bytes> datagrams;
  broadcaster.poll(now, datagrams);
  report_interval_ = broadcaster.report_interval();
  lock.lock();
  queue_.add(std::move(datagrams), now);
}

std::optional<Instant> Transmitter::try_to_poll() {
  std::unique_lock turn(turnstile_, std::try_to_lock);
  if (!turn) return std::nullopt;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  turn.unlock();
  if (!lock) return std::nullopt;
  if (!broadcaster_) return Instant::max();
  pass_on_overheard(*broadcaster_);
  poll(*broadcaster_, kQueuedAhead);
  return broadcaster_->next_poll();
}

void Transmitter::send_due(const Send& send) {
  std::unique_lock lock(queue_mutex_);
  std::vector<Bytes> datagrams = queue_.take(clock_());
  lock.unlock();
  if (datagrams.empty()) return;
  send(std::move(datagrams));
  lock.lock();
  queue_.sent(clock_());
}

Duration Transmitter::take_turn(const Send& send) {
  send_due(send);  // First, so that a slow poll holds up nothing that is ready.
  const std::optional<Instant> next_poll = try_to_poll();
  send_due(send);
  const Instant now = clock_();
  const std::scoped_lock lock(queue_mutex_);
  const Instant next = next_poll && !queue_.busy(now) ? std::max(*next_poll, now) : queue_.next_take(now);
  return std::min(next - now, kLongestSleep);
}

}  // namespace kestrel::uplink
