#include "base/record/load_scope.h"

#include <algorithm>

#include "base/record/channel_table.h"

namespace kestrel {
inline namespace record {
namespace {

/// Cutting keys to one length never reverses their order, so a key in a range is still in it afterwards.
std::string_view cut(std::string_view key) { return key.substr(0, LoadScope::kKeyBytes); }

std::uint64_t bits_of(std::span<const FieldIndex> fields) {
  std::uint64_t bits = 0;
  for (const FieldIndex field : fields) bits |= std::uint64_t{1} << (field % 64U);
  return bits;
}

}  // namespace

LoadScope::LoadScope(std::string_view first, std::string_view last, std::span<const FieldIndex> fields)
    : first_(cut(first)), last_(cut(last)), fields_(bits_of(fields)) {}

void LoadScope::add(const LoadScope& other) {
  first_ = std::min(first_, other.first_);
  last_ = std::max(last_, other.last_);
  fields_ = fields_ == 0 || other.fields_ == 0 ? 0 : fields_ | other.fields_;
}

void LoadScope::widen_to_runs(const KeyRouter& router) {
  first_ = cut(router.run_of(first_).range.lower);
  last_ = cut(router.run_of(last_).range.upper.value_or(std::string(kKeyBytes, '\xFF')));
}

bool LoadScope::has_key(std::string_view key) const { return cut(key) >= first_ && cut(key) <= last_; }

bool LoadScope::has_keys_under(std::string_view prefix) const {
  return has_key(prefix) || first_.starts_with(prefix);
}

bool LoadScope::has_any_field(std::span<const FieldIndex> asked) const {
  return fields_ == 0 || (fields_ & bits_of(asked)) != 0;
}

void LoadScope::write(Writer& out) const {
  out.text(first_);
  out.text(last_);
  out.varint(fields_);
}

LoadScope LoadScope::read(Reader& in) {
  LoadScope scope;
  scope.first_ = as_text(in.raw(in.bounded(kKeyBytes)));
  scope.last_ = as_text(in.raw(in.bounded(kKeyBytes)));
  scope.fields_ = in.varint();
  return scope;
}

}  // namespace record
}  // namespace kestrel
