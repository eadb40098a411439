#include "terminal/sharing/hold.h"

namespace kestrel::sharing {
namespace {

constexpr Duration kLongestLoan = std::chrono::seconds(1);

}  // namespace

std::shared_ptr<Hold> Hold::take(runtime::SharedState& state, Duration span,
                                 std::shared_ptr<Snapshot::Inner> snapshot) {
  const auto lock = state.order.lock();
  if (!state.order.may_reserve()) return nullptr;
  return std::make_shared<Hold>(state, state.order.lend(std::min(span, kLongestLoan)), std::move(snapshot));
}

bool Hold::share(Duration span) {
  const auto lock = state_.order.lock();
  return state_.order.prolong(
      loan_, std::min(Wait::Clock::now() + std::min(span, kLongestLoan), loan_ + kLongestLoan));
}

Hold::~Hold() {
  const auto lock = state_.order.lock();
  state_.order.recall(loan_);
  state_.notifier.post();
}

}  // namespace kestrel::sharing
