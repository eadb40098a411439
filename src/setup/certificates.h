// A feed's own certificate authority, for TLS among its servers and from its publishers.
#pragma once

#include <string>

namespace kestrel {

/// PEM text.
struct CertifiedKey {
  std::string certificate;
  std::string key;
};

CertifiedKey make_authority(const std::string& name);
/// Good for both ends of a connection, at this IPv4 address or host name.
CertifiedKey certify_host(const CertifiedKey& authority, const std::string& host);

}  // namespace kestrel
