// Which server was given each certificate, and which certificates are revoked. Notes are only ever added.
#pragma once

#include "base/config/server_list.h"
#include "server/cluster/certificates.h"

namespace kestrel::cluster {

/// A certificate that a server is given.
struct Grant {
  config::ServerAddress holder;
  std::string serial;
  bool replaces = true;  ///< The holder's other certificates are revoked.
};

class CertificateNotes {
 public:
  /// A file that is missing or damaged has none.
  static CertificateNotes read(const std::filesystem::path& file);
  /// Adds these to the file's, unless it has them all.
  void add_to(const std::filesystem::path& file) const;

  void note_holder(const std::string& serial, const config::ServerAddress& server);
  CertificateNotes& revoke(const Serials& serials);
  /// The notes that record the grant, given these.
  [[nodiscard]] CertificateNotes notes_for(const Grant& grant) const;
  [[nodiscard]] bool shows(const Grant& grant) const;

  /// Each is SERIAL/NAME/HOST or SERIAL/revoked.
  [[nodiscard]] const std::set<std::string>& texts() const { return texts_; }
  void insert(std::string text) { texts_.insert(std::move(text)); }

  [[nodiscard]] Serials revoked() const;
  /// Those that none of these servers was given.
  [[nodiscard]] Serials unused_by(const std::vector<config::ServerAddress>& servers) const;

 private:
  /// Those that a server of that name was given, and no other.
  [[nodiscard]] Serials only_of(const std::string& name) const;

  std::set<std::string> texts_;
};

}  // namespace kestrel::cluster
