#include "server/sequencer/publisher_roster.h"

#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <functional>
#include <set>
#include <utility>

#include "base/record/commit.h"
#include "base/record/limits.h"

namespace kestrel::sequencer {
namespace {

std::uint64_t short_digest(ByteView bytes) {
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(bytes.data(), bytes.size(), digest.data());
  return Reader(digest).fixed<std::uint64_t>();
}

void write_rights(Writer& out, const Rights& rights) {
  write_names(out, rights.key_prefixes);
  write_names(out, rights.fields);
}

Rights read_rights(Reader& in) { return {read_names(in), read_names(in)}; }

/// What both lists allow, if anything. An empty list allows everything.
template <typename Includes>
std::optional<std::vector<std::string>> common_names(const std::vector<std::string>& one,
                                                     const std::vector<std::string>& other,
                                                     Includes includes) {
  if (one.empty() || other.empty()) return one.empty() ? other : one;
  std::set<std::string> common;
  for (const std::string& first : one) {
    for (const std::string& second : other) {
      if (includes(first, second)) common.insert(second);
      if (includes(second, first)) common.insert(first);
    }
  }
  if (common.empty()) return std::nullopt;
  return std::vector(common.begin(), common.end());
}

void write_listings(Writer& out, const ListedCredentials::Listings& listings) {
  out.varint(listings.size());
  for (const auto& [credential, listing] : listings) {
    out.fixed(credential);
    out.text(listing.publisher);
    write_rights(out, listing.rights);
    out.varint(listing.put_back ? *listing.put_back + 1 : 0);
  }
}

ListedCredentials::Listings read_listings(Reader& in) {
  ListedCredentials::Listings listings;
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    Listing& listing = listings[in.fixed<Fingerprint>()];
    listing = {std::string(in.text()), read_rights(in)};
    if (const std::uint64_t put_back = in.varint(); put_back > 0) listing.put_back = put_back - 1;
  }
  return listings;
}

/// Takes up the name and the rights that a majority give it. Its first name is that of any listing.
void follow_majority(KnownCredential& known, const std::vector<const Listing*>& listings,
                     std::size_t majority) {
  if (known.publisher.empty()) known.publisher = listings.back()->publisher;
  for (const Listing* listing : listings) {
    const auto agreed = [&](auto member) {
      return std::cmp_greater_equal(std::ranges::count(listings, listing->*member, member), majority);
    };
    if (known.publisher != listing->publisher && agreed(&Listing::publisher))
      known.publisher = listing->publisher;
    if (known.rights != listing->rights && agreed(&Listing::rights)) known.rights = listing->rights;
  }
}

}  // namespace

Fingerprint fingerprint_of(FeedId feed, std::string_view credential) {
  Bytes salted;
  Writer out(salted);
  out.fixed(feed);
  out.text(credential);
  return short_digest(salted);
}

Rights rights_of(std::vector<std::string> key_prefixes, std::vector<std::string> fields) {
  std::ranges::sort(key_prefixes);
  std::ranges::sort(fields);
  return {std::move(key_prefixes), std::move(fields)};
}

std::uint64_t digest_of(const Rights& rights) {
  Bytes bytes;
  Writer out(bytes);
  write_rights(out, rights);
  return short_digest(bytes);
}

Rights common_rights(const Rights& one, const Rights& other) {
  const auto keys =
      common_names(one.key_prefixes, other.key_prefixes,
                   [](const std::string& wide, const std::string& it) { return it.starts_with(wide); });
  const auto fields = common_names(one.fields, other.fields, std::equal_to());
  if (keys && fields) return {*keys, *fields};
  return {.key_prefixes = {std::string(kMaxKeyBytes + 1, '-')}};  // No key is that long.
}

bool is_revoked(const PublisherRoster& roster, Fingerprint credential) {
  const auto known = roster.find(credential);
  return known != roster.end() && known->second.revoked;
}

void update_roster(PublisherRoster& roster, std::span<const ListedCredentials> heard, std::size_t servers) {
  const std::size_t majority = servers / 2 + 1;
  if (heard.size() < majority) return;
  std::map<Fingerprint, std::vector<const Listing*>> listings;
  for (const ListedCredentials& listed : heard) {
    for (const auto& [credential, listing] : listed.listings()) listings[credential].push_back(&listing);
  }
  for (auto& [credential, known] : roster) {
    const std::vector<const Listing*>& all = listings[credential];
    const bool put_back = std::ranges::count(all, std::optional(known.returns), &Listing::put_back) > 0;
    if (known.revoked && put_back && all.size() >= majority) {
      known.revoked = false;
      ++known.returns;
    }
    known.revoked = known.revoked || heard.size() - all.size() >= majority;
  }
  for (const auto& [credential, all] : listings) {
    if (all.size() >= majority && !is_revoked(roster, credential))
      follow_majority(roster[credential], all, majority);
  }
}

void revoke_strangers(PublisherRoster& roster, const ListedCredentials& listed,
                      std::span<const ListedCredentials> trusted) {
  for (const auto& [credential, listing] : listed.listings()) {
    std::size_t vouching = 0;
    for (const ListedCredentials& other : trusted) vouching += other.listings().count(credential);
    if (vouching <= trusted.size() / 2) roster.try_emplace(credential, KnownCredential{.revoked = true});
  }
}

bool is_stranger(const KnownCredential& known) { return known == KnownCredential{.revoked = true}; }

void write_roster(Writer& out, const PublisherRoster& roster) {
  out.varint(roster.size());
  for (const auto& [credential, known] : roster) {
    out.fixed(credential);
    out.text(known.publisher);
    out.varint(2 * known.returns + (known.revoked ? 1 : 0));
    out.varint(known.rights ? 1 : 0);
    if (known.rights) write_rights(out, *known.rights);
  }
}

PublisherRoster read_roster(Reader& in, bool with_rights) {
  PublisherRoster roster;
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    KnownCredential& known = roster[in.fixed<Fingerprint>()];
    known.publisher = in.text();
    const std::uint64_t turns = in.varint();
    known.revoked = turns % 2 == 1;
    known.returns = turns / 2;
    if (with_rights && in.bounded(1) == 1) known.rights = read_rights(in);
  }
  return roster;
}

ListedCredentials::ListedCredentials(Listings listings)
    : listings_(std::make_shared<Listings>(std::move(listings))) {
  if (listings_->empty()) return;
  Bytes bytes;
  Writer out(bytes);
  write_listings(out, *listings_);
  digest_ = short_digest(bytes);
}

void ListedCredentials::write(Writer& out) const {
  out.varint(whole() ? 1 : 0);
  whole() ? write_listings(out, *listings_) : out.fixed(digest_);
}

ListedCredentials ListedCredentials::read(Reader& in) {
  if (in.bounded(1) == 1) return ListedCredentials(read_listings(in));
  ListedCredentials abridged;
  abridged.abridge();
  abridged.digest_ = in.fixed<std::uint64_t>();
  return abridged;
}

}  // namespace kestrel::sequencer
