// What the calls of an attached terminal share: the way to whichever host there is, and the order of answers.
#pragma once

#include "terminal/runtime/inners.h"
#include "terminal/sharing/link.h"

namespace kestrel::sharing {

/// An answer as it came from a host. The link lasts until it has been checked.
struct Fetched {
  Warranted given;
  const Link* link = nullptr;
};

struct AnswerForm {
  bool flat = false;
  bool pinned = false;
  Wait::Clock::time_point deadline = Wait::Clock::time_point::max();  ///< For its turn among other threads.
};

/// Where a program's hosts come from.
struct Hosts {
  /// They are tried in order, and may change, as when the packaged service starts.
  std::function<std::vector<Door>()> doors;
  /// Gives a terminal of this process's own behind the first door, or throws FolderTaken. Without it, the
  /// program only ever waits for a host.
  std::function<std::shared_ptr<Terminal::Inner>()> run_stand_in;
  /// Whether a daemon that these doors lead to is running or starting.
  std::function<bool()> has_daemon = [] { return false; };
  std::function<void()> on_daemon_found = [] {};
};

/// Any thread may call it.
class Attachment {
 public:
  /// `order` is that of this program's answers. It outlasts any host.
  explicit Attachment(Hosts hosts,
                      std::shared_ptr<runtime::AnswerOrder> order = std::make_shared<runtime::AnswerOrder>())
      : hosts_(std::move(hosts)), order_(std::move(order)) {}

  /// Whether somebody listens at a door. Call it before anything else.
  bool find_host();
  /// The same, after starting a stand-in. That is a terminal in this process which ends when a daemon comes.
  /// Throws FolderTaken.
  bool stand_in();
  /// As for a terminal, of its stand-in.
  bool hosts_pin_within(Timestamp from, Timestamp until);
  /// Looks for another host if the last one has gone. Throws Cancelled once it is closed.
  runtime::Attempt<std::shared_ptr<Link>> link();
  void close();
  [[nodiscard]] bool is_closed() const { return closed_; }
  void throw_if_closed() const;

  /// Lets an answer go, unless it has been overtaken, revoked or outlived on its way. Then it fetches
  /// another. No later answer leaves while the caller keeps `leaving`.
  runtime::Attempt<Answer> give(AnswerForm form, const std::function<runtime::Attempt<Fetched>()>& fetch,
                                runtime::AnswerOrder::Lock* leaving = nullptr);
  /// One try at that. Gives why the answer may not go.
  std::optional<Progress> let_go(AnswerForm form, const Link& link, Warrant warrant, Answer& answer,
                                 runtime::AnswerOrder::Lock* leaving = nullptr);
  [[nodiscard]] runtime::AnswerOrder& order() const { return *order_; }

  runtime::Notifier notifier;

 private:
  struct Knock {
    Door door;
    Connection connection;
    Instant at;
  };

  /// Holds back other threads' answers, so that work of this length is not overtaken again. It gives up at
  /// the deadline.
  void reserve_for(Duration taken, Wait::Clock::time_point deadline);
  void release();
  /// Gives the end of a sentence that says why it could not, if it tried.
  std::string consider_taking_over();
  void start_stand_in();
  void give_way_to_daemons(const std::stop_token& stop);

  runtime::OwningProcess process_;
  Hosts hosts_;
  std::shared_ptr<runtime::AnswerOrder> order_;
  std::atomic<bool> closed_ = false;
  std::mutex mutex_;  ///< Guards the rest.
  std::optional<Knock> knock_;
  std::shared_ptr<Link> link_;
  Instant takes_over_at_;
  std::shared_ptr<Terminal::Inner> stand_in_;
  std::jthread lookout_;  ///< Starts with the first stand-in.
};

}  // namespace kestrel::sharing
