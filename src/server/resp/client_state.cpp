#include "server/resp/client_state.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/record/text.h"
#include "server/publishers/access.h"
#include "server/resp/work.h"

namespace kestrel::resp {
namespace {

/// Clients choose their features by this. It is the first Redis with HELLO and named users.
constexpr std::string_view kRedisVersion = "6.0.0";

const PublisherAccount* anybody() {
  static const PublisherAccount kAnybody;
  return &kAnybody;
}

std::string checked_name(std::string_view name) {
  if (name.size() > kMaxNameBytes ||
      std::ranges::any_of(name, [](char it) { return it < '!' || it > '~'; })) {
    throw InputError(
        fmt::format("a client's name is at most {} ASCII characters, without spaces", kMaxNameBytes));
  }
  return std::string(name);
}

std::string schema_text(const FeedService& feed) {
  const std::shared_ptr<const Schema> schema = feed.schema();
  if (!schema) throw CodedError(temporary_refusal(Effect::kNone, kStarting));
  return schema_to_json(*schema);
}

}  // namespace

ClientState::ClientState(ListenerState& shared, std::string host)
    : shared_(shared),
      host_(std::move(host)),
      accounts_(shared.accounts.current()),
      account_(accounts_ ? nullptr : anybody()),
      id_(++shared.accepted_connections) {}

bool ClientState::refresh_account(CatchUp::State view) {
  is_starting_ = !shared_.feed.schema();  // First, since the accounts come before the schema.
  view_ = view;
  const Accounts::List before = std::exchange(accounts_, shared_.accounts.current());
  if (before == accounts_ || account_ == nullptr) return false;
  const PublisherAccount* renewed = authenticate(*accounts_, account_->name, account_->credential);
  if (renewed == nullptr) {
    shared_.warn(fmt::format("disconnected {}, which may no longer publish", describe()));
    leaving_ = true;
  }
  account_ = renewed;
  return true;
}

std::string ClientState::describe() const {
  if (account_ == nullptr || account_ == anybody()) return "a client at " + host_;
  return fmt::format("publisher {} at {}", in_quotes(account_->name), host_);
}

std::string ClientState::answer(Verb verb, Words words) {
  if (verb == Verb::kHello) negotiate(words);
  if (verb == Verb::kAuth && words.size() > 3) refuse_arity("auth");
  if (verb == Verb::kAuth) log_in(words.size() == 3 ? std::optional(words[1]) : std::nullopt, words.back());
  if (verb == Verb::kSelect && words[1] != "0") throw InputError("DB index is out of range");
  leaving_ = verb == Verb::kQuit;
  std::string text;
  RespWriter out(text, protocol_);
  switch (verb) {
    case Verb::kHello:
      introduce(out);
      break;
    case Verb::kPing:
      ping(words, out);
      break;
    case Verb::kEcho:
      out.bulk(words[1]);
      break;
    case Verb::kInfo:
      out.bulk(info());
      break;
    case Verb::kClient:
      client(words, out);
      break;
    case Verb::kCommand:
      describe_commands(words, out);
      break;
    case Verb::kSchema:
      out.bulk(schema_text(shared_.feed));
      break;
    default:
      out.status("OK");
  }
  return text;
}

void ClientState::log_in(std::optional<std::string_view> name, std::string_view credential) {
  postponed_login_ = {};
  if (!accounts_ && name == "default") return;
  // Clients that were given only a password send it for the user "default".
  const PublisherAccount* account = accounts_
                                        ? authenticate(*accounts_, name == "default" ? std::nullopt : name,
                                                       publishers::hash_of(shared_.feed_id, credential))
                                        : nullptr;
  if (account != nullptr) {
    account_ = account;
    return;
  }
  // Until it has caught up, a server does not know the feed's publishers.
  if (!is_starting_ && view_ == CatchUp::State::kUnasked) throw Forbidden(std::string(kNoAuth));
  if (is_starting_ || view_ != CatchUp::State::kCurrent) {
    if (!is_starting_) ++failed_logins_;
    postponed_login_ = is_starting_ ? kStarting : kCannotVouch;
    throw CodedError(temporary_refusal(Effect::kNone, postponed_login_));
  }
  if (accounts_) refuse_login(name);
  // ioredis carries on if it finds these words.
  throw InputError(
      "AUTH called without any password configured for the default user: this feed names no publishers");
}

void ClientState::refuse_login(std::optional<std::string_view> name) {
  ++failed_logins_;
  ++shared_.failed_logins;
  // Any other name stays out of the log, since it may be a credential given in the wrong place.
  const bool known = name && std::ranges::count(*accounts_, *name, &PublisherAccount::name) > 0;
  shared_.warn(fmt::format("a client at {} failed to log in as {}", host_,
                           known ? "publisher " + in_quotes(*name) : "an unknown publisher"));
  throw CodedError("WRONGPASS invalid username-password pair");
}

void ClientState::negotiate(Words words) {
  if (words.size() > 1 && words[1] != "2" && words[1] != "3")
    throw CodedError("NOPROTO unsupported protocol version");
  std::string name = name_;
  for (Words rest = words.size() > 2 ? words.subspan(2) : Words(); !rest.empty();) {
    if (is_named(rest[0], "auth") && rest.size() >= 3) {
      log_in(rest[1], rest[2]);
      rest = rest.subspan(3);
    } else if (is_named(rest[0], "setname") && rest.size() >= 2) {
      name = checked_name(rest[1]);
      rest = rest.subspan(2);
    } else {
      throw InputError("syntax error: HELLO [2|3 [AUTH publisher credential] [SETNAME name]]");
    }
  }
  if (account_ == nullptr) throw CodedError(std::string(kNoAuth));
  name_ = std::move(name);
  if (words.size() > 1) protocol_ = words[1] == "3" ? Protocol::kResp3 : Protocol::kResp2;
}

void ClientState::introduce(RespWriter& out) const {
  out.map(7);
  for (const char* text : {"server", "kestrel", "version"}) out.bulk(text);
  out.bulk(kRedisVersion);
  out.bulk("proto");
  out.integer(static_cast<int>(protocol_));
  out.bulk("id");
  out.integer(id_);
  for (const char* text : {"mode", "standalone", "role", "master", "modules"}) out.bulk(text);
  out.array(0);
}

void ClientState::ping(Words words, RespWriter& out) {
  if (words.size() > 2) refuse_arity("ping");
  words.size() == 2 ? out.bulk(words[1]) : out.status("PONG");
}

void ClientState::client(Words words, RespWriter& out) {
  const auto is = [&](std::string_view name, std::size_t size) {
    return words.size() == size && is_named(words[1], name);
  };
  if (is("setname", 3)) name_ = checked_name(words[2]);
  if (is("setname", 3) || is("setinfo", 4)) return out.status("OK");
  if (is("getname", 2)) return name_.empty() ? out.null() : out.bulk(name_);
  if (is("id", 2)) return out.integer(id_);
  if (is("info", 2) || is("list", 2)) return out.bulk(client_info());
  throw InputError(
      fmt::format("unknown subcommand or wrong number of arguments for {}: use ID, INFO, LIST, "
                  "GETNAME, SETNAME or SETINFO",
                  in_quotes(words[1])));
}

/// The zeros are Redis's own measures, which some clients cannot parse the line without.
std::string ClientState::client_info() const {
  return fmt::format(
      "id={} name={} age=0 idle=0 flags=N db=0 sub=0 psub=0 multi=-1 qbuf=0 qbuf-free=0 argv-mem=0 obl=0 "
      "oll=0 omem=0 tot-mem=0 user={} resp={}\n",
      id_, name_, account_ == anybody() ? "default" : account_->name, static_cast<int>(protocol_));
}

std::string ClientState::info() const {
  return fmt::format(
      "# Server\r\nredis_version:{}\r\nredis_mode:standalone\r\nkestrel_version:{}\r\n"
      "air_bits_per_second:{}\r\n\r\n"
      "# Clients\r\nconnected_clients:{}\r\nbuffered_bytes:{}\r\n\r\n"
      "# Persistence\r\nloading:{}\r\n\r\n"
      "# Stats\r\ntotal_commands_processed:{}\r\nrejected_connections:{}\r\n\r\n"
      "# Replication\r\nrole:master\r\n",
      kRedisVersion, KESTREL_VERSION, shared_.feed.air_bits_per_second(), shared_.connections.load(),
      shared_.buffered_bytes.load(), shared_.feed.schema() ? 0 : 1, shared_.commands.load(),
      shared_.refused_connections.load());
}

}  // namespace kestrel::resp
