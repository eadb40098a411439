#include "server/sequencer/publisher_roster.h"

#include <openssl/sha.h>

#include <algorithm>
#include <array>

namespace kestrel::sequencer {

Fingerprint fingerprint_of(FeedId feed, std::string_view credential) {
  Bytes salted;
  Writer out(salted);
  out.fixed(feed);
  out.text(credential);
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(salted.data(), salted.size(), digest.data());
  return Reader(digest).fixed<Fingerprint>();
}

bool is_revoked(const PublisherRoster& roster, Fingerprint credential) {
  const auto known = roster.find(credential);
  return known != roster.end() && known->second.revoked;
}

void update_roster(PublisherRoster& roster, const std::map<Fingerprint, std::string>& own,
                   std::span<const ListedCredentials> heard, std::size_t servers) {
  const std::size_t majority = servers / 2 + 1;
  if (heard.size() < majority) return;
  const auto listings = [&](Fingerprint credential) -> std::size_t {
    return std::ranges::count_if(heard, [&](const auto& listed) { return listed.contains(credential); });
  };
  for (const ListedCredentials& listed : heard) {
    for (const auto& [credential, put_back] : listed) {
      if (put_back && is_revoked(roster, credential)) roster[credential].revoked = false;
    }
  }
  for (auto& [credential, known] : roster) known.revoked = known.revoked || listings(credential) == 0;
  for (const auto& [credential, name] : own) {
    if (listings(credential) >= majority && !is_revoked(roster, credential))
      roster[credential].publisher = name;
  }
}

void write_roster(Writer& out, const PublisherRoster& roster) {
  out.varint(roster.size());
  for (const auto& [credential, known] : roster) {
    out.fixed(credential);
    out.text(known.publisher);
    out.varint(known.revoked ? 1 : 0);
  }
}

PublisherRoster read_roster(Reader& in) {
  PublisherRoster roster;
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    KnownCredential& known = roster[in.fixed<Fingerprint>()];
    known.publisher = in.text();
    known.revoked = in.bounded(1) == 1;
  }
  return roster;
}

}  // namespace kestrel::sequencer
