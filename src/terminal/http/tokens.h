// The tokens that a daemon accepts, and how much each has been used.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "base/http/http_message.h"
#include "terminal/http/channels_beside.h"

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
  /// Throws HttpRefusal if the feed has lost a channel that the token was kept from.
  std::function<void()> check_channels;
};

/// Any thread may call it.
class Tokens {
 public:
  /// Throws as reload() does.
  explicit Tokens(std::filesystem::path file) : file_(std::move(file)) { reload(); }

  /// Call before any token is used. `names` gives the feed's channels, or none while they are not known.
  /// `file` keeps those that it has had.
  void follow_channels(std::function<std::vector<std::string>()> names, std::filesystem::path file);

  /// Notes the feed's channels, and takes any change in the file. Throws std::runtime_error if that cannot be
  /// used, and then withdraws every token, since the change may have been meant to remove one.
  void reload();
  /// The request's token: a bearer, the password of a basic login, or `token` in the URL. Throws HttpRefusal.
  [[nodiscard]] std::shared_ptr<const Token> of(const HttpRequest& request) const;
  /// Those of removed tokens too.
  [[nodiscard]] TokenUses uses() const;

 private:
  void take(const std::string& text);
  void note_channels();
  void check_channels(const TokenEntry& token);

  std::filesystem::path file_;
  mutable std::mutex mutex_;
  std::string text_;
  std::map<TokenDigest, std::shared_ptr<Token>> tokens_;
  TokenUses uses_;
  std::function<std::vector<std::string>()> channel_names_;
  std::optional<ChannelsBeside> beside_;
};

}  // namespace kestrel::http
