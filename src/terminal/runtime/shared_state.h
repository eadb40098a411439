// What a terminal's threads and callers share. It lives as long as any watch, snapshot or event stream.
#pragma once

#include "terminal/runtime/answer_order.h"
#include "terminal/runtime/editions.h"
#include "terminal/runtime/intake.h"
#include "terminal/runtime/local_drops.h"
#include "terminal/runtime/owning_process.h"
#include "terminal/runtime/precedence.h"
#include "terminal/runtime/silence_warnings.h"
#include "terminal/runtime/standing.h"

namespace kestrel::runtime {

class OwnIssuer final : public Basis::Issuer {
 public:
  explicit OwnIssuer(SharedCore& core) : core_(core) {}
  [[nodiscard]] Standing standing(const Stamp& stamp) const override;

 private:
  SharedCore& core_;
};

/// Locks are taken in this order: the precedence's, the order's, the intake's, the core's, the notifier's.
struct SharedState : std::enable_shared_from_this<SharedState> {
  explicit SharedState(std::shared_ptr<Editions> shown = std::make_shared<Editions>())
      : editions(std::move(shown)) {}

  /// Adds to a reason what this machine has to do with it.
  [[nodiscard]] Progress explain(Progress progress) const {
    if (intake.has_lately_lost()) blame_this_machine(progress);
    return silence.explain(std::move(progress));
  }

  std::shared_ptr<Editions> editions;
  Precedence precedence;
  AnswerOrder order{&editions->floor};
  OwningProcess process;
  SharedCore core{[this] {
    process.refuse_others();
    intake.take_reports();
  }};
  OwnIssuer issuer{core};
  Notifier notifier{editions.get()};
  SilenceWarnings silence;
  std::atomic<ChannelSet> channels;  ///< Those that the core hears, and the sockets must join.
  Intake intake{core, notifier};
};

}  // namespace kestrel::runtime
