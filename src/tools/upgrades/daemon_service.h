// The real daemon: a command restarts it, and it is asked over HTTP.
#pragma once

#include <nlohmann/json.hpp>

#include "base/http/http_message.h"
#include "tools/upgrades/service.h"

namespace kestrel::upgrades {

struct DaemonSettings {
  config::HostPort address;
  FeedId feed = 0;
  std::string restart_command;  ///< For the shell.
  Duration patience{};          ///< For the first answer.
  Duration probation{};         ///< One process must go on answering for this long.
};

class DaemonService final : public Service {
 public:
  explicit DaemonService(DaemonSettings settings) : settings_(std::move(settings)) {}

  void restart() override;
  bool answers() override;
  bool hears_other_air() override;
  std::optional<files::OfferedReleases> offered() override;
  User user() override;
  Reading await_reading(files::ReleaseNumber number, Demand demand) override;

 private:
  /// Where a daemon has got to.
  struct Mark {
    std::string process;
    std::pair<nlohmann::json, nlohmann::json> version;  ///< After its lineage.
    Instant time;
  };

  /// An empty object if there is no reply.
  [[nodiscard]] nlohmann::json ask(const std::string& path, http::Parameters query = {},
                                   Duration patience = {}) const;
  /// Asks about its files until the reply has that member, for as long as a start may take.
  [[nodiscard]] nlohmann::json await_member(const char* name) const;
  [[nodiscard]] std::optional<Mark> read_a_record(const nlohmann::json& identity, Duration patience) const;

  DaemonSettings settings_;
};

}  // namespace kestrel::upgrades
