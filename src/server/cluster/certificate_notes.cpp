#include "server/cluster/certificate_notes.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/os/checked_file.h"

namespace kestrel::cluster {
namespace {

constexpr os::FileFormat kBookFormat{"certificates", 1};

std::string note_of(const std::string& serial, const config::ServerAddress& server) {
  return serial + "/" + server.name + "/" + server.host;
}

std::string revocation_of(const std::string& serial) { return serial + "/revoked"; }

std::string serial_in(const std::string& note) { return note.substr(0, note.find('/')); }

}  // namespace

CertificateNotes CertificateNotes::read(const std::filesystem::path& file) try {
  CertificateNotes notes;
  if (!exists(file)) return notes;
  const Bytes bytes = os::read_checked_file(file, kBookFormat);
  for (Reader in(bytes); !in.done();) notes.texts_.emplace(in.text());
  return notes;
} catch (const std::runtime_error& error) {
  spdlog::warn("ignoring {}: {}", file.string(), error.what());
  return {};
}

void CertificateNotes::add_to(const std::filesystem::path& file) const {
  std::set<std::string> all = read(file).texts_;
  if (std::ranges::includes(all, texts_)) return;
  all.insert(texts_.begin(), texts_.end());
  Bytes bytes;
  for (const std::string& note : all) Writer(bytes).text(note);
  os::write_checked_file(file, kBookFormat, bytes);
}

void CertificateNotes::note_holder(const std::string& serial, const config::ServerAddress& server) {
  texts_.insert(note_of(serial, server));
}

CertificateNotes& CertificateNotes::revoke(const Serials& serials) {
  for (const std::string& serial : serials) texts_.insert(revocation_of(serial));
  return *this;
}

CertificateNotes CertificateNotes::notes_for(const Grant& grant) const {
  Serials replaced = grant.replaces ? only_of(grant.holder.name) : Serials();
  replaced.erase(grant.serial);
  CertificateNotes notes;
  notes.revoke(replaced).note_holder(grant.serial, grant.holder);
  return notes;
}

bool CertificateNotes::shows(const Grant& grant) const {
  return std::ranges::includes(texts_, notes_for(grant).texts_);
}

Serials CertificateNotes::revoked() const {
  Serials serials = unused_by({});
  std::erase_if(serials, [&](const std::string& serial) { return !texts_.contains(revocation_of(serial)); });
  return serials;
}

Serials CertificateNotes::unused_by(const std::vector<config::ServerAddress>& servers) const {
  Serials serials;
  for (const std::string& note : texts_) {
    const std::string serial = serial_in(note);
    const auto uses_it = [&](const config::ServerAddress& server) {
      return texts_.contains(note_of(serial, server));
    };
    if (std::ranges::none_of(servers, uses_it)) serials.insert(serial);
  }
  return serials;
}

Serials CertificateNotes::only_of(const std::string& name) const {
  Serials serials = unused_by({});
  for (const std::string& note : texts_) {
    const std::string serial = serial_in(note);
    if (!note.starts_with(note_of(serial, {name, ""}))) serials.erase(serial);
  }
  return serials;
}

}  // namespace kestrel::cluster
