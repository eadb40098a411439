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

/// Certificates' serial numbers, in hexadecimal. Among revoked ones, "<SERIAL" is from a rebuild under 0.6.0,
/// and stands for every certificate that was issued before it.
using Serials = std::set<std::string>;

bool is_revoked(const Serials& revoked, const std::string& serial);

CertifiedKey make_authority(const std::string& name);
/// An authority with the same key and a name of its own, which accepts no certificate that has been issued.
CertifiedKey draw_servers_authority(const CertifiedKey& authority);
/// For servers that still trust the authority itself: whether it may have certified a former server that
/// `revoked` does not name.
bool has_untracked_certificates(const std::string& authority, const Serials& revoked,
                                bool servers_have_changed);
/// Good for both ends of a connection, at this IPv4 address or host name.
CertifiedKey certify_host(const CertifiedKey& authority, const std::string& host);
/// Whoever knows the secret is the same authority, so its holders accept each other and nobody else.
PeerCertificates certify_by_secret(ByteView secret, const std::string& host);
/// Whether the certificate names one of these addresses or host names. Its signature is not checked.
bool is_for_any_of(const std::string& certificate, std::span<const std::string> hosts);

/// Empty unless the text is a certificate.
std::string serial_of(const std::string& certificate);
/// A revocation list for etcd, which does not ask who has signed it. It can name only single serials.
std::string make_revocation_list(const Serials& revoked);

}  // namespace kestrel::cluster
