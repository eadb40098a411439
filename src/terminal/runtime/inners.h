// What stands behind the public classes. A terminal of the program's own and an attached one each fill these
// in.
#pragma once

#include "terminal/runtime/departures.h"
#include "terminal/runtime/doorbell.h"
#include "terminal/runtime/enclosing_wait.h"
#include "terminal/runtime/owning_process.h"
#include "terminal/runtime/watch_news.h"
#include "terminal/types/terminal_types.h"

namespace kestrel {

struct Watch::Inner {
  Inner(Delivery delivery, bool flat) : news(delivery, flat) {}
  virtual ~Inner() = default;
  static Inner& of(const Watch& watch) { return *watch.inner_; }

  virtual Answer read(const Wait& wait) = 0;
  /// Brings an earlier answer up to date, if it can at once. The two are an AnswerBuffer's.
  virtual bool copy_into(Answer& /*answer*/, std::uint64_t& /*edition*/) { return false; }
  virtual std::optional<WatchUpdate> next(const Wait& wait) = 0;
  virtual runtime::Doorbell& doorbell() = 0;
  /// Whether the cache had no room for it. A read would tell too, but its answer would put every earlier
  /// version out of reach of new snapshots.
  virtual bool is_refused() = 0;
  virtual void start_over() { news.start_over(); }

  runtime::WatchNews news;
  runtime::OwningProcess process;
  std::shared_ptr<runtime::Departures> departures;  ///< Set for one that a Watch holds.
};

struct Snapshot::Inner {
  virtual ~Inner() = default;
  static Inner& of(const Snapshot& snapshot) { return *snapshot.inner_; }

  /// The snapshot outlives the result. After Unavailable, that may be called again.
  virtual runtime::BegunRead begin(core::Query query) = 0;
  /// For one that has aborted: whether records that the next try would lack are still coming in.
  virtual bool retry_should_wait() = 0;

  /// For one that a Snapshot holds.
  Answer give(const runtime::BegunRead& read, const Wait& wait) {
    return departures->in_turn(true, wait, [&] { return enclosing.give(read, wait); });
  }

  runtime::EnclosingWait enclosing;
  runtime::OwningProcess process;
  std::shared_ptr<runtime::Departures> departures;
};

struct EventStream::Inner {
  virtual ~Inner() = default;
  virtual std::vector<TerminalEvent> next(const Wait& wait) = 0;

  runtime::OwningProcess process;
};

struct Terminal::Inner {
  virtual ~Inner() = default;
  static Inner& of(const Terminal& terminal) { return *terminal.inner_; }

  virtual void close() = 0;
  virtual Answer read(core::Query query, const Wait& wait) = 0;
  virtual Stamp transact(const std::function<void(Transaction&)>& function, const Wait& wait) = 0;
  virtual std::shared_ptr<Watch::Inner> watch(const Request& request, Delivery delivery) = 0;
  virtual std::shared_ptr<Snapshot::Inner> pin(core::PinStart start) = 0;
  virtual FeedInfo feed(const Wait& wait) = 0;
  virtual TerminalStatus status() = 0;
  virtual std::shared_ptr<EventStream::Inner> events() = 0;
  /// Whether another program has a snapshot in this process whose time is in that span.
  virtual bool hosts_pin_within(Timestamp /*from*/, Timestamp /*until*/) { return false; }
  /// What its callers sleep on.
  virtual runtime::Notifier& notifier() = 0;

  /// One that a Snapshot may hold.
  std::shared_ptr<Snapshot::Inner> pin_for_caller(core::PinStart start);
  void with_snapshot(const std::function<void(const Snapshot&)>& function, const Wait& wait);

  std::filesystem::path file;  ///< The terminal file, as an absolute path.
  runtime::OwningProcess process;
  std::shared_ptr<runtime::Departures> departures =
      runtime::for_this_process(std::make_shared<runtime::Departures>());
};

}  // namespace kestrel
