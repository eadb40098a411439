// Makes a running feed's successor under another schema, with all that the feed has.
#pragma once

#include "tools/admin/create_feed.h"

namespace kestrel::admin {

struct Rebuilt {
  Version version = 0;  ///< Of the feed, whose records it has.
  std::size_t records = 0;
  std::string lines;  ///< For the operator.
};

/// What `kestrel schema` prints. It has a fingerprint, since a restore gives versions out again.
std::string printed_schema(const Schema& live);

/// That schema.json, with all of the live schema that such a file does not give. Throws InputError for a
/// change that a rebuild cannot make, or a file that was printed before the feed's last change.
Schema successor_schema(const Schema& live, std::string_view json, bool has_seats);

/// What a successor begins with, before its signing key and its seats' secrets are drawn: all of the feed's
/// state but what tells one history or one set of servers from another. Throws InputError for a value that
/// would not survive the schema.
checkpoint::Checkpoint successor_of(checkpoint::Checkpoint live, const Schema& schema);

/// Freezes the feed, and fills an unused folder, as create_feed does. The schema may change scales, types,
/// groups and rules, and append fields. Throws InputError for any other change, and then leaves the feed as
/// it was.
Rebuilt rebuild_feed(const std::filesystem::path& folder, const std::filesystem::path& server_file,
                     const std::filesystem::path& root_file, std::string_view schema_json);

struct Abandoned {
  bool was_frozen = false;
  std::vector<std::filesystem::path> disabled;  ///< The folders whose bundles no longer start.
};
/// Lets the feed go on as it is, once the bundles that are still where a rebuild wrote them cannot start.
Abandoned abandon_rebuild(const std::filesystem::path& server_file, const std::filesystem::path& root_file);

}  // namespace kestrel::admin
