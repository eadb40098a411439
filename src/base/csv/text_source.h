// The text of a file, however it is packed.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

namespace kestrel::csv {

inline constexpr std::uint64_t kMaxTableBytes = 16ULL << 30U;  ///< After unpacking.

/// Each call returns the next piece, good until the following call, or nothing at the end. Throws InputError.
using TextSource = std::function<std::string_view()>;

/// A plain or gzip file, or the one file in a zip. "-" is standard input. Throws InputError.
TextSource unpacked_file(const std::filesystem::path& file);
TextSource whole_text(std::string text);
/// Converts to UTF-8 from an encoding that iconv knows by this name.
TextSource decoded(TextSource source, const std::string& encoding);

}  // namespace kestrel::csv
