// A connection's identity and preferences, and the commands that concern nothing more.
#pragma once

#include "server/resp/catch_up.h"
#include "server/resp/command_table.h"
#include "server/resp/listener_state.h"

namespace kestrel::resp {

class ClientState {
 public:
  ClientState(ListenerState& shared, std::string host);

  /// Takes up the listener's present accounts, and says whether they have changed since it logged in. If its
  /// credential is no longer good, it must leave. `view` says whether those accounts are the feed's latest.
  bool refresh_account(CatchUp::State view);

  /// Null until it has authenticated, on a feed that has publishers.
  [[nodiscard]] const PublisherAccount* account() const { return account_; }
  /// Why its last login could not be judged. Empty if it could.
  [[nodiscard]] std::string_view postponed_login() const { return postponed_login_; }
  [[nodiscard]] Protocol protocol() const { return protocol_; }
  [[nodiscard]] bool must_leave() const { return leaving_ || failed_logins_ >= kMaxFailedLogins; }

  /// The reply to a login or local command. Throws InputError, which is Forbidden for a login that later
  /// accounts may allow.
  std::string answer(Verb verb, Words words);

 private:
  /// For the log.
  [[nodiscard]] std::string describe() const;
  void log_in(std::optional<std::string_view> name, std::string_view credential);
  [[noreturn]] void refuse_login(std::optional<std::string_view> name);
  void negotiate(Words words);
  void introduce(RespWriter& out) const;
  static void ping(Words words, RespWriter& out);
  void client(Words words, RespWriter& out);
  [[nodiscard]] std::string client_info() const;
  [[nodiscard]] std::string info() const;

  ListenerState& shared_;
  std::string host_;
  Accounts::List accounts_;
  const PublisherAccount* account_;
  std::uint64_t id_;
  std::string name_;
  Protocol protocol_ = Protocol::kResp2;
  unsigned failed_logins_ = 0;
  bool is_starting_ = true;  ///< These two are as they were when `accounts_` were taken.
  CatchUp::State view_ = CatchUp::State::kUnasked;
  std::string_view postponed_login_;
  bool leaving_ = false;
};

inline constexpr std::string_view kNoAuth = "NOAUTH Authentication required.";
inline constexpr std::string_view kStarting = "the server is starting";

}  // namespace kestrel::resp
