// Issues a server's certificates. Publishers trust the feed's authority for good, while the servers trust
// only one of their own, so that drawing it anew shuts out every former server and troubles no publisher.
#pragma once

#include "server/cluster/certificates.h"
#include "server/settings/server_config.h"

namespace kestrel::admin {

/// What a bundle's tls folder holds.
struct TlsFolder {
  cluster::PeerCertificates for_publishers;
  std::optional<cluster::PeerCertificates> among_servers;

  /// Of the certificate that other servers see.
  [[nodiscard]] std::string serial() const;
  void write(const std::filesystem::path& folder) const;
};

class Certifier {
 public:
  /// For a new feed.
  explicit Certifier(FeedId feed);
  /// From the files authority.* in that folder.
  explicit Certifier(const std::filesystem::path& folder);

  /// Takes the servers' authority from a bundle. Throws InputError if that is another feed's.
  void follow(const settings::TlsFiles& bundle);
  /// Draws a new authority for the servers.
  void renew();

  [[nodiscard]] TlsFolder certify(const std::string& host) const;
  [[nodiscard]] cluster::PeerCertificates certify_archive() const;

  /// Writes the files authority.*.
  void save(const std::filesystem::path& folder) const;
  /// Notes the servers' authority in the folder that this was read from, or warns if that is read-only.
  void save_renewal() const;

 private:
  std::filesystem::path folder_;
  cluster::CertifiedKey authority_;
  /// Its key is the authority's. It is missing until the first renewal of a feed of 0.6.0 or earlier.
  std::optional<std::string> servers_authority_;
};

std::string read_pem(const std::filesystem::path& file);
[[nodiscard]] bool has_authority_in(const std::filesystem::path& folder);
/// Of the certificate that other servers see.
std::string serial_in(const settings::TlsFiles& files);

}  // namespace kestrel::admin
