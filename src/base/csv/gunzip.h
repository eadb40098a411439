// Unpacks gzip with zlib's inflate. libarchive does not verify gzip's checksum, and zlib's gzread takes a
// damaged member for the end of the file.
#pragma once

#include "base/csv/text_source.h"

namespace kestrel::csv {

/// Other files pass unchanged. "-" is standard input. Every byte of a gzip file must belong to a sound
/// member.
TextSource gunzipped_file(const std::filesystem::path& file);

}  // namespace kestrel::csv
