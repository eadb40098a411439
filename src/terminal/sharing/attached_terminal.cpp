#include "terminal/sharing/attached_terminal.h"

#include <fmt/format.h>

#include "terminal/runtime/translate.h"
#include "terminal/sharing/attached_transaction.h"
#include "terminal/sharing/attached_watch.h"

namespace kestrel::sharing {
namespace {

using runtime::Attempt;

template <class Call>
Attempt<typename Call::Result> call_host(Attachment& attachment, const Call& call, const Wait& wait) {
  auto link = attachment.link();
  if (auto* progress = std::get_if<Progress>(&link)) return std::move(*progress);
  return std::get<0>(link)->call(call, wait);
}

void check_lengths(std::size_t keys, const std::optional<std::vector<std::string>>& fields) {
  if (keys > kMostListed || (fields && fields->size() > kMostListed))
    throw Refused(
        fmt::format("a request to the machine's terminal names at most {} keys or fields", kMostListed));
}

/// `find_link` gives the link for each try, and may name the call's snapshot. `suits` may turn an answer
/// down.
Answer read_from_host(Attachment& attachment, ReadCall& call, bool pinned, const Wait& wait,
                      const auto& find_link, const auto& suits) {
  check_lengths(call.query.keys.size(), call.query.fields);
  Attempt<std::shared_ptr<Link>> link;
  const auto fetch = [&]() -> Attempt<Fetched> {
    link = find_link();
    if (const auto* progress = std::get_if<Progress>(&link)) return *progress;
    Attempt<Warranted> reply = std::get<0>(link)->call(call, wait);
    if (auto* progress = std::get_if<Progress>(&reply)) return std::move(*progress);
    if (!suits(std::get<Warranted>(reply).answer.stamp)) return runtime::contended();
    return Fetched{std::get<Warranted>(std::move(reply)), std::get<0>(link).get()};
  };
  return runtime::Waiter(attachment.notifier, wait).until([&] {
    return attachment.give({call.query.flat, pinned, wait.deadline}, fetch);
  });
}

class AttachedSnapshot final : public TransactionSnapshot {
 public:
  AttachedSnapshot(std::shared_ptr<Attachment> attachment, core::PinStart start)
      : attachment_(std::move(attachment)), start_(start), floor_(attachment_->order().latest()) {
    ObjectId id = 0;
    find_link(id);
  }

  void hold_others_back(Duration span) override { hold_ = span; }

  bool is_latest(const Stamp& stamp, const Wait& wait) override {
    return runtime::Waiter(attachment_->notifier, wait).until([&]() -> Attempt<bool> {
      ObjectId id = 0;
      const auto link = find_link(id);
      if (const auto* progress = std::get_if<Progress>(&link)) return *progress;
      return std::get<0>(link)->call(FinishCall{stamp}, wait);
    });
  }

  runtime::BegunRead begin(core::Query query) override {
    return [this, call = ReadCall{.query = std::move(query), .hold = hold_.exchange({})}](
               const Wait& wait) mutable {
      Answer answer = read_from_host(
          *attachment_, call, true, wait, [&] { return find_link(call.snapshot); },
          [&](const Stamp& stamp) { return keeps_order(stamp, call.snapshot); });
      const std::lock_guard lock(mutex_);
      // Another thread may have pinned afresh at the next host, while this answer was on its way.
      if (version_.value_or(runtime::position_of(answer.stamp)) != runtime::position_of(answer.stamp))
        abort();
      version_ = runtime::position_of(answer.stamp);
      return answer;
    };
  }

  bool retry_should_wait() override {
    const std::lock_guard lock(mutex_);
    if (!hosted_) return false;
    const Attempt<bool> reply = hosted_->link->call(RetryCall{hosted_->id}, 0s);
    return reply.index() == 0 && std::get<bool>(reply);
  }

 private:
  [[noreturn]] static void abort() {
    throw Aborted("the terminal that held the snapshot has ended", AbortCause::kTimeMissed);
  }

  /// A host may be behind the one that this program had before. The snapshot then begins again.
  bool keeps_order(const Stamp& stamp, ObjectId id) {
    if (runtime::position_of(stamp) >= floor_) return true;
    if (start_.time) throw Aborted("this program has already had a later version", AbortCause::kTimeMissed);
    const std::lock_guard lock(mutex_);
    if (hosted_ && hosted_->id == id) hosted_.reset();
    return false;
  }

  /// A snapshot whose version is still open, or is named by its time, can begin again at the next host.
  Attempt<std::shared_ptr<Link>> find_link(ObjectId& id) {
    const std::lock_guard lock(mutex_);
    attachment_->throw_if_closed();
    if (!hosted_ || hosted_->link->is_lost()) {
      if (version_ || (hosted_ && !start_.time && !start_.with_first_answer)) abort();
      Attempt<std::shared_ptr<Link>> link = attachment_->link();
      if (link.index() != 0) return link;
      auto object = std::make_unique<HostedObject>(std::get<0>(link));
      const Attempt<bool> reply = object->link->call(PinCall{object->id, start_}, 0s);
      if (const auto* progress = std::get_if<Progress>(&reply)) return *progress;
      hosted_ = std::move(object);
    }
    id = hosted_->id;
    return hosted_->link;
  }

  std::shared_ptr<Attachment> attachment_;
  core::PinStart start_;
  runtime::Position floor_;  ///< The latest that this program had been given when the snapshot was made.
  std::atomic<Duration> hold_{};
  std::mutex mutex_;
  std::unique_ptr<HostedObject> hosted_;
  std::optional<runtime::Position> version_;  ///< Of its answers so far.
};

class AttachedEvents final : public EventStream::Inner {
 public:
  explicit AttachedEvents(std::shared_ptr<Attachment> attachment) : attachment_(std::move(attachment)) {}

  std::vector<TerminalEvent> next(const Wait& wait) override {
    runtime::Waiter waiter(attachment_->notifier, wait);
    do {
      attachment_->throw_if_closed();
      if (link_ && link_->is_lost()) {
        link_ = nullptr;
        call_ = {};
        return {{.kind = TerminalEvent::Kind::kEventsLost, .at = BootClock::now()}};
      }
      if (std::optional<std::vector<TerminalEvent>> events = ask(wait); !events) {
        waiter.pause();
      } else if (!events->empty()) {
        return std::move(*events);
      }
    } while (Wait::Clock::now() < wait.deadline);
    return {};
  }

 private:
  std::optional<std::vector<TerminalEvent>> ask(const Wait& wait) {
    if (!link_) {
      const auto link = attachment_->link();
      if (link.index() != 0) return std::nullopt;
      link_ = std::get<0>(link);
    }
    auto reply = link_->call(call_, {wait.deadline, wait.stop});
    if (reply.index() != 0) return std::nullopt;
    call_.next = std::get<0>(reply).next;
    return std::move(std::get<0>(reply).events);
  }

  std::shared_ptr<Attachment> attachment_;
  std::shared_ptr<Link> link_;
  EventsCall call_;
};

class AttachedTerminal final : public Terminal::Inner {
 public:
  explicit AttachedTerminal(std::shared_ptr<Attachment> attachment) : attachment_(std::move(attachment)) {}

  void close() override { attachment_->close(); }

  Answer read(core::Query query, const Wait& wait) override {
    ReadCall call{.query = std::move(query)};
    return read_from_host(
        *attachment_, call, false, wait, [&] { return attachment_->link(); },
        [](const Stamp&) { return true; });
  }

  Stamp transact(const std::function<void(Transaction&)>& function, const Wait& wait) override {
    return transact_attached(*this, *attachment_, function, wait);
  }

  std::shared_ptr<Watch::Inner> watch(const Request& request, Delivery delivery) override {
    check_lengths(request.keys.size() + request.handles.size(), request.fields);
    return attach_watch(attachment_, request, delivery);
  }

  std::shared_ptr<Snapshot::Inner> pin(core::PinStart start) override {
    return std::make_shared<AttachedSnapshot>(attachment_, start);
  }

  FeedInfo feed(const Wait& wait) override {
    return runtime::Waiter(notifier(), wait).until([&] { return call_host(*attachment_, FeedCall{}, wait); });
  }

  TerminalStatus status() override {
    Attempt<TerminalStatus> reply = call_host(*attachment_, StatusCall{}, 0s);
    const std::lock_guard lock(mutex_);
    if (auto* progress = std::get_if<Progress>(&reply)) {
      for (ChannelStatus& channel : last_status_.channels) {
        if (channel.progress) channel.progress = *progress;
      }
      last_status_.progress = std::move(*progress);
      last_status_.stamp.age += os::local_now() - status_at_;
    } else {
      last_status_ = std::get<TerminalStatus>(std::move(reply));
    }
    status_at_ = os::local_now();
    last_status_.attached = true;
    return last_status_;
  }

  std::shared_ptr<EventStream::Inner> events() override {
    return std::make_shared<AttachedEvents>(attachment_);
  }

  bool hosts_pin_within(Timestamp from, Timestamp until) override {
    return attachment_->hosts_pin_within(from, until);
  }

  runtime::Notifier& notifier() override { return attachment_->notifier; }

 private:
  std::shared_ptr<Attachment> attachment_;
  std::mutex mutex_;
  TerminalStatus last_status_ = runtime::to_status({});  ///< Its readings stand while there is no host.
  Instant status_at_ = os::local_now();
};

}  // namespace

std::shared_ptr<Terminal::Inner> attach_terminal(std::shared_ptr<Attachment> attachment) {
  return std::make_shared<AttachedTerminal>(std::move(attachment));
}

}  // namespace kestrel::sharing
