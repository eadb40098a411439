// The tokens that a daemon accepts, and how much each has been used.
#pragma once

#include <atomic>
#include <mutex>

#include "base/http/http_message.h"
#include "terminal/http/token_file.h"

namespace kestrel::http {

/// Since the daemon started.
struct TokenUse {
  std::atomic<std::uint64_t> requests = 0;
  std::atomic<std::uint64_t> answers = 0;
  std::atomic<std::uint64_t> records = 0;
};
using TokenUses = std::map<std::string, std::shared_ptr<TokenUse>>;

struct Token {
  TokenEntry entry;
  std::shared_ptr<TokenUse> use;
  std::stop_source withdrawn;  ///< Stops once the token has been removed or changed.
};

/// Any thread may call it.
class Tokens {
 public:
  /// Throws as reload() does.
  explicit Tokens(std::filesystem::path file) : file_(std::move(file)) { reload(); }

  /// Takes any change in the file. Throws std::runtime_error if that cannot be used, and then withdraws every
  /// token, since the change may have been meant to remove one.
  void reload();
  /// The request's token: a bearer, the password of a basic login, or `token` in the URL. Throws HttpRefusal.
  [[nodiscard]] std::shared_ptr<const Token> of(const HttpRequest& request) const;
  /// Those of removed tokens too.
  [[nodiscard]] TokenUses uses() const;

 private:
  void take(const std::string& text);

  std::filesystem::path file_;
  mutable std::mutex mutex_;
  std::string text_;
  std::map<TokenDigest, std::shared_ptr<Token>> tokens_;
  TokenUses uses_;
};

}  // namespace kestrel::http
