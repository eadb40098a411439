#include "terminal/runtime/receiver.h"

namespace kestrel::runtime {
namespace {

/// Waking for each packet would cost several times the CPU, and the sender would pay for each wake-up too.
constexpr Duration kTick = std::chrono::milliseconds(10);
/// While versions keep their pace, it wakes once for each, a little after it is due.
constexpr Duration kLeeway = std::chrono::milliseconds(3);
constexpr Duration kLongestTick = std::chrono::milliseconds(28);
/// On a fast link it wakes sooner. The kernel's default socket buffer holds half as many again.
constexpr std::size_t kMostPacketsInTick = 120;
constexpr std::uint64_t kTicksBetweenCounts = 20;

TerminalEvent::Kind to_public(core::CoreEvent::Kind kind) {
  switch (kind) {
    case core::CoreEvent::Kind::kGapOpened:
      return TerminalEvent::Kind::kGapOpened;
    case core::CoreEvent::Kind::kFirstGroupResumed:
      return TerminalEvent::Kind::kFirstGroupResumed;
    case core::CoreEvent::Kind::kGapRepaired:
      return TerminalEvent::Kind::kGapRepaired;
    case core::CoreEvent::Kind::kGapAbandoned:
      return TerminalEvent::Kind::kGapAbandoned;
    case core::CoreEvent::Kind::kNewLineage:
      break;
  }
  return TerminalEvent::Kind::kNewLineage;
}

}  // namespace

Receiver::Receiver(SharedState& state, FloorPersister& floor_persister, std::unique_ptr<PacketSource> source,
                   const CoreMaker& make_core)
    : state_(state), floor_persister_(floor_persister), source_(std::move(source)) {
  std::packaged_task<void()> open([&] { state_.core.open(make_core()); });
  std::future<void> opened = open.get_future();
  thread_ = std::jthread([this, open = std::move(open)](const std::stop_token& stop) mutable {
    pthread_setname_np(pthread_self(), "kestrel-receive");
    open();
    run(stop);
  });
  opened.get();
}

void Receiver::run(const std::stop_token& stop) {
  try {
    for (std::uint64_t ticks = 0; !stop.stop_requested(); ++ticks) {
      const Instant began = os::local_now();
      tick();
      if (ticks % kTicksBetweenCounts == 0) overflows_ = source_->overflows() + queue_.overflows();
      os::sleep_until(next_tick(began));
    }
  } catch (const std::exception& error) {
    // A core that was interrupted halfway through a version must never answer again.
    state_.core.close(std::string("the terminal's receiver failed: ") + error.what());
    state_.notifier.post();
  }
}

Instant Receiver::next_tick(Instant began) {
  const Duration since = began - std::exchange(last_tick_, began);
  const std::size_t packets = std::max<std::size_t>(std::exchange(packets_, 0), 1);
  const auto filling = from_seconds(seconds(since) * kMostPacketsInTick / static_cast<double>(packets));
  const Instant due = next_version_due_ + kLeeway;
  return due > began ? std::min(due, began + std::clamp(filling, kTick, kLongestTick)) : began + kTick;
}

void Receiver::tick() {
  // A backlog goes to the core a batch at a time, so that it is never all in memory.
  source_->drain([this](const Packet& packet) {
    queue_.push(packet);
    if (queue_.has_batch())
      state_.core.use_if_free([this](core::TerminalCore& core) { receive_queued(core); });
  });
  const auto keep_draining = [this] {
    // Past that, packets are safer in the socket's buffer.
    if (!queue_.half_full()) source_->drain([this](const Packet& packet) { queue_.push(packet); });
  };
  state_.core.use([this](core::TerminalCore& core) { step(core); }, kTick, keep_draining);
  if (const auto news = std::exchange(news_, std::nullopt)) state_.notifier.post(events_, *news);
  events_.clear();
}

void Receiver::receive_queued(core::TerminalCore& core) {
  const os::WallClockReading clock = os::read_wall_clock();
  core.observe_wall_clock(clock.local, clock.wall, clock.error);
  queue_.empty_into([&](ByteView datagram, Instant arrival) {
    core.receive(datagram, arrival);
    ++packets_;
  });
}

void Receiver::step(core::TerminalCore& core) {
  receive_queued(core);
  const Instant now = os::local_now();
  core.advance(now);
  const os::WallClockReading clock = os::read_wall_clock();
  if (const std::optional<core::Remembered> floor = core.to_remember(clock.local, clock.wall))
    floor_persister_.offer(*floor);
  announce(core, now);
}

void Receiver::announce(core::TerminalCore& core, Instant now) {
  const core::CoreStatus status = core.status(now);
  for (const core::CoreEvent& event : core.take_events()) {
    events_.push_back({to_public(event.kind), to_boot_time(event.at), status.lineage, event.version});
  }
  const Position position(status.lineage, status.version);
  const bool changed = position != position_ || status.condition != condition_;
  if (changed) news_ = Notifier::News::kVersion;
  const bool completed = std::exchange(reads_completed_, status.reads_completed) != status.reads_completed;
  if (completed || !events_.empty() || status.condition != condition_) news_ = Notifier::News::kOther;
  if (changed && status.condition == core::Condition::kLive) {
    events_.push_back({TerminalEvent::Kind::kReadable, to_boot_time(now), status.lineage, status.version});
  }
  next_version_due_ = status.next_version_due;
  position_ = position;
  condition_ = status.condition;
}

}  // namespace kestrel::runtime
