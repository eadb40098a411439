// Puts a terminal's parts together, and takes them apart in the right order.
#include "kestrel/terminal.h"

#include <fmt/format.h>

#include "client/function_transaction.h"
#include "client/handles.h"
#include "client/receiver.h"
#include "client/socket_source.h"
#include "config/terminal_config.h"
#include "os/crew.h"

namespace kestrel {
namespace {

using client::Station;

constexpr Duration kFirstPinPause = std::chrono::seconds(1);
constexpr Duration kLongestPinPause = std::chrono::seconds(16);

TerminalConfig configure(const std::filesystem::path& file, const TerminalOptions& options) {
  TerminalConfig config = load_terminal_config(file);
  config.state_folder = options.state_folder.value_or(config.state_folder);
  config.cache_bytes = options.cache_bytes.value_or(config.cache_bytes);
  if (config.cache_bytes < kLeastCacheBytes)
    throw InputError(fmt::format("the cache needs at least {} bytes", kLeastCacheBytes));
  return config;
}

/// The threads and files of an open terminal.
class Running {
 public:
  Running(Station& station, const TerminalConfig& config, const TerminalOptions& options)
      : station_(station),
        saves_cache_(options.saves_cache),
        folder_(config.state_folder, config.feed),
        floor_keeper_(station, folder_),
        receiver_(station, floor_keeper_, open_source(config, options),
                  [&] { return make_core(config, options.trusts_clock); }) {
    if (saves_cache_) cache_keeper_ = client::start_cache_keeper(station, folder_);
  }
  Running(const Running&) = delete;
  Running& operator=(const Running&) = delete;

  ~Running() {
    const std::unique_ptr<TerminalCore> core = station_.core.close("the terminal is closed");
    station_.bulletin.post();
    cache_keeper_ = {};
    if (core && saves_cache_)
      folder_.save_cache([&](CheckedFileWriter& file) { client::write_cache(*core, file); });
  }

  void describe(TerminalStatus& status) const {
    status.readings.push_back(
        {"local_drops", "Packets lost on this machine, not on the link", true, receiver_.overflows()});
    status.warnings = folder_.warnings();
    if (buffer_warning_) status.warnings.push_back(*buffer_warning_);
  }

 private:
  std::unique_ptr<PacketSource> open_source(const TerminalConfig& config, const TerminalOptions& options) {
    auto sockets = std::make_unique<client::SocketSource>(config.lines);
    buffer_warning_ = sockets->buffer_warning();
    if (!options.wrap_source) return sockets;
    std::unique_ptr<PacketSource> source = options.wrap_source(std::move(sockets));
    if (!source) throw InputError("wrap_source gave no packet source");
    return source;
  }

  std::unique_ptr<TerminalCore> make_core(const TerminalConfig& config, bool trusts_clock) {
    const CoreSettings settings{.feed = config.feed,
                                .root_key = config.root_key,
                                .cache_bytes = config.cache_bytes,
                                .link_delay = config.link_delay,
                                .clock_bound = config.clock_bound,
                                .for_each = [crew = std::make_shared<Crew>("kestrel-decode", 5)](
                                                std::size_t count, const auto& task) {
                                  // Fewer are done before a sleeping thread has woken.
                                  if (count < 32) return one_by_one(count, task);
                                  crew->for_each(count, task);
                                }};
    Remembered remembered = folder_.load_floor();
    if (trusts_clock) remembered.clock_correction = {};
    const auto cold = [&] {
      const WallClockReading clock = read_wall_clock();
      return std::make_unique<TerminalCore>(settings, remembered, clock.local, clock.wall);
    };
    std::unique_ptr<TerminalCore> core = cold();
    if (saves_cache_ && !folder_.restore_cache(*core)) return cold();
    return core;
  }

  Station& station_;
  bool saves_cache_;
  std::optional<std::string> buffer_warning_;
  client::StateFolder folder_;
  client::FloorKeeper floor_keeper_;
  client::Receiver receiver_;
  std::jthread cache_keeper_;
};

}  // namespace

struct Terminal::Inner {
  std::shared_ptr<Station> station = std::make_shared<Station>();
  std::mutex mutex;  ///< Guards `running`.
  std::optional<Running> running;
};

Terminal::Terminal(const std::filesystem::path& terminal_file, const TerminalOptions& options)
    : inner_(std::make_shared<Inner>()) {
  try {
    const TerminalConfig config = configure(terminal_file, options);
    inner_->running.emplace(*inner_->station, config, options);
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
  return client::OpenRead(*inner_->station, request).give(wait);
}

Stamp Terminal::transact(const std::function<void(Transaction&)>& function, const Wait& wait) {
  return client::FunctionTransaction(*inner_->station).run(function, wait);
}

Watch Terminal::watch(const Request& request, Delivery delivery) {
  return Watch(std::make_shared<Watch::Inner>(inner_->station, request, delivery));
}

Snapshot Terminal::pin(std::optional<Timestamp> time) {
  return Snapshot(std::make_shared<Snapshot::Inner>(inner_->station, time));
}

void Terminal::with_snapshot(const std::function<void(const Snapshot&)>& function, const Wait& wait) {
  for (Duration longest = kFirstPinPause;; longest = std::min(2 * longest, kLongestPinPause)) {
    try {
      function(pin());
      return;
    } catch (const Aborted& aborted) {
      // One fade aborts every pin in its region. A random pause spreads their retries over several marks.
      const auto resume = Wait::Clock::now() + client::random_span(longest);
      if (resume >= wait.deadline) throw;
      client::Waiter(inner_->station->bulletin, wait).until([&]() -> client::Attempt<std::monostate> {
        if (Wait::Clock::now() >= resume) return std::monostate{};
        return Progress{Readiness::kWaiting, Cause::kAwaitingMark, aborted.what()};
      });
    }
  }
}

FeedInfo Terminal::feed(const Wait& wait) {
  const auto attempt = [](const TerminalCore& core, Instant now) -> client::Attempt<FeedInfo> {
    if (const std::shared_ptr<const Schema> schema = core.schema()) return client::to_feed_info(*schema);
    return client::to_status(core.status(now)).progress;
  };
  Station& station = *inner_->station;
  return client::Waiter(station.bulletin, wait).until([&] { return station.core.use(attempt); });
}

TerminalStatus Terminal::status() const {
  TerminalStatus status = client::to_status(
      inner_->station->core.use([](const TerminalCore& core, Instant now) { return core.status(now); }));
  const std::lock_guard lock(inner_->mutex);
  if (inner_->running) inner_->running->describe(status);
  return status;
}

EventStream Terminal::events() {
  return EventStream(std::make_shared<EventStream::Inner>(
      EventStream::Inner{inner_->station, inner_->station->bulletin.first_event()}));
}

}  // namespace kestrel
