#include "terminal/http/token_file.h"

#include <fmt/format.h>
#include <sodium.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/config/settings_table.h"
#include "base/record/channel_set.h"
#include "base/record/text.h"

namespace kestrel::http {
namespace {

constexpr std::size_t kLongestTokenName = 64;

TokenEntry read_token(const config::SettingsTable& table) {
  table.allow_only({"name", "sha256", "channels"});
  TokenEntry token{table.text("name")};
  const auto is_plain = [](unsigned char letter) {
    return letter < 128 && (isalnum(letter) != 0 || letter == '-' || letter == '_' || letter == '.');
  };
  if (token.name.empty() || token.name.size() > kLongestTokenName ||
      !std::ranges::all_of(token.name, is_plain))
    table.refuse("name", "wanted up to 64 letters, digits, dots, dashes and underscores");
  table.hex("sha256", token.sha256);
  if (!table.has("channels")) return token;
  token.channels = table.texts("channels");
  if (token.channels.empty() || token.channels.size() > kMaxChannels)
    table.refuse("channels", fmt::format("wanted from 1 to {} names. Leave it out for all", kMaxChannels));
  return token;
}

}  // namespace

std::string new_token_secret() {
  std::array<std::uint8_t, 24> secret{};
  randombytes_buf(secret.data(), secret.size());
  return to_hex(as_text(secret));
}

TokenDigest digest_of_token(std::string_view secret) {
  TokenDigest digest{};
  crypto_hash_sha256(digest.data(), as_bytes(secret).data(), secret.size());
  return digest;
}

std::vector<TokenEntry> parse_tokens(std::string_view text, const std::filesystem::path& file) {
  const auto whole = config::SettingsTable::parse(text, file);
  whole.allow_only({"tokens"});
  std::vector<TokenEntry> tokens;
  std::set<std::string> names;
  std::set<TokenDigest> digests;
  for (const config::SettingsTable& table : whole.tables("tokens")) {
    const TokenEntry& token = tokens.emplace_back(read_token(table));
    if (!names.insert(token.name).second) table.refuse("name", "another token is also called " + token.name);
    if (!digests.insert(token.sha256).second) table.refuse("sha256", "another token has the same secret");
  }
  return tokens;
}

std::string tokens_text(const std::vector<TokenEntry>& tokens) {
  std::string text;
  for (const TokenEntry& token : tokens) {
    // TOML reads JSON's strings and lists.
    text += fmt::format("[[tokens]]\nname = {}\nsha256 = \"{}\"\n", nlohmann::json(token.name).dump(),
                        to_hex(as_text(token.sha256)));
    if (!token.channels.empty())
      text += fmt::format("channels = {}\n", nlohmann::json(token.channels).dump());
    text += '\n';
  }
  return text;
}

}  // namespace kestrel::http
