// A terminal that runs in this process.
#pragma once

#include "base/config/terminal_config.h"
#include "terminal/runtime/inners.h"
#include "terminal/runtime/reading_pace.h"
#include "terminal/runtime/shared_state.h"
#include "terminal/runtime/state_folder.h"

namespace kestrel::runtime {

class OwnTerminal : public Terminal::Inner {
 public:
  /// Starts listening. It lets go of the folder as it closes.
  OwnTerminal(const config::TerminalConfig& config, const TerminalOptions& options,
              std::shared_ptr<StateFolder> folder, std::shared_ptr<Editions> editions);
  ~OwnTerminal() override;

  [[nodiscard]] const std::shared_ptr<SharedState>& state() const { return state_; }

  void close() override;
  Answer read(core::Query query, const Wait& wait) override;
  Stamp transact(const std::function<void(Transaction&)>& function, const Wait& wait) override;
  std::shared_ptr<Watch::Inner> watch(const Request& request, Delivery delivery) override;
  std::shared_ptr<Snapshot::Inner> pin(core::PinStart start) override;
  FeedInfo feed(const Wait& wait) override;
  TerminalStatus status() override;
  std::shared_ptr<EventStream::Inner> events() override;
  Notifier& notifier() override { return state_->notifier; }

 private:
  class Running;

  std::shared_ptr<SharedState> state_;
  ReadingPace pace_;
  std::mutex mutex_;  ///< Guards `running_`.
  std::unique_ptr<Running> running_;
};

}  // namespace kestrel::runtime
