#include "terminal/sharing/attachment.h"

#include "terminal/runtime/translate.h"
#include "terminal/sharing/host.h"

namespace kestrel::sharing {
namespace {

constexpr Duration kLongestWelcome = 1s;
/// A daemon has this long to come back, before its guests start a stand-in.
constexpr Duration kDaemonsLeave = 30s;
/// An answer that has waited for this program for longer is asked for again, since others have moved on.
constexpr Duration kLongestTransit = 1s;
constexpr Duration kTransitPerWord = 1us;
constexpr int kMostFetches = 3;

/// A call that only polls still waits a little for its turn.
bool has_waited_enough(Duration waited, Wait::Clock::time_point deadline) {
  return waited >= kHeartbeat && Wait::Clock::now() >= deadline;
}

}  // namespace

bool Attachment::find_host() {
  for (const Door& door : hosts_.doors()) {
    const Instant now = os::local_now();
    if (std::optional<Connection> connection = door.knock()) {
      knock_ = Knock{door, std::move(*connection), now};
      return true;
    }
  }
  return false;
}

runtime::Attempt<std::shared_ptr<Link>> Attachment::link() {
  process_.refuse_others();
  const std::lock_guard lock(mutex_);
  throw_if_closed();
  if (link_ && !link_->is_lost()) return link_;
  if (const std::shared_ptr<Link> lost = std::exchange(link_, nullptr)) {
    lost->close();
    takes_over_at_ = lost->is_to_daemon() ? lost->bulletin().alive_at.load() + kDaemonsLeave : Instant();
  }
  const std::string obstacle = knock_ || find_host() ? "" : consider_taking_over();
  if (!knock_) return no_terminal("no terminal of this feed runs on this machine" + obstacle);
  if (!knock_->connection.await(std::max(knock_->at + kLongestWelcome - os::local_now(), Duration{})))
    return no_terminal("the machine's terminal does not answer");
  Knock knock = *std::exchange(knock_, std::nullopt);
  try {
    link_ = std::make_shared<Link>(std::move(knock.door), std::move(knock.connection), knock.at);
    if (link_->is_to_daemon()) hosts_.on_daemon_found();
    return link_;
  } catch (const Broken&) {
    return no_terminal("the machine's terminal is ending, or has too many connections");
  }
}

std::string Attachment::consider_taking_over() try {
  if (!hosts_.run_stand_in || stand_in_ || os::local_now() < takes_over_at_ || hosts_.has_daemon()) return "";
  start_stand_in();
  find_host();
  return "";
} catch (const FolderTaken&) {
  return "";  // Another guest was quicker.
} catch (const std::runtime_error& error) {
  return std::string(", and this program cannot run one: ") + error.what();
}

bool Attachment::stand_in() {
  const std::lock_guard lock(mutex_);
  start_stand_in();
  if (!find_host()) stand_in_.reset();
  return stand_in_ != nullptr;
}

bool Attachment::hosts_pin_within(Timestamp from, Timestamp until) {
  const std::lock_guard lock(mutex_);
  return stand_in_ && stand_in_->hosts_pin_within(from, until);
}

void Attachment::start_stand_in() {
  stand_in_ = hosts_.run_stand_in();
  if (!lookout_.joinable()) lookout_ = std::jthread(std::bind_front(&Attachment::give_way_to_daemons, this));
}

void Attachment::give_way_to_daemons(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "kestrel-lookout");
  for (; !stop.stop_requested(); os::pause(stop, kHeartbeat)) {
    const std::lock_guard lock(mutex_);
    if (stand_in_ && hosts_.has_daemon()) stand_in_.reset();
  }
}

void Attachment::close() {
  closed_ = true;
  notifier.post();
  const std::lock_guard lock(mutex_);
  if (link_) link_->close();
  knock_.reset();
  stand_in_.reset();
  lookout_.request_stop();
}

void Attachment::throw_if_closed() const {
  if (closed_) throw Cancelled("the terminal is closed");
}

runtime::Attempt<Answer> Attachment::give(AnswerForm form,
                                          const std::function<runtime::Attempt<Fetched>()>& fetch,
                                          runtime::AnswerOrder::Lock* leaving) {
  std::shared_ptr<void> reservation;
  for (int fetches = 1;; ++fetches) {
    const Instant begun = os::local_now();
    runtime::Attempt<Fetched> attempt = fetch();
    throw_if_closed();
    if (auto* progress = std::get_if<Progress>(&attempt)) return std::move(*progress);
    auto& fetched = std::get<Fetched>(attempt);
    const std::optional<Progress> setback =
        let_go(form, *fetched.link, fetched.given.warrant, fetched.given.answer, leaving);
    if (!setback) return std::move(fetched.given.answer);
    if (fetches == kMostFetches) return *setback;
    if (setback->cause != Cause::kContended || reservation) continue;
    reserve_for(os::local_now() - begun, form.deadline);
    reservation = {this, [leaving](Attachment* self) {
                     if (leaving == nullptr || !leaving->owns_lock()) return self->release();
                     self->order_->release();
                   }};
  }
}

[[gnu::hot]] std::optional<Progress> Attachment::let_go(AnswerForm form, const Link& link, Warrant warrant,
                                                        Answer& answer, runtime::AnswerOrder::Lock* leaving) {
  Stamp& stamp = answer.stamp;
  stamp.basis.issuer = link.weak_from_this();
  stamp.basis.gaps = warrant.revocations;
  stamp.basis.born = stamp.given - stamp.age;
  const Duration longest = kLongestTransit + kTransitPerWord * std::ssize(answer.table.words());
  runtime::AnswerOrder::Lock lock = order_->lock();
  for (Duration waited{}; order_->would_advance(stamp) && order_->reserved_by_another(); waited += 1ms) {
    if (has_waited_enough(waited, form.deadline)) return runtime::contended();
    lock.unlock();
    std::this_thread::sleep_for(1ms);
    lock.lock();
  }
  if (!form.pinned && !order_->allows(stamp)) return runtime::contended();
  if (!form.flat) runtime::make_records(answer);
  const runtime::Standing standing = link.standing(stamp);
  if (std::optional<Progress> lapse = runtime::lapse_of(stamp, standing)) return lapse;
  const Duration transit = runtime::to_boot_time(standing.now) - stamp.given;
  if (transit > longest)
    return Progress{Readiness::kStale, Cause::kTooOld, "the answer grew too old on its way to this program"};
  stamp.age += transit;
  order_->admit(stamp);
  if (leaving != nullptr) *leaving = std::move(lock);
  return std::nullopt;
}

void Attachment::reserve_for(Duration taken, Wait::Clock::time_point deadline) {
  for (Duration waited{}; !has_waited_enough(waited, deadline); waited += 1ms) {
    if (const auto lock = order_->lock(); order_->may_reserve())
      return order_->reserve(std::clamp<Duration>(2 * taken, 20ms, 1s));
    std::this_thread::sleep_for(1ms);
  }
}

void Attachment::release() {
  const auto lock = order_->lock();
  order_->release();
}

}  // namespace kestrel::sharing
