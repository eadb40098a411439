// A request that the core is collecting and keeping current.
#pragma once

#include "terminal/runtime/shared_state.h"
#include "terminal/runtime/waiter.h"

namespace kestrel::runtime {

class OpenRead {
 public:
  /// `state` outlives it. Throws Refused.
  OpenRead(SharedState& state, core::Query query);
  OpenRead(const OpenRead&) = delete;
  OpenRead& operator=(const OpenRead&) = delete;
  ~OpenRead();

  [[nodiscard]] core::ReadId id() const { return id_; }

  /// Waits for an answer that may leave the terminal.
  [[nodiscard]] Answer give(const Wait& wait) const;
  /// One attempt at that, with the order's lock held unless it is pinned.
  [[nodiscard]] Attempt<Answer> try_to_give() const;

 private:
  SharedState& state_;
  bool pinned_;
  std::optional<std::string> prefix_;
  core::ReadId id_ = 0;
};

}  // namespace kestrel::runtime
