// The credentials that a feed has accepted, as committed state, so that an old settings file revives none.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/record/bytes.h"

namespace kestrel::sequencer {

/// Stands for a credential in the log and in backups, which hold no secret.
using Fingerprint = std::uint64_t;
Fingerprint fingerprint_of(FeedId feed, std::string_view credential);

/// What a publisher may change. Both lists are sorted, and an empty one allows everything.
struct Rights {
  std::vector<std::string> key_prefixes;
  std::vector<std::string> fields;

  bool operator==(const Rights&) const = default;
};
Rights rights_of(std::vector<std::string> key_prefixes, std::vector<std::string> fields);
std::uint64_t digest_of(const Rights& rights);
/// What both allow, which may be nothing.
Rights common_rights(const Rights& one, const Rights& other);

struct KnownCredential {
  std::string publisher;  ///< Empty once the operator has said that none of its values remain.
  bool revoked = false;
  std::optional<Rights> rights;  ///< The last on which a majority of the servers agreed, if they ever have.
  std::uint64_t returns = 0;     ///< How often it has been put back, which tells its revocations apart.

  bool operator==(const KnownCredential&) const = default;
};

using PublisherRoster = std::map<Fingerprint, KnownCredential>;

/// A credential as one server's settings have it.
struct Listing {
  std::string publisher;
  Rights rights;
  /// The operator has added it again, while it was revoked after this many returns.
  std::optional<std::uint64_t> put_back;

  bool operator==(const Listing&) const = default;
};

/// All of one server's. They may take megabytes, so a copy shares them.
class ListedCredentials {
 public:
  using Listings = std::map<Fingerprint, Listing>;

  ListedCredentials() : ListedCredentials(Listings()) {}
  explicit ListedCredentials(Listings listings);

  /// Only if it is `whole`.
  [[nodiscard]] const Listings& listings() const { return *listings_; }
  [[nodiscard]] bool whole() const { return listings_ != nullptr; }
  /// Leaves only a digest, for a server that has been given them before.
  void abridge() { listings_.reset(); }
  bool operator==(const ListedCredentials& other) const { return digest_ == other.digest_; }

  void write(Writer& out) const;
  /// Throws FormatError.
  static ListedCredentials read(Reader& in);

 private:
  std::shared_ptr<const Listings> listings_;
  std::uint64_t digest_ = 0;
};

[[nodiscard]] bool is_revoked(const PublisherRoster& roster, Fingerprint credential);

/// `heard` has a list for each server that is in touch.
/// A credential joins the roster when a majority of `servers` list it, is revoked when a majority omit it,
/// and returns when a majority list it and one has put it back since. Its rights change when a majority list
/// the same. So no one server's old settings decide anything.
void update_roster(PublisherRoster& roster, std::span<const ListedCredentials> heard, std::size_t servers);
/// Adds, as revoked, every credential in `listed` that the roster lacks, unless most of `trusted` list it
/// too.
void revoke_strangers(PublisherRoster& roster, const ListedCredentials& listed,
                      std::span<const ListedCredentials> trusted);
/// Whether that is how it came into the roster, and it has not been accepted since.
[[nodiscard]] bool is_stranger(const KnownCredential& known);

void write_roster(Writer& out, const PublisherRoster& roster);
/// Throws FormatError. `with_rights` is false for what releases up to 0.3.0 wrote.
PublisherRoster read_roster(Reader& in, bool with_rights = true);

}  // namespace kestrel::sequencer
