#include "terminal/sharing/hold.h"

#include "terminal/runtime/waiter.h"

namespace kestrel::sharing {

Hold::Hold(runtime::SharedState& state, Duration span, const Wait& wait)
    : state_(state),
      loan_(
          runtime::Waiter(state.notifier, wait).until([&]() -> runtime::Attempt<runtime::AnswerOrder::Loan> {
            const auto lock = state.order.lock();
            if (!state.order.may_reserve()) return runtime::contended();
            return state.order.lend(std::min<Duration>(span, std::chrono::seconds(1)));
          })) {}

Hold::~Hold() {
  const auto lock = state_.order.lock();
  state_.order.recall(loan_);
  state_.notifier.post();
}

}  // namespace kestrel::sharing
