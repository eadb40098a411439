// Which server was given each certificate, and which certificates are revoked. Notes are only ever added.
#pragma once

#include "base/config/server_list.h"
#include "server/cluster/certificates.h"

namespace kestrel::cluster {

class CertificateNotes {
 public:
  /// A file that is missing or damaged has none.
  static CertificateNotes read(const std::filesystem::path& file);
  /// Adds these to the file's, unless it has them all.
  void add_to(const std::filesystem::path& file) const;

  void note_holder(const std::string& serial, const config::ServerAddress& server);
  CertificateNotes& revoke(const Serials& serials);

  /// Each is SERIAL/NAME/HOST or SERIAL/revoked.
  [[nodiscard]] const std::set<std::string>& texts() const { return texts_; }
  void insert(std::string text) { texts_.insert(std::move(text)); }

  [[nodiscard]] Serials revoked() const;
  /// Those that none of these servers was given.
  [[nodiscard]] Serials unused_by(const std::vector<config::ServerAddress>& servers) const;
  /// Those that a server of that name was given, and no other.
  [[nodiscard]] Serials only_of(const std::string& name) const;

 private:
  std::set<std::string> texts_;
};

}  // namespace kestrel::cluster
