#include "terminal/http/access.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/record/text.h"

namespace kestrel::http {
namespace {

/// Whether it is spelled as browsers send it.
bool is_origin(std::string_view text) {
  if (!text.starts_with("http://") && !text.starts_with("https://")) return false;
  const std::string_view host = text.substr(text.find('/') + 2);
  return !host.empty() &&
         host.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-_:[]") == std::string_view::npos;
}

bool is_from(const std::vector<std::string>& origins, const HttpRequest& request) {
  return std::ranges::count(origins, request.header("origin")) > 0;
}

void refuse_foreign_page(const HttpRequest& request, const std::string& own_origin) {
  const std::string site = request.header("sec-fetch-site");
  const bool opens_page = request.path == "/" && request.header("sec-fetch-mode") == "navigate";
  if ((request.headers.contains("origin") && request.header("origin") != own_origin) ||
      (!opens_page && !site.empty() && site != "same-origin" && site != "none")) {
    throw HttpRefusal(403, "pages from other origins may not use this terminal");
  }
}

}  // namespace

void Access::check(const config::HostPort& address) const {
  if (!config::is_loopback(address.host) && !(tls && tokens)) {
    throw InputError(fmt::format(
        "{} is not a loopback address, so it needs --tls-certificate, --tls-key and --tokens", address.host));
  }
  for (const std::string& origin : origins) {
    if (!is_origin(origin))
      throw InputError(
          "--allow-origin wants a site in lower case and with no path, such as https://desk.example, not " +
          in_quotes(origin));
  }
}

void Access::admit(const HttpRequest& request) const {
  // A site can point its own name at 127.0.0.1, but its requests then still carry that name, and no token.
  const std::string host = request.header("host");
  if (!tokens && !config::is_loopback(host.substr(0, host.find(':'))))
    throw HttpRefusal(403, "the Host header must name this machine's loopback address");
  if (!is_from(origins, request)) refuse_foreign_page(request, (tls ? "https://" : "http://") + host);
  // A browser first asks whether it may send the token.
  const bool only_asks = request.method == "OPTIONS" && request.header("content-length") <= "0" &&
                         !request.headers.contains("transfer-encoding");
  if (tokens && !only_asks) std::ignore = tokens->of(request);
}

Parameters Access::reply_headers(const HttpRequest& request) const {
  Parameters headers;
  if (tokens) headers.emplace_back("WWW-Authenticate", R"(Basic realm="Give your token as the password")");
  if (!is_from(origins, request)) return headers;
  headers.insert(headers.end(),
                 {{"Access-Control-Allow-Origin", request.header("origin")},
                  {"Access-Control-Allow-Methods", "GET, POST, DELETE"},
                  {"Access-Control-Allow-Headers", "Authorization, Content-Type, Kestrel-Feed"},
                  {"Access-Control-Allow-Private-Network", "true"},
                  {"Access-Control-Max-Age", "600"}});
  return headers;
}

Client::Client(Caller& caller, std::shared_ptr<const Token> token)
    : caller_(caller),
      token_(std::move(token)),
      on_hang_up_(caller.stop_token(), [this] { stop_.request_stop(); }),
      on_withdrawal_(token_ ? token_->withdrawn.get_token() : std::stop_token(),
                     [this] { stop_.request_stop(); }) {
  if (token_) ++token_->use->requests;
}

void Client::refuse_if_withdrawn() const {
  if (token_ && token_->withdrawn.stop_requested())
    throw HttpRefusal(401, "the token has been removed or changed");
}

void Client::count_answer(std::size_t records) const {
  refuse_if_withdrawn();
  if (!token_) return;
  token_->check_channels();  // After the answer was made, so these are no older than its own.
  ++token_->use->answers;
  token_->use->records += records;
}

}  // namespace kestrel::http
