// A certificate with which an archive may copy the log and checkpoints, and do nothing else.
#pragma once

#include "server/cluster/certificates.h"

namespace kestrel::cluster {

/// No host can have this name.
inline constexpr std::string_view kArchiveName = "Kestrel Feed archive";
/// Every archive's has this serial. etcd can refuse a certificate only by its serial, and always refuses
/// this.
inline constexpr std::string_view kArchiveSerial = "41524348495645";
inline constexpr std::string_view kOnlyAnArchive = "an archive's certificate may only copy the log";

/// It names no host, and is good only for calling.
PeerCertificates certify_archive(const CertifiedKey& authority);
/// As certify_by_secret.
PeerCertificates certify_archive_by_secret(ByteView secret);

}  // namespace kestrel::cluster
