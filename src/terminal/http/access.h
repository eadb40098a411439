// Who may call the gateway, and from which pages.
#pragma once

#include <filesystem>

#include "base/http/http_server.h"
#include "base/os/clock.h"
#include "terminal/http/tokens.h"

namespace kestrel::http {

struct Access {
  std::optional<TlsFiles> tls;
  std::shared_ptr<Tokens> tokens;     ///< Without them, every user of the machine may call.
  std::vector<std::string> origins;   ///< Of the other sites whose pages may call.
  std::filesystem::path secret_file;  ///< Lets open pages know the server again after a restart.

  /// Throws InputError if it would leave this address open to other machines, or has a bad origin.
  void check(const config::HostPort& address) const;
  /// Throws HttpRefusal if the request lacks a token, or may have come from another site's page.
  void admit(const HttpRequest& request) const;
  [[nodiscard]] Parameters reply_headers(const HttpRequest& request) const;
};

/// The caller of one request, with its token if the gateway has any. Its calls stop if that is withdrawn.
class Client final : public Caller {
 public:
  Client(Caller& caller, std::shared_ptr<const Token> token);

  [[nodiscard]] std::stop_token stop_token() const override { return stop_.get_token(); }
  void send_line(std::string line) override { caller_.send_line(std::move(line)); }
  void allow_pause(Duration pause) override { caller_.allow_pause(pause); }
  [[nodiscard]] std::optional<uid_t> user() const override { return caller_.user(); }

  /// Both are empty without a token.
  [[nodiscard]] std::string name() const { return token_ ? token_->entry.name : ""; }
  [[nodiscard]] std::vector<std::string> channels() const {
    return token_ ? token_->entry.channels : std::vector<std::string>();
  }
  /// Since its request came.
  [[nodiscard]] Duration elapsed() const { return os::local_now() - came_; }
  /// Throws HttpRefusal.
  void refuse_if_withdrawn() const;
  /// Call for each answer that is about to be sent. It refuses likewise.
  void count_answer(std::size_t records) const;

 private:
  using OnStop = std::stop_callback<std::function<void()>>;

  Caller& caller_;
  std::shared_ptr<const Token> token_;
  Instant came_ = os::local_now();
  std::stop_source stop_;
  OnStop on_hang_up_;
  OnStop on_withdrawal_;
};

}  // namespace kestrel::http
