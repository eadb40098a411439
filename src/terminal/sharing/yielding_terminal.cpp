#include "terminal/sharing/yielding_terminal.h"

#include "terminal/sharing/attached_terminal.h"
#include "terminal/sharing/daemon_claim.h"
#include "terminal/sharing/host.h"

namespace kestrel::sharing {
namespace {

constexpr Duration kBetweenLooksForDaemon = 1s;

struct Succession {
  /// Makes the call `before`, unless the program's own terminal has ended for the daemon, or does so
  /// meanwhile.
  template <class Ended = Cancelled>
  auto either(const auto& before, const auto& after) const {
    try {
      if (!has_yielded) return before();
    } catch (const Ended&) {
      if (!has_yielded) throw;
    }
    return after();
  }

  std::shared_ptr<runtime::OwnTerminal> own;
  std::shared_ptr<Attachment> attachment;
  std::shared_ptr<Terminal::Inner> attached = attach_terminal(attachment);
  std::atomic<bool> has_yielded = false;
};

class YieldingWatch final : public Watch::Inner {
 public:
  YieldingWatch(std::shared_ptr<const Succession> succession, const Request& request, Delivery delivery)
      : Inner(delivery, request.flat),
        succession_(std::move(succession)),
        request_(request),
        delivery_(delivery),
        own_(succession_->own->watch(request, delivery)),
        doorbell_([this](const Wait& wait) {
          through<void>([&](Inner& watch) { watch.doorbell().await_news(wait); });
        }) {}

  Answer read(const Wait& wait) override {
    return through<Answer>([&](Inner& watch) { return watch.read(wait); });
  }
  bool copy_into(Answer& answer, std::uint64_t& edition) override {
    return through<bool>([&](Inner& watch) { return watch.copy_into(answer, edition); });
  }
  std::optional<WatchUpdate> next(const Wait& wait) override {
    return through<std::optional<WatchUpdate>>([&](Inner& watch) { return watch.next(wait); });
  }
  runtime::Doorbell& doorbell() override { return doorbell_; }
  bool is_refused() override { return through<bool>(&Inner::is_refused); }
  void start_over() override { through<void>(&Inner::start_over); }

 private:
  template <class Result>
  Result through(const auto& call) {
    return succession_->either([&] { return std::invoke(call, *own_); },
                               [&] { return std::invoke(call, attached()); });
  }

  Inner& attached() {
    const std::lock_guard lock(mutex_);
    if (!attached_) attached_ = succession_->attached->watch(request_, delivery_);
    return *attached_;
  }

  std::shared_ptr<const Succession> succession_;
  Request request_;
  Delivery delivery_;
  std::shared_ptr<Inner> own_;
  std::mutex mutex_;  ///< Guards `attached_`.
  std::shared_ptr<Inner> attached_;
  runtime::Doorbell doorbell_;
};

class YieldingSnapshot final : public Snapshot::Inner {
 public:
  YieldingSnapshot(std::shared_ptr<const Succession> succession, core::PinStart start)
      : succession_(std::move(succession)),
        start_(start),
        own_(succession_->own->pin(start)),
        can_move_(start.time || start.with_first_answer) {}

  runtime::BegunRead begin(core::Query query) override {
    runtime::BegunRead before =
        succession_->either([&] { return own_->begin(query); }, [] { return runtime::BegunRead(); });
    return [this, query = std::move(query), before = std::move(before),
            after = runtime::BegunRead()](const Wait& wait) mutable {
      const auto read_attached = [&] {
        if (!after) after = attached().begin(query);
        return after(wait);
      };
      return succession_->either([&] { return settle_on(before(wait)); }, read_attached);
    };
  }

  bool retry_should_wait() override {
    return succession_->either([&] { return own_->retry_should_wait(); }, [] { return false; });
  }

 private:
  /// All its answers come from one of the two terminals, though another thread may be moving it.
  Answer settle_on(Answer own_answer) {
    const std::lock_guard lock(mutex_);
    if (attached_) throw Cancelled("the snapshot has moved to the daemon");
    can_move_ = false;
    return own_answer;
  }

  Inner& attached() {
    const std::lock_guard lock(mutex_);
    if (!can_move_)
      throw Aborted("the terminal that held the snapshot has given way to a daemon", AbortCause::kTimeMissed);
    if (!attached_) attached_ = succession_->attached->pin(start_);
    return *attached_;
  }

  std::shared_ptr<const Succession> succession_;
  core::PinStart start_;
  std::shared_ptr<Inner> own_;
  std::mutex mutex_;  ///< Guards what follows.
  bool can_move_;
  std::shared_ptr<Inner> attached_;
};

class YieldingEvents final : public EventStream::Inner {
 public:
  explicit YieldingEvents(std::shared_ptr<const Succession> succession)
      : succession_(std::move(succession)) {}

  std::vector<TerminalEvent> next(const Wait& wait) override {
    if (attached_) return attached_->next(wait);
    const auto move_over = [&] {
      attached_ = succession_->attached->events();
      return std::vector<TerminalEvent>{{.kind = TerminalEvent::Kind::kEventsLost, .at = BootClock::now()}};
    };
    return succession_->either([&] { return own_->next(wait); }, move_over);
  }

 private:
  std::shared_ptr<const Succession> succession_;
  std::shared_ptr<Inner> own_ = succession_->own->events();
  std::shared_ptr<Inner> attached_;
};

class YieldingTerminal final : public Terminal::Inner {
 public:
  YieldingTerminal(std::shared_ptr<Succession> succession, const config::TerminalConfig& config)
      : succession_(std::move(succession)),
        lookout_(std::bind_front(&YieldingTerminal::yield_when_claimed, this, config)) {}

  void close() override {
    lookout_.request_stop();
    succession_->attached->close();
    succession_->own->close();
  }

  Answer read(core::Query query, const Wait& wait) override {
    return through<Answer>([&](Inner& terminal) { return terminal.read(query, wait); });
  }
  Stamp transact(const std::function<void(Transaction&)>& function, const Wait& wait) override {
    // A read's Cancelled may come out of the function as another error, as it does from Python.
    return succession_->either<std::exception>(
        [&] { return succession_->own->transact(function, wait); },
        [&] { return succession_->attached->transact(function, wait); });
  }
  FeedInfo feed(const Wait& wait) override {
    return through<FeedInfo>([&](Inner& terminal) { return terminal.feed(wait); });
  }
  bool hosts_pin_within(Timestamp from, Timestamp until) override {
    return through<bool>([&](Inner& terminal) { return terminal.hosts_pin_within(from, until); });
  }
  TerminalStatus status() override { return through<TerminalStatus>(&Inner::status); }
  runtime::Notifier& notifier() override {
    return succession_->has_yielded ? succession_->attached->notifier() : succession_->own->notifier();
  }

  std::shared_ptr<Watch::Inner> watch(const Request& request, Delivery delivery) override {
    return open<YieldingWatch>(&Inner::watch, request, delivery);
  }
  std::shared_ptr<Snapshot::Inner> pin(core::PinStart start) override {
    return open<YieldingSnapshot>(&Inner::pin, start);
  }
  std::shared_ptr<EventStream::Inner> events() override { return open<YieldingEvents>(&Inner::events); }

 private:
  template <class Result>
  Result through(const auto& call) {
    return succession_->either([&] { return std::invoke(call, *succession_->own); },
                               [&] { return std::invoke(call, *succession_->attached); });
  }

  template <class Yielding>
  std::shared_ptr<typename Yielding::Inner> open(auto attached_call, const auto&... arguments) {
    return succession_->either(
        [&]() -> std::shared_ptr<typename Yielding::Inner> {
          return std::make_shared<Yielding>(succession_, arguments...);
        },
        [&] { return std::invoke(attached_call, *succession_->attached, arguments...); });
  }

  void yield_when_claimed(const config::TerminalConfig& config, const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "kestrel-lookout");
    do {
      if (os::stopped_during(kBetweenLooksForDaemon, stop)) return;
    } while (!is_claimed_by_this_release(config));
    succession_->has_yielded = true;
    succession_->own->close();
  }

  std::shared_ptr<Succession> succession_;
  std::jthread lookout_;
};

}  // namespace

std::shared_ptr<Terminal::Inner> run_yielding_terminal(const config::TerminalConfig& config,
                                                       const TerminalOptions& options,
                                                       std::shared_ptr<Attachment> attachment) {
  std::shared_ptr<Succession> succession(
      new Succession{run_terminal(config, options), std::move(attachment)});
  return std::make_shared<YieldingTerminal>(std::move(succession), config);
}

}  // namespace kestrel::sharing
