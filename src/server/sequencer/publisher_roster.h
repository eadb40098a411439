// The credentials that a feed has accepted, as committed state, so that an old settings file revives none.
#pragma once

#include <map>
#include <span>
#include <string>

#include "base/record/bytes.h"

namespace kestrel::sequencer {

/// Stands for a credential in the log and in backups, which hold no secret.
using Fingerprint = std::uint64_t;
Fingerprint fingerprint_of(FeedId feed, std::string_view credential);

struct KnownCredential {
  std::string publisher;  ///< Empty once the operator has said that none of its values remain.
  bool revoked = false;

  bool operator==(const KnownCredential&) const = default;
};

using PublisherRoster = std::map<Fingerprint, KnownCredential>;

/// The credentials in one server's settings. True marks a revoked one that the operator has just put back.
using ListedCredentials = std::map<Fingerprint, bool>;

[[nodiscard]] bool is_revoked(const PublisherRoster& roster, Fingerprint credential);

/// `own` names the broadcaster's credentials, and `heard` has a list for each server that is in touch.
/// A credential joins the roster when a majority of `servers` list it, and is revoked when a majority are
/// heard and none lists it. The two overlap, so a server that has yet to be told of a new credential cannot
/// revoke it.
void update_roster(PublisherRoster& roster, const std::map<Fingerprint, std::string>& own,
                   std::span<const ListedCredentials> heard, std::size_t servers);

void write_roster(Writer& out, const PublisherRoster& roster);
/// Throws FormatError.
PublisherRoster read_roster(Reader& in);

}  // namespace kestrel::sequencer
