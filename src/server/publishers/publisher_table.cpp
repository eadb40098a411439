#include "server/publishers/publisher_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/record/commit.h"
#include "base/record/text.h"

namespace kestrel::publishers {
namespace {

void require_new_name(const PublisherTable& table, const std::string& name) {
  const std::optional<PublisherId> id = table.find(name);
  if (!id) return;
  if (!table.rows.at(*id).removed())
    throw InputError("the feed already has a publisher named " + in_quotes(name));
  throw InputError(
      fmt::format("publisher {} has been removed. Bring it back with `kestrel publisher rotate`, or free its "
                  "name with `kestrel publisher forget`",
                  in_quotes(name)));
}

void require_new_credential(const PublisherTable& table, const CredentialHash& credential) {
  if (table.revoked.contains(fingerprint_of(credential)))
    throw InputError("that credential has been revoked, so the feed never accepts it again");
  for (const auto& [id, publisher] : table.rows) {
    if (std::ranges::count(publisher.credentials, credential) > 0)
      throw InputError(fmt::format("publisher {} already has that credential", in_quotes(publisher.name)));
  }
}

}  // namespace

std::optional<PublisherId> PublisherTable::find(std::string_view name) const {
  const auto row = std::ranges::find_if(rows, [&](const auto& each) { return each.second.name == name; });
  return row == rows.end() ? std::nullopt : std::optional(row->first);
}

Publisher& PublisherTable::named(std::string_view name) {
  const std::optional<PublisherId> id = find(name);
  if (!id) throw InputError("the feed has no publisher named " + in_quotes(name));
  return rows.at(*id);
}

void PublisherTable::add(PublisherId id, Publisher publisher, const CredentialHash& credential) {
  require_new_name(*this, publisher.name);
  require_new_credential(*this, credential);
  publisher.credentials = {credential};
  rows.emplace(id, std::move(publisher));
}

void PublisherTable::rename(std::string_view name, const std::string& new_name) {
  Publisher& publisher = named(name);
  if (new_name != name) require_new_name(*this, new_name);
  publisher.name = new_name;
}

void PublisherTable::name_heirs(std::string_view name, const std::vector<std::string>& heirs) {
  std::set<PublisherId> ids;
  for (const std::string& heir : heirs) {
    if (named(heir).removed())
      throw InputError(fmt::format("publisher {} has been removed", in_quotes(heir)));
    if (heir == name) throw InputError("a publisher cannot be its own heir");
    ids.insert(find(heir).value());
  }
  named(name).heirs.assign(ids.begin(), ids.end());
}

void PublisherTable::give_credential(std::string_view name, const CredentialHash& credential) {
  Publisher& publisher = named(name);
  require_new_credential(*this, credential);
  publisher.credentials.push_back(credential);
}

void PublisherTable::revoke_credentials(std::string_view name, std::size_t kept) {
  std::vector<CredentialHash>& credentials = named(name).credentials;
  for (; credentials.size() > kept; credentials.erase(credentials.begin()))
    revoked.insert(fingerprint_of(credentials.front()));
}

void PublisherTable::forget(std::string_view name) {
  if (!named(name).removed()) {
    throw InputError(fmt::format(
        "publisher {} may still write: remove it first with `kestrel publisher remove`", in_quotes(name)));
  }
  rows.erase(find(name).value());
}

void write_table(Writer& out, const PublisherTable& table) {
  out.varint(table.revision);
  out.varint(table.rows.size());
  for (const auto& [id, publisher] : table.rows) {
    out.fixed(id);
    write_publisher(out, publisher);
  }
  out.varint(table.revoked.size());
  for (const Fingerprint credential : table.revoked) out.fixed(credential);
  out.varint(table.earlier.size());
  for (const auto& [credential, known] : table.earlier) {
    out.fixed(credential);
    out.text(known.publisher);
    write_rights(out, known.rights);
  }
}

PublisherTable read_table(Reader& in) {
  PublisherTable table{.revision = in.varint()};
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    const auto id = in.fixed<PublisherId>();
    table.rows[id] = read_publisher(in);
  }
  for (auto left = in.bounded(in.remaining()); left > 0; --left)
    table.revoked.insert(in.fixed<Fingerprint>());
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    const auto credential = in.fixed<Fingerprint>();
    table.earlier[credential] = {std::string(in.text()), read_rights(in)};
  }
  return table;
}

PublisherTable read_earlier_roster(Reader& in, bool with_rights) {
  PublisherTable table;
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    const auto credential = in.fixed<Fingerprint>();
    EarlierCredential known{.publisher = std::string(in.text())};
    if (in.varint() % 2 == 1) table.revoked.insert(credential);
    if (with_rights && in.bounded(1) == 1) known.rights = {read_names(in), read_names(in)};
    // A forgotten publisher's credential has no name.
    if (!known.publisher.empty()) table.earlier[credential] = std::move(known);
  }
  return table;
}

}  // namespace kestrel::publishers
