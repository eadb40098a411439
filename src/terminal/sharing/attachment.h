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
  explicit Attachment(Hosts hosts) : hosts_(std::move(hosts)) {}

  /// Whether somebody listens at a door. Call it before anything else.
  bool find_host();
  /// The same, after starting a stand-in. That is a terminal in this process which ends when a daemon comes.
  /// Throws FolderTaken.
  bool stand_in();
  /// Looks for another host if the last one has gone. Throws Cancelled once it is closed.
  runtime::Attempt<std::shared_ptr<Link>> link();
  void close();
  [[nodiscard]] bool is_closed() const { return closed_; }
  void throw_if_closed() const;

  /// Lets an answer go, unless it has been overtaken, revoked or outlived on its way. Then it fetches
  /// another.
  runtime::Attempt<Answer> give(AnswerForm form, const std::function<runtime::Attempt<Fetched>()>& fetch);
  /// One try at that. Gives why the answer may not go.
  std::optional<Progress> let_go(AnswerForm form, const Bulletin& bulletin, Warrant warrant, Answer& answer);
  /// Holds back other threads' answers, so that work of this length is not overtaken again.
  void reserve_for(Duration taken);
  void release();

  runtime::AnswerOrder order;  ///< Of this program's answers. It outlasts any host.
  runtime::Notifier notifier;

 private:
  struct Knock {
    Door door;
    Connection connection;
    Instant at;
  };

  void consider_taking_over();
  void start_stand_in();
  void give_way_to_daemons(const std::stop_token& stop);

  runtime::OwningProcess process_;
  Hosts hosts_;
  std::atomic<bool> closed_ = false;
  std::mutex mutex_;  ///< Guards the rest.
  std::optional<Knock> knock_;
  std::shared_ptr<Link> link_;
  Instant takes_over_at_;
  std::shared_ptr<Terminal::Inner> stand_in_;
  std::jthread lookout_;  ///< Starts with the first stand-in.
};

}  // namespace kestrel::sharing
