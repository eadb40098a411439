#include "server/cluster/certificate_book.h"

#include <spdlog/spdlog.h>

#include "server/cluster/logged_servers.h"
#include "server/etcd_log/member_reads.h"

namespace kestrel::cluster {
namespace {

constexpr Duration kNotingTimeout = std::chrono::seconds(1);

std::string key_of_note(const std::string& note) { return "certificate/" + note; }

CertificateNotes read_logged_notes(etcd_log::EtcdClient& member) {
  CertificateNotes notes;
  for (const auto& [key, note] :
       etcd_log::read_pairs(member, etcd_log::EtcdTransaction().read({"certificate/", "certificate0"}))) {
    if (key == key_of_note(note)) notes.insert(note);
  }
  return notes;
}

}  // namespace

void put_certificate(etcd_log::EtcdClient& member, etcd_log::EtcdTransaction& change, const Grant& grant) {
  const CertificateNotes notes = read_logged_notes(member).notes_for(grant);
  for (const std::string& note : notes.texts()) change.put(key_of_note(note), note);
}

bool commit_certificate(etcd_log::EtcdClient& member, const Grant& grant, Duration timeout) {
  etcd_log::EtcdTransaction change;
  put_certificate(member, change, grant);
  return member.transact(change.request(), timeout) && read_logged_notes(member).shows(grant);
}

CertificateBook::CertificateBook(const ClusterSettings& settings)
    : settings_(settings), notes_(CertificateNotes::read(settings.certificates_file)) {
  review();
}

void CertificateBook::exchange(etcd_log::EtcdClient& member, bool writable) {
  if (!settings_.keeps_certificate) return;
  const CertificateNotes logged = read_logged_notes(member);
  // A server that has just been added must not pass for one that has left.
  if (read_logged_servers(member).revision != settings_.revision) return;
  for (const std::string& note : logged.texts()) notes_.insert(note);
  notes_.note_holder(serial_of(settings_.certificates.own.certificate), settings_.members[settings_.self]);
  heard_.clear();
  review();
  // Only the log's list revokes for good, since one from the settings may be a mistake.
  for (const std::string& note : notes_.revoke(revoked()).texts()) {
    if (logged.texts().contains(note)) continue;
    etcd_log::EtcdTransaction writing;
    writing.put(key_of_note(note), note);
    if (!member.transact(writing.request(), kNotingTimeout)) break;
  }
  if (!writable || std::exchange(stored_, notes_.texts().size()) == notes_.texts().size()) return;
  try {
    notes_.add_to(settings_.certificates_file);
  } catch (const std::system_error& error) {
    spdlog::warn("log: {}", error.what());
  }
}

void CertificateBook::hear_of(const Serials& revoked) {
  heard_.insert(revoked.begin(), revoked.end());
  review();
}

void CertificateBook::review() {
  Serials revoked = notes_.revoked();
  if (settings_.keeps_certificate && settings_.members.size() > 1 &&
      is_revoked(revoked, serial_of(settings_.certificates.own.certificate)) &&
      !shuts_self_out_.exchange(true))
    spdlog::warn("log: {}", kOwnCertificateRevoked);
  revoked.insert(heard_.begin(), heard_.end());
  if (settings_.revision > 0) revoked.merge(notes_.unused_by(settings_.members));
  const std::scoped_lock lock(mutex_);
  revoked_ = std::move(revoked);
}

Serials CertificateBook::revoked() const {
  const std::scoped_lock lock(mutex_);
  return revoked_;
}

}  // namespace kestrel::cluster
