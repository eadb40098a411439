// Puts a terminal's parts together, and takes them apart in the right order.
#include "kestrel/terminal.h"

#include <fmt/format.h>

#include "base/config/terminal_config.h"
#include "base/os/background_thread.h"
#include "base/os/thread_pool.h"
#include "terminal/runtime/function_transaction.h"
#include "terminal/runtime/handles.h"
#include "terminal/runtime/receiver.h"
#include "terminal/runtime/socket_source.h"

namespace kestrel {
namespace {

using runtime::SharedState;

constexpr Duration kPauseAfterAbort = std::chrono::milliseconds(100);

config::TerminalConfig configure(const std::filesystem::path& file, const TerminalOptions& options) {
  config::TerminalConfig config = config::load_terminal_config(file);
  config.state_folder = options.state_folder.value_or(config.state_folder);
  config.cache_bytes = options.cache_bytes.value_or(config.cache_bytes);
  if (config.cache_bytes < config::kLeastCacheBytes)
    throw InputError(fmt::format("the cache needs at least {} bytes", config::kLeastCacheBytes));
  return config;
}

std::shared_ptr<Snapshot::Inner> pin_at_first_answer(const std::shared_ptr<SharedState>& state) {
  return std::make_shared<Snapshot::Inner>(state, core::PinStart{.with_first_answer = true});
}

/// The records that the aborted try lacked may come in first, for up to half of the time that is left.
void await_next_try(const Snapshot::Inner& aborted, Wait::Clock::time_point resume, const Wait& wait) {
  const auto latest = resume + (wait.deadline - resume) / 2;
  const auto should_wait = [&](core::TerminalCore& core, Instant now) {
    return core.retry_should_wait(aborted.pin, now);
  };
  runtime::Waiter(aborted.state->notifier, wait).until([&]() -> runtime::Attempt<std::monostate> {
    const auto now = Wait::Clock::now();
    if (now >= latest || (now >= resume && !aborted.state->core.use(should_wait))) return std::monostate{};
    return Progress{Readiness::kWaiting, Cause::kCollecting, "the snapshot aborted, and is starting again"};
  });
}

/// The core collects finished jobs and starts the next only in a drain, so each job ends by asking for one.
Executor background_executor(SharedState& state) {
  return [&demand = state.notifier.demand(),
          executor = os::background_thread("kestrel-recode")](std::function<void()> job) {
    executor([&demand, job = std::move(job)] {
      job();
      demand.raise(runtime::Awaited::kPages);
    });
  };
}

/// The threads and files of an open terminal.
class Running {
 public:
  Running(SharedState& state, const config::TerminalConfig& config, const TerminalOptions& options)
      : state_(state),
        saves_cache_(options.saves_cache),
        cache_bytes_(config.cache_bytes),
        folder_(config.state_folder, config.feed),
        floor_persister_(state, folder_),
        receiver_(state, floor_persister_, open_source(config, options),
                  [&] { return make_core(config, options.trusts_clock); }) {
    if (saves_cache_) cache_persister_ = runtime::start_cache_persister(state, folder_);
  }
  Running(const Running&) = delete;
  Running& operator=(const Running&) = delete;

  ~Running() {
    const std::unique_ptr<core::TerminalCore> core = state_.core.close("the terminal is closed");
    state_.notifier.post();
    cache_persister_ = {};
    if (core && saves_cache_)
      folder_.save_cache([&](os::CheckedFileWriter& file) { runtime::write_cache(*core, file); });
  }

  void describe(TerminalStatus& status) const {
    status.readings.push_back(
        {"local_drops", "Packets lost on this machine, not on the link", true, state_.intake.losses()});
    status.warnings = folder_.warnings();
    if (buffer_warning_) status.warnings.push_back(*buffer_warning_);
    std::ranges::copy(state_.silence.get(), std::back_inserter(status.warnings));
    warn_of_slow_reads(status);
  }

 private:
  /// These sentences hold no figure that moves, since the daemon logs each new one.
  void warn_of_slow_reads(TerminalStatus& status) const {
    constexpr std::uint64_t kHeavyLossPerMillion = 50'000;
    if (status.reading("pages_lost_per_million") > kHeavyLossPerMillion) {
      status.warnings.emplace_back(
          "packet loss is spoiling pages, so records that are not cached come slowly: check the link, "
          "add a second line, or raise the feed's design_loss");
    }
    if (const std::uint64_t planned = status.reading("planned_cache_bytes"); cache_bytes_ < planned) {
      status.warnings.push_back("the feed's schedule counts on a cache of " + std::to_string(planned) +
                                " bytes, so reads may wait up to a cycle: raise cache_bytes");
    }
  }

  std::unique_ptr<PacketSource> open_source(const config::TerminalConfig& config,
                                            const TerminalOptions& options) {
    state_.channels = config.channels;
    auto sockets = std::make_unique<runtime::SocketSource>(config.lines, state_.channels, state_.silence);
    buffer_warning_ = sockets->buffer_warning();
    if (!options.wrap_source) return sockets;
    std::unique_ptr<PacketSource> source = options.wrap_source(std::move(sockets));
    if (!source) throw InputError("wrap_source gave no packet source");
    return source;
  }

  std::unique_ptr<core::TerminalCore> make_core(const config::TerminalConfig& config, bool trusts_clock) {
    const core::CoreSettings settings{
        .feed = config.feed,
        .root_key = config.root_key,
        .cache_bytes = config.cache_bytes,
        .link_delay = config.link_delay,
        .clock_bound = config.clock_bound,
        .for_each = [pool = std::make_shared<os::ThreadPool>("kestrel-decode", 5)](
                        std::size_t count, const auto& task) { pool->for_each(count, task); },
        .background = background_executor(state_),
        .channels = config.channels,
        .hears_all = config.hears_all,
        .on_more_channels = [&state = state_](ChannelSet all) { state.channels = all; }};
    core::Remembered remembered = folder_.load_floor();
    if (trusts_clock) remembered.clock_correction = {};
    const auto cold = [&] {
      const os::WallClockReading clock = os::read_wall_clock();
      return std::make_unique<core::TerminalCore>(settings, remembered, clock.local, clock.wall);
    };
    std::unique_ptr<core::TerminalCore> core = cold();
    if (saves_cache_ && !folder_.restore_cache(*core)) return cold();
    return core;
  }

  SharedState& state_;
  bool saves_cache_;
  std::size_t cache_bytes_;
  std::optional<std::string> buffer_warning_;
  runtime::StateFolder folder_;
  runtime::FloorPersister floor_persister_;
  runtime::Receiver receiver_;
  std::jthread cache_persister_;
};

}  // namespace

struct Terminal::Inner {
  std::shared_ptr<SharedState> state = std::make_shared<SharedState>();
  std::mutex mutex;  ///< Guards `running`.
  std::optional<Running> running;
};

Terminal::Terminal(const std::filesystem::path& terminal_file, const TerminalOptions& options)
    : inner_(std::make_shared<Inner>()) {
  try {
    const config::TerminalConfig config = configure(terminal_file, options);
    inner_->running.emplace(*inner_->state, config, options);
  } catch (const std::runtime_error& error) {
    throw Refused(error.what());
  }
}

Terminal::~Terminal() = default;

void Terminal::close() {
  const std::lock_guard lock(inner_->mutex);
  inner_->running.reset();
}

Answer Terminal::read(const Request& request, const Wait& wait) {
  runtime::AnswerOrder::Lock leaving;
  return runtime::OpenRead(*inner_->state, runtime::to_query(request)).give(wait, leaving);
}

Scan Terminal::scan_all(Request request) {
  return Snapshot(pin_at_first_answer(inner_->state)).scan_all(std::move(request));
}

Stamp Terminal::transact(const std::function<void(Transaction&)>& function, const Wait& wait) {
  runtime::AnswerOrder::Lock leaving;
  return runtime::FunctionTransaction(inner_->state, leaving).run(function, wait);
}

Watch Terminal::watch(const Request& request, Delivery delivery) {
  return Watch(std::make_shared<Watch::Inner>(inner_->state, request, delivery));
}

Snapshot Terminal::pin(std::optional<Timestamp> time) {
  return Snapshot(std::make_shared<Snapshot::Inner>(inner_->state, core::PinStart{time}));
}

void Terminal::with_snapshot(const std::function<void(const Snapshot&)>& function, const Wait& wait) {
  for (;;) {
    const std::shared_ptr<Snapshot::Inner> pin = pin_at_first_answer(inner_->state);
    try {
      const runtime::EnclosingWait::Scope bounded(pin->enclosing, wait);
      return function(Snapshot(pin));
    } catch (const Aborted&) {
      // The function may be aborting by itself, through a snapshot of its own, so this must not spin.
      const auto resume = Wait::Clock::now() + kPauseAfterAbort;
      if (resume >= wait.deadline) throw;
      await_next_try(*pin, resume, wait);
    }
  }
}

FeedInfo Terminal::feed(const Wait& wait) {
  const auto attempt = [](const core::TerminalCore& core, Instant now) -> runtime::Attempt<FeedInfo> {
    if (const std::shared_ptr<const Schema> schema = core.schema()) return runtime::to_feed_info(*schema);
    return runtime::to_status(core.status(now)).progress;
  };
  SharedState& state = *inner_->state;
  return runtime::Waiter(state.notifier, wait).until([&] { return state.core.use(attempt); });
}

TerminalStatus Terminal::status() const {
  TerminalStatus status = inner_->state->core.use([](const core::TerminalCore& core, Instant now) {
    return runtime::to_status(core.status(now), core.channel_statuses(now));
  });
  const std::lock_guard lock(inner_->mutex);
  if (inner_->running) inner_->running->describe(status);
  return status;
}

EventStream Terminal::events() {
  return EventStream(std::make_shared<EventStream::Inner>(
      EventStream::Inner{inner_->state, inner_->state->notifier.first_event()}));
}

}  // namespace kestrel
