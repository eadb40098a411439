// A request that the core is collecting and keeping current.
#pragma once

#include "terminal/runtime/final_check.h"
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

  /// Waits for an answer that may leave the terminal. No earlier version may follow it, but for those of open
  /// snapshots.
  [[nodiscard]] Answer give(const Wait& wait) const;
  /// The same, and hands over the order's lock.
  [[nodiscard]] Answer give(const Wait& wait, AnswerOrder::Lock& leaving) const;
  /// One attempt, with the order's lock held. A pinned answer from here is for a transaction, and binds no
  /// other until that commits.
  [[nodiscard]] Attempt<Answer> try_to_give(core::Touched* touched = nullptr) const;

 private:
  [[nodiscard]] Attempt<Answer> take(Taken& taken) const;
  [[nodiscard]] Attempt<Answer> try_to_give_pinned(AnswerOrder::Lock& lock) const;

  SharedState& state_;
  bool pinned_;
  bool flat_;
  bool quick_;
  std::optional<std::string> prefix_;
  core::ReadId id_ = 0;
};

}  // namespace kestrel::runtime
