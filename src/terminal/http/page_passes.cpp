#include "terminal/http/page_passes.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>

#include "base/os/file.h"
#include "base/record/text.h"
#include "terminal/http/token_file.h"

namespace kestrel::http {
namespace {

using Mac = std::array<std::uint8_t, crypto_auth_hmacsha256_BYTES>;

Mac mac_of(std::string_view text, const Mac& key) {
  static_assert(crypto_auth_hmacsha256_KEYBYTES == crypto_auth_hmacsha256_BYTES);
  Mac mac{};
  crypto_auth_hmacsha256(mac.data(), as_bytes(text).data(), text.size(), key.data());
  return mac;
}

}  // namespace

PagePasses::PagePasses(const std::filesystem::path& secret_file) {
  Key& secret = secret_.emplace();
  randombytes_buf(secret.data(), secret.size());
  if (secret_file.empty()) return;
  try {
    const Bytes kept = exists(secret_file) ? os::read_file(secret_file) : Bytes();
    if (kept.size() == secret.size()) {
      std::ranges::copy(kept, secret.begin());
    } else {
      os::write_file(secret_file, secret, os::kPrivateFile);
    }
  } catch (const std::system_error&) {
    return;  // A full disk must not keep a daemon from starting. Its pages need a reload after a restart.
  }
}

PagePasses::Key PagePasses::key_of(std::string_view id, const Caller& caller) const {
  const std::optional<uid_t> user = secret_ ? caller.user() : std::nullopt;
  return mac_of(fmt::format("{} {}", user ? std::to_string(*user) : "unknown", id), secret_.value_or(Key()));
}

Reply PagePasses::issue(const Caller& caller) const {
  const std::string id = new_token_secret();
  const Key key = key_of(id, caller);
  return {fmt::format("export const ID = \"{}\", KEY = [{}];\n", id, fmt::join(key, ", ")), 200,
          "text/javascript; charset=utf-8"};
}

std::string PagePasses::proof_for(const HttpRequest& request, const Caller& caller) const {
  const auto found = std::ranges::find(request.query, "challenge", &Parameters::value_type::first);
  if (found == request.query.end()) return {};
  const std::string_view challenge = found->second;
  return to_hex(as_text(mac_of(challenge, key_of(challenge.substr(0, challenge.find('.')), caller))));
}

}  // namespace kestrel::http
