// The file of tokens with which other machines may call a daemon. It holds no secret, only digests.
#pragma once

#include <array>
#include <filesystem>
#include <vector>

namespace kestrel::http {

using TokenDigest = std::array<std::uint8_t, 32>;

struct TokenEntry {
  std::string name;
  TokenDigest sha256{};
  std::vector<std::string> channels;  ///< None means all.

  bool operator==(const TokenEntry&) const = default;
};

std::string new_token_secret();
TokenDigest digest_of_token(std::string_view secret);

/// Throws InputError.
std::vector<TokenEntry> parse_tokens(std::string_view text, const std::filesystem::path& file);
std::string tokens_text(const std::vector<TokenEntry>& tokens);

}  // namespace kestrel::http
