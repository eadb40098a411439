// A feed's publishers. They are committed state, so no server's own files decide anything about them.
#pragma once

#include <map>
#include <set>

#include "base/record/publisher_id.h"
#include "server/publishers/publisher.h"

namespace kestrel::publishers {

/// What releases up to 0.4.0 committed of a credential. The rest was in the servers' settings.
struct EarlierCredential {
  std::string publisher;
  Rights rights;

  bool operator==(const EarlierCredential&) const = default;
};

/// The functions that change it throw InputError with a message for the operator, and then change nothing.
struct PublisherTable {
  /// Rises with each change. It is 0 until the first publishers are entered.
  std::uint64_t revision = 0;
  std::map<PublisherId, Publisher> rows;
  std::set<Fingerprint> revoked;                     ///< None of these is ever accepted again.
  std::map<Fingerprint, EarlierCredential> earlier;  ///< Until an upgrade has made rows of them.

  /// Whether it has never had a publisher. Losing its last one must not open a feed to everybody.
  [[nodiscard]] bool is_open() const { return revision == 0 && revoked.empty() && earlier.empty(); }
  [[nodiscard]] std::optional<PublisherId> find(std::string_view name) const;
  [[nodiscard]] Publisher& named(std::string_view name);

  /// `id` must be new.
  void add(PublisherId id, Publisher publisher, const CredentialHash& credential);
  void rename(std::string_view name, const std::string& new_name);
  /// In place of those that it has.
  void name_heirs(std::string_view name, const std::vector<std::string>& heirs);
  /// Beside those that it has. This brings a removed publisher back.
  void give_credential(std::string_view name, const CredentialHash& credential);
  /// All but the `kept` newest.
  void revoke_credentials(std::string_view name, std::size_t kept = 0);
  /// Only for one that has been removed.
  void forget(std::string_view name);

  bool operator==(const PublisherTable&) const = default;
};

void write_table(Writer& out, const PublisherTable& table);
/// These throw FormatError.
PublisherTable read_table(Reader& in);
/// What releases up to 0.4.0 wrote. Those before 0.4.0 wrote no rights.
PublisherTable read_earlier_roster(Reader& in, bool with_rights);

}  // namespace kestrel::publishers
