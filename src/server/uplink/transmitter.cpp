#include "server/uplink/transmitter.h"

#include <spdlog/spdlog.h>

namespace kestrel::uplink {
namespace {

constexpr std::size_t kMostOverheardBlocks = 512;
constexpr std::size_t kLargestSmallReport = std::size_t{32} << 10U;
constexpr Duration kLongestSleep = std::chrono::milliseconds(50);
/// The air that is kept queued. None is lost unless the making of packets is held up for longer.
constexpr Duration kQueuedAhead = std::chrono::milliseconds(30);
/// Reports may lengthen the queue to this, so that they need not wait for room in it.
constexpr Duration kMostQueued = std::chrono::milliseconds(45);
/// No version commits while packets are made, so a fast link's pages are made this much at a time.
constexpr double kSliceBytes = 200'000;

Transmitter::Room room_of(const broadcast::Multiplex& multiplex) {
  Transmitter::Room room{.reports = multiplex.room()};
  for (const ChannelIndex channel : multiplex.channels())
    room.bookmarks[channel] = multiplex[channel].bookmark();
  return room;
}

void tell_heard(broadcast::Multiplex& multiplex, const ByChannel<Version>& heard) {
  for (const ChannelIndex channel : multiplex.channels()) multiplex[channel].heard(heard[channel]);
}

}  // namespace

Transmitter::Transmitter(FeedId feed, AirSetup setup, Executor slow_jobs, std::function<Instant()> clock)
    : feed_(feed), slow_jobs_(std::move(slow_jobs)), clock_(std::move(clock)), key_(setup.key) {
  reload(std::move(setup));
}

void Transmitter::attach(Lineage lineage, const store::ChannelStores& stores) {
  const std::scoped_lock lock(mutex_, key_mutex_);
  multiplex_ = std::make_unique<broadcast::Multiplex>(feed_, lineage, key_, settings_, stores, slow_jobs_);
}

void Transmitter::detach() {
  const std::scoped_lock lock(mutex_);
  multiplex_.reset();
  room_after_large_report_.reset();
  heard_meanwhile_.reset();
}

void Transmitter::with_multiplex(const std::function<void(broadcast::Multiplex&)>& action) {
  std::unique_lock turn(turnstile_);
  const std::scoped_lock lock(mutex_);
  turn.unlock();
  if (multiplex_) action(*multiplex_);
}

void Transmitter::commit(std::size_t report_bytes, const std::function<void(broadcast::Multiplex&)>& action) {
  room_after_large_report_.reset();
  with_multiplex([&](broadcast::Multiplex& multiplex) {
    if (heard_meanwhile_) tell_heard(multiplex, *std::exchange(heard_meanwhile_, std::nullopt));
    action(multiplex);
    for (const ChannelIndex channel : multiplex.channels()) caps_[channel] = multiplex.cap(channel);
    if (report_bytes > kLargestSmallReport) {
      room_after_large_report_ = room_of(multiplex);
    } else {
      poll(multiplex, {});
    }
  });
  // Its polls then keep step with the versions, so that each report's parity follows as soon.
  making_wakeup_.notify();
}

Transmitter::Room Transmitter::room_for_entry(const ByChannel<Version>& heard) {
  std::optional<Room> room = std::exchange(room_after_large_report_, std::nullopt);
  const auto ask = [&](broadcast::Multiplex& multiplex) {
    tell_heard(multiplex, heard);
    room = room_of(multiplex);
  };
  if (!room) {
    with_multiplex(ask);
  } else if (const std::unique_lock lock(mutex_, std::try_to_lock); lock && multiplex_) {
    ask(*multiplex_);
  } else {
    heard_meanwhile_ = heard;
  }
  return std::move(room).value_or(Room());
}

void Transmitter::take_over(Epoch epoch, const ByChannel<std::optional<Version>>& heard) {
  with_multiplex([&](broadcast::Multiplex& multiplex) {
    const std::scoped_lock lock(queue_mutex_);
    const auto asked = std::span(heard).first(multiplex.channels().size());
    if (std::ranges::all_of(asked, [](const auto& after) { return after.has_value(); }))
      queue_.start_afresh(clock_());
    for (const ChannelIndex channel : multiplex.channels()) {
      if (const std::optional<Version> after = heard[channel])
        multiplex.take_over(channel, epoch, *after, clock_());
    }
  });
  making_wakeup_.notify();
}

void Transmitter::stand_down() {
  with_multiplex([&](broadcast::Multiplex& multiplex) {
    multiplex.stand_down();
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
  if (multiplex_) multiplex_->change_settings(settings_);
}

wire::SigningKey Transmitter::offered_key() const {
  const std::scoped_lock lock(key_mutex_);
  return offered_key_;
}

wire::SigningKey Transmitter::key() const {
  const std::scoped_lock lock(key_mutex_);
  return key_;
}

void Transmitter::use_offered_key(std::uint32_t serial) {
  const std::scoped_lock lock(mutex_, key_mutex_);
  if (offered_key_.serial != serial) return;
  key_ = offered_key_;
  if (multiplex_) multiplex_->change_key(key_);
  spdlog::info("signing with key {}", key_.serial);
}

void Transmitter::overhear(const wire::Block& block) {
  const std::scoped_lock lock(overheard_mutex_);
  if (overheard_.size() >= kMostOverheardBlocks) overheard_.erase(overheard_.begin());
  overheard_.push_back({block.label, {block.payload.begin(), block.payload.end()}, block.arrival});
}

void Transmitter::pass_on_overheard(broadcast::Multiplex& multiplex) {
  std::vector<Overheard> blocks;
  {
    const std::scoped_lock lock(overheard_mutex_);
    blocks.swap(overheard_);
  }
  for (const Overheard& block : blocks) {
    if (multiplex.channels().has(block.label.channel))
      multiplex[block.label.channel].overheard({block.label, block.payload, block.arrival});
  }
}

bool Transmitter::poll(broadcast::Multiplex& multiplex, Duration ahead) {
  const Instant now = clock_();
  std::unique_lock lock(queue_mutex_);
  const Duration slice = from_seconds(kSliceBytes * 8 / static_cast<double>(rate_));
  const Instant free = queue_.free_at(now, ahead);
  const Duration put_off = std::max(now - slice - free, Duration::zero());
  multiplex.left_at(free + put_off);
  lock.unlock();
  std::vector<Bytes> datagrams;
  multiplex.poll(now, datagrams, kMostQueued - ahead + put_off);
  const bool has_more = put_off > Duration::zero() && datagrams.size() > 1;
  std::tie(report_interval_, slowest_interval_) = multiplex.report_intervals();
  lock.lock();
  const bool was_idle = !queue_.next_take(clock_());
  queue_.lease_until(multiplex.lease_end());
  queue_.add(std::move(datagrams), now, multiplex.capped());
  const bool wake = was_idle && queue_.next_take(now);
  lock.unlock();
  if (wake) sending_wakeup_.notify();
  return has_more;
}

void Transmitter::review_gap(const broadcast::Multiplex& multiplex) {
  if (!version_gap_.review_due(clock_())) return;
  std::vector<broadcast::AirStatus> channels;
  for (const ChannelIndex channel : multiplex.channels()) channels.push_back(multiplex[channel].status());
  version_gap_.review(channels, static_cast<double>(rate_) / 8, clock_());
  least_gap_ = version_gap_.least().value_or(kTakeoverTimeout);
}

Duration Transmitter::make_packets() {
  Duration wait = kLongestSleep;
  with_multiplex([&](broadcast::Multiplex& multiplex) {
    pass_on_overheard(multiplex);
    const bool has_more = poll(multiplex, kQueuedAhead);
    review_gap(multiplex);
    wait = std::clamp(multiplex.next_poll() - clock_(), Duration::zero(),
                      has_more ? Duration::zero() : kLongestSleep);
  });
  return wait;
}

void Transmitter::leave_room(std::size_t bytes) {
  const std::scoped_lock lock(queue_mutex_);
  queue_.leave_room(bytes, clock_());
}

Duration Transmitter::send_packets(const Send& send) {
  std::unique_lock lock(queue_mutex_);
  if (std::vector<Bytes> datagrams = queue_.take(clock_()); !datagrams.empty()) {
    lock.unlock();
    send(std::move(datagrams));
    lock.lock();
    queue_.sent(clock_());
  }
  const Instant now = clock_();
  return queue_.next_take(now).value_or(now + kLongestSleep) - now;
}

}  // namespace kestrel::uplink
