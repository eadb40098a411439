// Asks a running `kestrel terminal` over HTTP.
#pragma once

#include "base/config/address.h"
#include "base/http/http_client.h"
#include "kestrel/terminal.h"

namespace kestrel::cli {

struct DaemonCall {
  std::string path;
  http::Parameters query;
  std::string content_type;
  std::string body;
  Duration
      parsing{};  ///< How long this command took over the body. The daemon is silent while it does the same.
  bool is_scan = false;  ///< Its answers are the pieces of one snapshot.
};

/// One line of a watch.
struct DaemonUpdate {
  Progress progress;
  std::string text;  ///< Of the answer, if it is live.
};

/// Its calls throw InputError if the daemon refuses, ends or falls silent, or is not to be trusted.
class DaemonClient {
 public:
  /// Gives the address that a daemon has announced, for as long as that daemon runs.
  using Announcement = std::function<std::optional<config::HostPort>()>;
  /// Without an announcement, anybody may have taken the port, so it asks who has. Throws InputError unless
  /// the address is loopback.
  DaemonClient(config::HostPort address, FeedId feed, Announcement announcement = {});

  [[nodiscard]] const config::HostPort& address() const { return address_; }
  /// Whether it replies at all.
  [[nodiscard]] bool is_there() const;

  /// Makes an answer's JSON into what is to be printed, after which that answer has its last check.
  using Format = std::function<std::string(const std::string&)>;
  using Print = std::function<void(const std::string&)>;
  /// Prints each answer of the reply, and asks again if the first waited too long for this command. Throws
  /// Unavailable, or Aborted if they grow too old after the first.
  void ask(DaemonCall call, const Wait& wait, std::optional<Timestamp> at, const Format& format,
           const Print& print) const;
  /// Passes on each update of a watch, until a stop is requested. It skips answers that have queued up. Once
  /// the daemon has answered, its end only makes the watch stale until it is back.
  void follow(DaemonCall call, Duration interval, const Format& format,
              const std::function<void(const DaemonUpdate&)>& take) const;

 private:
  /// One request of `ask`. Gives false if it is worth making again, since this command was held up before it
  /// had printed anything.
  bool try_to_ask(DaemonCall call, const Wait& wait, bool takes_late_answer, const Format& format,
                  const Print& print) const;
  /// Passes on each line of the reply, until it ends or `take` gives false. Says whether it came whole.
  bool post(DaemonCall call, const http::Patience& patience,
            const std::function<bool(const std::string&)>& take) const;
  [[nodiscard]] std::string silence() const;

  config::HostPort address_;
  FeedId feed_;
  Announcement announcement_;
};

}  // namespace kestrel::cli
