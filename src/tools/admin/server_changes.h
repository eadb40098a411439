// Changes the servers of a running feed, one at a time.
#pragma once

#include "server/cluster/certificate_notes.h"
#include "server/cluster/cluster_settings.h"
#include "server/settings/server_config.h"

namespace kestrel::admin {

class NobodyAnswers : public InputError {
 public:
  using InputError::InputError;
};

class ServerChange {
 public:
  /// Follows the servers that these settings name to the latest list. Throws InputError if it cannot.
  explicit ServerChange(settings::ServerConfig config);

  [[nodiscard]] const config::ServerList& list() const { return list_; }

  /// Commits those servers, who differ from the list's in one. If that one gives up an address, it first
  /// hands over its work. Throws InputError if nothing has been changed, and std::runtime_error if that is
  /// unknown. `serial` is that of the certificate in any new bundle.
  void commit(std::vector<settings::ServerAddress> servers, const std::string& serial = "");
  /// Returns once the log and every voter's disk have noted the certificate. Throws std::runtime_error.
  void note(const cluster::Grant& grant) const;
  /// Returns once only the list's servers vote, and all of those have heard of it.
  void await_effect() const;
  /// Throws InputError if commit() would refuse so many or so few.
  void check_size(const std::vector<settings::ServerAddress>& servers) const;
  [[nodiscard]] bool answers(const std::string& name) const;

 private:
  [[nodiscard]] cluster::ClusterSettings cluster_of(const config::ServerList& list) const;
  /// Empty if enough servers are steady, and could go on without the one that changes. Throws InputError if
  /// too few even answer.
  [[nodiscard]] std::string obstacle_to(const config::ServerList& next) const;
  void relieve(std::size_t server) const;

  settings::ServerConfig config_;
  config::ServerList list_;
};

}  // namespace kestrel::admin
