// What a watch has last delivered, and so what is news to its caller.
#pragma once

#include "terminal/runtime/answer_order.h"
#include "terminal/runtime/waiter.h"

namespace kestrel::runtime {

/// Any thread may call it.
class WatchNews {
 public:
  WatchNews(Delivery delivery, bool flat) : delivery_(delivery), flat_(flat) {}

  /// Whether the caller wants flat answers.
  [[nodiscard]] bool flat() const { return flat_; }
  /// Nothing unless the last update had an answer.
  [[nodiscard]] std::optional<Position> told_position() const;
  [[nodiscard]] bool is_news(const Attempt<Answer>& outcome) const;
  /// Gives what the caller does not know yet. To deliver changes, it must be given flat answers.
  std::optional<WatchUpdate> tell(Attempt<Answer> outcome);
  void start_over();

 private:
  [[nodiscard]] bool differs(const Attempt<Answer>& outcome) const;
  std::optional<WatchUpdate> changes_in(Answer answer);

  Delivery delivery_;
  bool flat_;
  mutable std::mutex mutex_;
  std::optional<Progress> told_;
  Position told_position_;
  std::optional<Answer> told_answer_;  ///< Whole. Kept only to deliver changes, and only while live.
};

}  // namespace kestrel::runtime
