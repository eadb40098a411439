#include "terminal/http/tokens.h"

#include <sodium.h>

#include <boost/algorithm/string/predicate.hpp>

#include "base/os/file.h"

namespace kestrel::http {
namespace {

std::string password_in(std::string_view base64) {
  Bytes login(base64.size() + 1);
  std::size_t size = 0;
  if (sodium_base642bin(login.data(), login.size(), base64.data(), base64.size(), nullptr, &size, nullptr,
                        sodium_base64_VARIANT_ORIGINAL) != 0)
    return "";
  const std::string_view text = as_text(login).substr(0, size);
  return std::string(text.substr(text.find(':') + 1));
}

std::string secret_in(const HttpRequest& request) {
  const std::string header = request.header("authorization");
  const std::string credentials = header.substr(header.rfind(' ') + 1);
  if (boost::istarts_with(header, "Bearer ")) return credentials;
  if (boost::istarts_with(header, "Basic ")) return password_in(credentials);
  const auto named = std::ranges::find(request.query, "token", &Parameters::value_type::first);
  return named == request.query.end() ? "" : named->second;
}

}  // namespace

void Tokens::reload() {
  try {
    take(std::string(as_text(os::read_file(file_))));
  } catch (const std::system_error& error) {
    // Callers can use up the descriptors, and that says nothing of the file.
    if (error.code() != std::errc::too_many_files_open) take("");
    throw;
  } catch (const std::runtime_error&) {
    take("");
    throw;
  }
  note_channels();
}

void Tokens::follow_channels(std::function<std::vector<std::string>()> names, std::filesystem::path file) {
  channel_names_ = std::move(names);
  beside_.emplace(std::move(file));
}

void Tokens::note_channels() {
  if (!beside_) return;
  const std::vector<std::string> present = channel_names_();
  const std::lock_guard lock(mutex_);
  for (const auto& [digest, token] : tokens_) beside_->lost_to(token->entry, present);
  beside_->save();
}

void Tokens::check_channels(const TokenEntry& token) {
  if (!beside_ || token.channels.empty()) return;
  const std::vector<std::string> present = channel_names_();
  const std::lock_guard lock(mutex_);
  if (const std::optional<std::string> lost = beside_->lost_to(token, present)) {
    throw HttpRefusal(403,
                      "the feed no longer has the channel " + *lost +
                          ", which this token may not read. Add the channel again, or replace the token");
  }
}

void Tokens::take(const std::string& text) {
  const std::lock_guard lock(mutex_);
  if (text == text_) return;
  std::map<TokenDigest, std::shared_ptr<Token>> next;
  for (const TokenEntry& entry : parse_tokens(text, file_)) {
    if (const auto known = tokens_.find(entry.sha256);
        known != tokens_.end() && known->second->entry == entry) {
      next.insert(tokens_.extract(known));
    } else {
      const auto use = uses_.try_emplace(entry.name, std::make_shared<TokenUse>()).first;
      next[entry.sha256] =
          std::make_shared<Token>(Token{entry, use->second, {}, [this, entry] { check_channels(entry); }});
    }
  }
  for (const auto& [digest, gone] : std::exchange(tokens_, std::move(next))) gone->withdrawn.request_stop();
  text_ = text;
}

std::shared_ptr<const Token> Tokens::of(const HttpRequest& request) const {
  const std::string secret = secret_in(request);
  const TokenDigest digest = digest_of_token(secret);
  const std::lock_guard lock(mutex_);
  const auto found = tokens_.find(digest);
  if (secret.empty() || found == tokens_.end())
    throw HttpRefusal(401, "this terminal needs a token that it knows");
  return found->second;
}

TokenUses Tokens::uses() const {
  const std::lock_guard lock(mutex_);
  return uses_;
}

}  // namespace kestrel::http
