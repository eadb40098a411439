// Lets a page that stays open tell the daemon that served it, through its restarts, from another user who has
// taken its port meanwhile. The page gets a pass with its scripts, and sends nothing on a connection until
// the other end has proved that it knows the pass's key.
#pragma once

#include <array>
#include <filesystem>

#include "base/http/http_message.h"

namespace kestrel::http {

class PagePasses {
 public:
  static constexpr std::string_view kPath = "/pass.js";

  /// The secret is kept in the file. If that cannot be, it lasts only as long as this.
  explicit PagePasses(const std::filesystem::path& secret_file);
  /// A certificate is proof already, and may serve several daemons. These passes then have no secret.
  PagePasses() = default;

  /// A script with a new pass.
  [[nodiscard]] Reply issue(const Caller& caller) const;
  /// Empty unless the request has a `challenge`, which is a pass's id, a dot and any text.
  [[nodiscard]] std::string proof_for(const HttpRequest& request, const Caller& caller) const;

 private:
  using Key = std::array<std::uint8_t, 32>;

  /// It depends on the caller's user, so nobody can get a proof by passing another's challenge on.
  [[nodiscard]] Key key_of(std::string_view id, const Caller& caller) const;

  std::optional<Key> secret_;
};

}  // namespace kestrel::http
