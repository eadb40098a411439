// A feed's own certificate authority, for TLS among its servers and from its publishers.
#pragma once

#include <set>
#include <string>

#include "base/record/basics.h"
#include "base/record/bytes.h"

namespace kestrel::cluster {

/// PEM text.
struct CertifiedKey {
  std::string certificate;
  std::string key;
};

/// What a server needs for mutual TLS with the others.
struct PeerCertificates {
  std::string authority;  ///< PEM text.
  CertifiedKey own;
};

/// Certificates' serial numbers, in hexadecimal. A set of revoked ones may also hold what all_before() gives.
using Serials = std::set<std::string>;

/// A serial begins with the time of its issue, unless one of the `known` ones is later.
std::string next_serial(const Serials& known, FeedTime now);
/// Stands for every earlier serial, and for all that 0.5.0 and before drew at random.
std::string all_before(const std::string& serial);
bool is_revoked(const Serials& revoked, const std::string& serial);

CertifiedKey make_authority(const std::string& name);
/// Good for both ends of a connection, at this IPv4 address or host name. Its serial follows the `known`
/// ones.
CertifiedKey certify_host(const CertifiedKey& authority, const std::string& host, const Serials& known = {});
/// Whoever knows the secret is the same authority, so its holders accept each other and nobody else.
PeerCertificates certify_by_secret(ByteView secret, const std::string& host);
/// Whether the certificate names one of these addresses or host names. Its signature is not checked.
bool is_for_any_of(const std::string& certificate, std::span<const std::string> hosts);

/// Empty unless the text is a certificate.
std::string serial_of(const std::string& certificate);
/// A revocation list for etcd, which does not ask who has signed it. It can name only single serials.
std::string make_revocation_list(const Serials& revoked);

}  // namespace kestrel::cluster
