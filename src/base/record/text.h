// Checks on text from outside, and how to show it in a message.
#pragma once

#include <string>
#include <string_view>

namespace kestrel {
inline namespace record {

[[nodiscard]] bool is_utf8(std::string_view text);

/// The text in single quotes, shortened, with control characters and stray bytes escaped: safe on one line.
[[nodiscard]] std::string in_quotes(std::string_view text);

[[nodiscard]] std::string to_hex(std::string_view bytes);
/// Throws InputError.
[[nodiscard]] std::string from_hex(std::string_view digits);

}  // namespace record
}  // namespace kestrel
