// A connection's identity and preferences, and the commands that concern nothing more.
#pragma once

#include "publish/command_table.h"
#include "publish/door.h"

namespace kestrel {

class ClientState {
 public:
  explicit ClientState(Door& door);

  /// Null until it has authenticated, on a feed that has publishers.
  [[nodiscard]] const PublisherAccount* account() const { return account_; }
  [[nodiscard]] Protocol protocol() const { return protocol_; }
  [[nodiscard]] bool must_leave() const { return quit_ || failed_logins_ >= kMaxFailedLogins; }

  /// The reply to a login or local command. Throws InputError.
  std::string answer(Verb verb, Words words);

 private:
  void log_in(std::optional<std::string_view> name, std::string_view credential);
  void negotiate(Words words);
  void introduce(RespWriter& out) const;
  void ping(Words words, RespWriter& out) const;
  void client(Words words, RespWriter& out);
  [[nodiscard]] std::string info() const;

  Door& door_;
  const PublisherAccount* account_;
  std::uint64_t id_;
  std::string name_;
  Protocol protocol_ = Protocol::kResp2;
  unsigned failed_logins_ = 0;
  bool quit_ = false;
};

inline constexpr std::string_view kNoAuth = "NOAUTH Authentication required.";
inline constexpr std::string_view kStarting = "TRYAGAIN the server is starting";

}  // namespace kestrel
