// One publisher's conversation. It owns no socket, thread or clock: bytes go in, and bytes come out.
#pragma once

#include "server/resp/catch_up.h"
#include "server/resp/client_state.h"
#include "server/resp/command_digest.h"
#include "server/resp/latest_tries.h"
#include "server/resp/pipeline.h"

namespace kestrel::resp {

/// What a connection knows of the bytes that it has just read.
struct Arrival {
  Instant last;             ///< When this machine last got any from the publisher.
  bool more_waits = false;  ///< The connection already holds more.
  Instant received;         ///< As a batch has these three.
  Instant open_until;
  Duration round_trip{};
  Instant read;  ///< When they left the socket.
  std::optional<Opening> opening;
};

class Session {
 public:
  /// `wake` is called from any thread when `advance` has something to do, even after the session is gone.
  Session(ListenerState& shared, std::function<void()> wake, std::string host = {},
          ClosedTest closed = nullptr);
  ~Session();
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;

  /// Only while it `wants_input`.
  void receive(std::string_view bytes, Arrival arrival = {});
  /// The publisher will send no more, but may still listen.
  void end_input() { ended_ = true; }
  /// The publisher has closed its side, and has since waited so long that it may have written elsewhere.
  void give_up_writes();
  /// Runs the commands that there is room for. `unsent` is how much of the output taken is still held.
  void advance(std::size_t unsent = 0);
  std::string take_output() { return pipeline_.take_output(); }

  [[nodiscard]] bool wants_input() const { return starved_ && !ended_; }
  /// The connection is to be closed once the output is sent.
  [[nodiscard]] bool finished() const {
    return pipeline_.broken() || (ended_ && starved_ && pipeline_.idle());
  }
  [[nodiscard]] bool logged_in() const { return client_.account() != nullptr; }
  [[nodiscard]] std::optional<Instant> write_waiting_since() const { return pipeline_.write_waiting_since(); }
  [[nodiscard]] std::size_t held_bytes() const { return charged_; }

 private:
  struct Transaction {
    Work work;
    std::string refusal;  ///< For EXEC, if a command was refused or the publisher's rights have shrunk since.
    std::string_view postponed;     ///< Why the server cannot take it just now.
    Effect effect = Effect::kNone;  ///< Of all its commands, which `work` lacks once it is postponed.
    CommandDigest digest;           ///< The same.
  };

  [[nodiscard]] Duration transit_of(const Arrival& arrival) const;
  [[nodiscard]] std::size_t room() const;
  /// If the server has been out of touch, every write that waited meanwhile is refused, wherever it waited.
  void review_lapses();
  void refuse_unsent(std::string_view cause);
  void review_rights();
  void keep_only_number(Work& work) const;
  /// Why the writes in the present input are refused. Empty if they are not.
  [[nodiscard]] std::string_view objection() const;
  void add(Work work);
  [[nodiscard]] Work dated(Work work) const;
  void run_commands(std::size_t unsent);
  void hang_up(std::string_view error);
  void run_or_refuse(Words words);
  /// For a command that needs the feed's latest schema or rights, which this server is not known to have.
  void await_schema(Words words);
  void run(Words words);
  /// Says whether the command has joined the train.
  bool board_train(const CommandSpec& spec, Words words);
  void send_train();
  void show_life();
  void run_alone(const CommandSpec& spec, Words words);
  void queue(const CommandSpec& spec, Words words);
  void follow_schema(Transaction& open) const;
  void control_transaction(Verb verb);
  [[nodiscard]] Work new_work(bool transaction) const;
  void reply_error(std::string_view error);
  void charge(std::size_t held, std::size_t waiting);

  ListenerState& shared_;
  RequestParser parser_;
  ClientState client_;
  CatchUp catch_up_;
  Pipeline pipeline_;
  std::shared_ptr<const Schema> schema_;
  CatchUp::State schema_state_ = CatchUp::State::kUnasked;  ///< As it was before `schema_` was taken.
  Words awaiting_schema_;  ///< The parser's last command, if it is to be run again.
  std::optional<Transaction> transaction_;
  std::optional<Work> train_;  ///< The last plain writes, until any other reply is due or the input runs out.
  LatestTries latest_tries_;
  bool starved_ = true;  ///< No whole command is left to run.
  bool ended_ = false;
  Arrival arrival_;
  std::optional<Duration> transit_;  ///< Of the present input, as in a batch.
  /// The input being read has waited too long, as may this many more bytes.
  std::optional<std::size_t> outdated_;
  bool given_up_ = false;
  bool overdue_ = false;  ///< The present input lay unread for too long.
  std::uint64_t lapses_;
  std::size_t charged_ = 0;
  std::size_t charged_waiting_ = 0;
};

}  // namespace kestrel::resp
