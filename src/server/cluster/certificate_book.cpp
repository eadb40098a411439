#include "server/cluster/certificate_book.h"

#include <spdlog/spdlog.h>

#include "base/os/checked_file.h"
#include "server/cluster/logged_servers.h"
#include "server/etcd_log/member_reads.h"

namespace kestrel::cluster {
namespace {

constexpr os::FileFormat kBookFormat{"certificates", 1};
constexpr std::string_view kBookName = "certificates";
constexpr Duration kNotingTimeout = std::chrono::seconds(1);

std::string key_of_note(const std::string& note) { return "certificate/" + note; }

std::string note_of(const std::string& serial, const config::ServerAddress& server) {
  return serial + "/" + server.name + "/" + server.host;
}

std::string revocation_of(const std::string& serial) { return serial + "/revoked"; }

}  // namespace

CertificateBook::CertificateBook(const ClusterSettings& settings) : settings_(settings) {
  try {
    if (!exists(settings_.folder / kBookName)) return;
    const Bytes bytes = os::read_checked_file(settings_.folder / kBookName, kBookFormat);
    for (Reader in(bytes); !in.done();) notes_.emplace(in.text());
    stored_ = notes_.size();
    review();
  } catch (const std::runtime_error& error) {
    spdlog::warn("log: ignoring the list of certificates: {}", error.what());
  }
}

void CertificateBook::exchange(etcd_log::EtcdClient& member, bool writable) {
  if (!settings_.keeps_certificate) return;
  const etcd_log::KeyValues logged =
      etcd_log::read_pairs(member, etcd_log::EtcdTransaction().read({"certificate/", "certificate0"}));
  // A server that has just been added must not pass for one that has left.
  if (read_logged_servers(member).revision != settings_.revision) return;
  for (const auto& [key, note] : logged) {
    if (key == key_of_note(note)) notes_.insert(note);
  }
  notes_.insert(
      note_of(serial_of(settings_.certificates.own.certificate), settings_.members[settings_.self]));
  review();
  // Only the log's list revokes for good, since one from the settings may be a mistake.
  for (const std::string& serial : revoked()) notes_.insert(revocation_of(serial));
  for (const std::string& note : notes_) {
    if (logged.contains(key_of_note(note))) continue;
    etcd_log::EtcdTransaction writing;
    writing.put(key_of_note(note), note);
    if (!member.transact(writing.request(), kNotingTimeout)) break;
  }
  if (!writable || std::exchange(stored_, notes_.size()) == notes_.size()) return;
  Bytes bytes;
  for (const std::string& note : notes_) Writer(bytes).text(note);
  try {
    os::write_checked_file(settings_.folder / kBookName, kBookFormat, bytes);
  } catch (const std::system_error& error) {
    spdlog::warn("log: {}", error.what());
  }
}

void CertificateBook::review() {
  if (settings_.revision == 0) return;
  Serials revoked;
  for (const std::string& note : notes_) {
    const std::string serial = note.substr(0, note.find('/'));
    const auto uses_it = [&](const config::ServerAddress& server) {
      return notes_.contains(note_of(serial, server));
    };
    if (notes_.contains(revocation_of(serial)) || std::ranges::none_of(settings_.members, uses_it))
      revoked.insert(serial);
  }
  const std::scoped_lock lock(mutex_);
  revoked_ = std::move(revoked);
}

Serials CertificateBook::revoked() const {
  const std::scoped_lock lock(mutex_);
  return revoked_;
}

}  // namespace kestrel::cluster
