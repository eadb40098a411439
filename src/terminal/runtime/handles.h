// What stands behind the handles that a terminal gives out.
#pragma once

#include <atomic>
#include <future>

#include "terminal/runtime/enclosing_wait.h"
#include "terminal/runtime/open_read.h"
#include "terminal/runtime/translate.h"

namespace kestrel {

struct Watch::Inner {
  Inner(std::shared_ptr<runtime::SharedState> shared, const Request& request, Delivery wanted)
      : state(std::move(shared)), read(*state, runtime::to_watch_query(request)), delivery(wanted) {}

  /// Whether the cache had no room for it. A read would tell too, but its answer would put every earlier
  /// version out of reach of new snapshots.
  [[nodiscard]] static bool is_refused(const Watch& watch);

  std::shared_ptr<runtime::SharedState> state;
  runtime::OpenRead read;
  Delivery delivery;
  std::atomic<bool> starts_over = false;
  // What next() last delivered. The order's lock guards them.
  std::optional<Progress> told;
  runtime::Position told_position;
  std::optional<Answer> told_answer;  ///< Whole. Kept only to deliver changes, and only while live.
};

struct Snapshot::Inner {
  Inner(std::shared_ptr<runtime::SharedState> shared, core::PinStart start);
  Inner(const Inner&) = delete;
  Inner& operator=(const Inner&) = delete;
  ~Inner();

  std::shared_ptr<runtime::SharedState> state;
  core::PinId pin;
  runtime::EnclosingWait enclosing;
};

struct Scan::Inner {
  std::shared_ptr<Snapshot::Inner> snapshot;
  std::optional<core::Query> query;  ///< Of the next piece, if there is one.
  std::unique_ptr<runtime::OpenRead> read;
  /// Decodes that piece while the caller works on the one before.
  std::future<std::unique_ptr<runtime::OpenRead>> opening;
};

struct EventStream::Inner {
  std::shared_ptr<runtime::SharedState> state;
  std::uint64_t next_event = 0;
};

}  // namespace kestrel
