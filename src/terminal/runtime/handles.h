// The watches, snapshots and event streams of a terminal that runs in this process.
#pragma once

#include "terminal/runtime/inners.h"
#include "terminal/runtime/open_read.h"
#include "terminal/runtime/translate.h"

namespace kestrel::runtime {

class OwnWatch final : public Watch::Inner {
 public:
  OwnWatch(std::shared_ptr<SharedState> state, const Request& request, Delivery delivery);

  Answer read(const Wait& wait) override;
  std::optional<WatchUpdate> next(const Wait& wait) override;
  Doorbell& doorbell() override { return doorbell_; }
  bool is_refused() override;

 private:
  /// Shows `judge` each outcome that may be news, under the order's lock, until it gives something true.
  auto follow(const Wait& wait, const auto& judge);

  std::shared_ptr<SharedState> state_;
  OpenRead read_;
  Doorbell doorbell_;
};

struct OwnSnapshot final : Snapshot::Inner {
  OwnSnapshot(std::shared_ptr<SharedState> shared, core::PinStart start);
  ~OwnSnapshot() override;

  BegunRead begin(core::Query query) override;
  bool retry_should_wait() override;

  std::shared_ptr<SharedState> state;
  core::PinId pin;
};

struct OwnEvents final : EventStream::Inner {
  explicit OwnEvents(std::shared_ptr<SharedState> shared) : state(std::move(shared)) {}

  std::vector<TerminalEvent> next(const Wait& wait) override;

  std::shared_ptr<SharedState> state;
  std::uint64_t next_event = state->notifier.first_event();
};

}  // namespace kestrel::runtime
