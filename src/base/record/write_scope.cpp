#include "base/record/write_scope.h"

#include <algorithm>

#include "base/record/limits.h"

namespace kestrel {
inline namespace record {
namespace {

constexpr std::size_t kMostFields = 32;

std::size_t written_size(const WriteScope& scope) {
  Bytes bytes;
  Writer out(bytes);
  write_scope(out, scope);
  return bytes.size();
}

/// Cuts each prefix to `length`, and drops those that a shorter one covers.
void shorten(std::vector<std::string>& prefixes, std::size_t length) {
  std::ranges::sort(prefixes);
  for (const std::string& prefix : std::exchange(prefixes, {})) {
    if (prefixes.empty() || !prefix.starts_with(prefixes.back()))
      prefixes.push_back(prefix.substr(0, length));
  }
}

}  // namespace

bool WriteScope::has_key(std::string_view key) const {
  return key_prefixes.empty() ||
         std::ranges::any_of(key_prefixes, [&](const std::string& own) { return key.starts_with(own); });
}

bool WriteScope::has_keys_under(std::string_view prefix) const {
  return has_key(prefix) ||
         std::ranges::any_of(key_prefixes, [&](const std::string& own) { return own.starts_with(prefix); });
}

bool WriteScope::has_any_field(std::span<const FieldIndex> asked) const {
  return fields.empty() || std::ranges::find_first_of(asked, fields) != asked.end();
}

WriteScope compact_scope(WriteScope scope) {
  if (scope.fields.size() > kMostFields) scope.fields.clear();
  for (std::size_t length = kMaxKeyBytes; written_size(scope) > kMaxWriteScopeBytes; --length)
    shorten(scope.key_prefixes, length);
  return scope;
}

void write_scope(Writer& out, const WriteScope& scope) {
  out.varint(scope.key_prefixes.size());
  for (const std::string& prefix : scope.key_prefixes) out.text(prefix);
  out.varint(scope.fields.size());
  for (const FieldIndex field : scope.fields) out.varint(field);
}

WriteScope read_scope(Reader& in) {
  WriteScope scope;
  for (auto left = in.bounded(kMaxWriteScopeBytes); left > 0; --left)
    scope.key_prefixes.emplace_back(in.text());
  scope.fields.resize(in.bounded(kMostFields));
  for (FieldIndex& field : scope.fields) field = in.bounded<FieldIndex>();
  return scope;
}

}  // namespace record
}  // namespace kestrel
