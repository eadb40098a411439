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

/// Cuts each of the sorted prefixes to `length`, and drops those that a shorter one covers. It stops once
/// they are too many for any scope, since this runs for each version.
std::vector<std::string> cut_prefixes(const std::vector<std::string>& prefixes, std::size_t length) {
  std::vector<std::string> cut;
  const auto is_covered = [&](const std::string& prefix) { return prefix.starts_with(cut.back()); };
  for (auto next = prefixes.begin(); next != prefixes.end() && cut.size() <= kMaxWriteScopeBytes;
       next = std::partition_point(next, prefixes.end(), is_covered))
    cut.push_back(next->substr(0, length));
  return cut;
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
  if (written_size(scope) <= kMaxWriteScopeBytes) return scope;
  std::vector<std::string> whole = std::exchange(scope.key_prefixes, {});
  if (!std::ranges::is_sorted(whole)) std::ranges::sort(whole);
  std::size_t length = std::ranges::max(whole, {}, &std::string::size).size();
  do {
    scope.key_prefixes = cut_prefixes(whole, length--);
  } while (written_size(scope) > kMaxWriteScopeBytes);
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
