// What a publisher may write, in a form that is small enough to air with every version.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/record/bytes.h"

namespace kestrel {
inline namespace record {

struct WriteScope {
  std::vector<std::string> key_prefixes;  ///< Empty for every key.
  std::vector<FieldIndex> fields;         ///< Empty for every field.

  [[nodiscard]] bool has_key(std::string_view key) const;
  [[nodiscard]] bool has_keys_under(std::string_view prefix) const;
  [[nodiscard]] bool has_any_field(std::span<const FieldIndex> asked) const;

  bool operator==(const WriteScope&) const = default;
};

/// By publisher. One that is not here may write everything.
using WriteScopes = std::map<std::string, WriteScope>;

/// The most that a compact scope takes when written.
inline constexpr std::size_t kMaxWriteScopeBytes = 128;

/// Widens a scope until it is within that size, so it never loses a key or a field.
WriteScope compact_scope(WriteScope scope);

void write_scope(Writer& out, const WriteScope& scope);
/// Throws FormatError.
WriteScope read_scope(Reader& in);

}  // namespace record
}  // namespace kestrel
