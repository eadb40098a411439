// Makes a running feed's successor under another schema, with all that the feed has.
#pragma once

#include "tools/admin/create_feed.h"

namespace kestrel::admin {

struct Rebuilt {
  Version version = 0;  ///< Of the feed, whose records it has.
  std::size_t records = 0;
  std::string lines;  ///< For the operator.
};

/// Fills an unused folder, as create_feed does. The schema may change scales, types, groups and rules, and
/// append fields. Throws InputError for any other change, or a value that would not survive it.
Rebuilt rebuild_feed(const std::filesystem::path& folder, const std::filesystem::path& server_file,
                     const std::filesystem::path& root_file, std::string_view schema_json);

}  // namespace kestrel::admin
