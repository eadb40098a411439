#include "terminal/sharing/attached_watch.h"

#include "terminal/runtime/translate.h"
#include "terminal/sharing/board_layout.h"

namespace kestrel::sharing {
namespace {

/// Of the processor's cache. They hold a board's head, and the editions of a few hundred records.
constexpr std::size_t kFirstLines = 8;
constexpr Duration kFirstPause = 4ms;
constexpr Duration kLastPause = 32ms;

class AttachedWatch final : public Watch::Inner {
 public:
  AttachedWatch(std::shared_ptr<Attachment> attachment, const Request& request, Delivery delivery)
      : Inner(delivery, request.flat),
        attachment_(std::move(attachment)),
        call_{.query = runtime::to_watch_query(request, true),
              .refresh = std::min<std::chrono::milliseconds>(request.refresh, 1s)},
        doorbell_([this](const Wait& wait) {
          follow<bool>(wait,
                       [this](const runtime::Attempt<Answer>& outcome) { return news.is_news(outcome); });
        }) {
    open();
  }

  Answer read(const Wait& wait) override {
    const auto look = [&] {
      const std::lock_guard lock(mutex_);
      return attempt({.flat = news.flat(), .deadline = wait.deadline});
    };
    // No news of the host wakes a waiter here, and a lost report is repaired well before its first glance.
    Duration pause = kFirstPause;
    return runtime::Waiter(attachment_->notifier, wait).until([&] {
      runtime::Attempt<Answer> outcome = look();
      for (; outcome.index() != 0 && pause <= kLastPause && Wait::Clock::now() + pause < wait.deadline;
           pause *= 2) {
        os::pause(wait.stop, pause);
        outcome = look();
      }
      return outcome;
    });
  }

  [[gnu::hot, gnu::flatten]] bool copy_into(Answer& answer, std::uint64_t& edition) override {
    const std::lock_guard lock(mutex_);
    if (!board_) return false;
    // After a pause, nearly all of a read's time goes to missed caches. These misses then overlap.
    for (std::size_t line = 0; line < kFirstLines; ++line) __builtin_prefetch(&board_->bytes()[64 * line]);
    __builtin_prefetch(bulletin_);
    __builtin_prefetch(&attachment_->order());
    __builtin_prefetch(&answer);
    if (attachment_->is_closed()) return false;
    Warrant warrant;
    const std::uint64_t copied = read_board(*board_, *bulletin_, std::exchange(edition, 0), warrant, answer);
    if (copied == 0 || attachment_->let_go({.flat = news.flat()}, *hosted_->link, warrant, answer))
      return false;
    if (news.flat()) edition = copied;  // Otherwise records have taken the table's place.
    return true;
  }

  std::optional<WatchUpdate> next(const Wait& wait) override {
    return follow<std::optional<WatchUpdate>>(
        wait, [this](runtime::Attempt<Answer> outcome) { return news.tell(std::move(outcome)); });
  }

  runtime::Doorbell& doorbell() override { return doorbell_; }
  bool is_refused() override { return refused_; }

 private:
  /// Shows `judge` the outcome after each of the host's rounds, until it gives something true.
  template <class Verdict, class Judge>
  Verdict follow(const Wait& wait, const Judge& judge) {
    for (;;) {
      if (wait.stop.stop_requested()) throw Cancelled("the call was cancelled");
      std::unique_lock lock(mutex_);
      const std::shared_ptr<const Link> link = hosted_ ? hosted_->link : nullptr;
      const std::uint32_t round = link ? link->bulletin().rounds.load() : 0;
      runtime::AnswerOrder::Lock leaving;
      Verdict verdict = judge(attempt({.flat = true, .deadline = wait.deadline}, &leaving));
      if (verdict) return verdict;
      leaving = {};
      lock.unlock();
      const Duration pause = std::min<Duration>(wait.deadline - Wait::Clock::now(), kBoardLife / 2);
      if (pause <= 0s) return verdict;
      link ? link->bulletin().await_round(round, pause) : os::pause(wait.stop, pause);
    }
  }

  runtime::Attempt<Answer> attempt(AnswerForm form, runtime::AnswerOrder::Lock* leaving = nullptr) {
    return attachment_->give(
        form, [this] { return fetch(); }, leaving);
  }

  runtime::Attempt<Fetched> fetch() {
    if (Warranted copy; board_ && read_board(*board_, *bulletin_, 0, copy.warrant, copy.answer) != 0)
      return Fetched{std::move(copy), hosted_->link.get()};
    if (std::optional<Progress> setback = open()) return std::move(*setback);
    os::Descriptor made;
    auto reply = hosted_->link->call(LookCall{hosted_->id, board_ ? serial_ : 0}, 0s, &made);
    if (auto* progress = std::get_if<Progress>(&reply)) return std::move(*progress);
    auto& result = std::get<LookCall::Result>(reply);
    if (std::exchange(serial_, result.board) != result.board) board_.reset();
    if (made.get() >= 0) board_.emplace(made);
    return Fetched{std::move(result.given), hosted_->link.get()};
  }

  /// Has the present host keep the watch, unless it does already.
  std::optional<Progress> open() {
    auto link = attachment_->link();
    if (auto* progress = std::get_if<Progress>(&link)) return std::move(*progress);
    if (hosted_ && hosted_->link == std::get<0>(link)) return std::nullopt;
    board_.reset();
    auto object = std::make_unique<HostedObject>(std::get<0>(link));
    call_.watch = object->id;
    auto reply = object->link->call(call_, 0s);
    if (auto* progress = std::get_if<Progress>(&reply)) return std::move(*progress);
    refused_ = std::get<bool>(reply);
    hosted_ = std::move(object);
    bulletin_ = &hosted_->link->bulletin();
    return std::nullopt;
  }

  std::shared_ptr<Attachment> attachment_;
  std::atomic<bool> refused_ = false;
  std::mutex mutex_;  ///< Guards the next five.
  std::optional<Mapping> board_;
  const Bulletin* bulletin_ = nullptr;  ///< That of `hosted_`.
  std::unique_ptr<HostedObject> hosted_;
  WatchCall call_;
  std::uint64_t serial_ = 0;
  runtime::Doorbell doorbell_;
};

}  // namespace

std::shared_ptr<Watch::Inner> attach_watch(std::shared_ptr<Attachment> attachment, const Request& request,
                                           Delivery delivery) {
  return std::make_shared<AttachedWatch>(std::move(attachment), request, delivery);
}

}  // namespace kestrel::sharing
