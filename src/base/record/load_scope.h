// What an unfinished load may change, in a form that is small enough to air with every version.
#pragma once

#include <span>
#include <string>

#include "base/record/bytes.h"

namespace kestrel {
inline namespace record {

class KeyRouter;

/// A range of keys and a set of fields. It may take in more than it was given, and never less.
class LoadScope {
 public:
  /// Only this much of a key counts.
  static constexpr std::size_t kKeyBytes = 8;
  /// Two sized keys and a varint of 64 bits.
  static constexpr std::size_t kMostWrittenBytes = 2 * (1 + kKeyBytes) + 10;

  LoadScope() = default;
  /// From `first` to `last`, both included. No fields stands for all, and for listing and delisting keys.
  LoadScope(std::string_view first, std::string_view last, std::span<const FieldIndex> fields);

  void add(const LoadScope& other);
  /// Takes in the whole of each run of keys that it touches, so that its ends show no key.
  void widen_to_runs(const KeyRouter& router);

  [[nodiscard]] bool has_key(std::string_view key) const;
  [[nodiscard]] bool has_keys_under(std::string_view prefix) const;
  [[nodiscard]] bool has_any_field(std::span<const FieldIndex> asked) const;

  void write(Writer& out) const;
  /// Throws FormatError.
  static LoadScope read(Reader& in);

  bool operator==(const LoadScope&) const = default;

 private:
  std::string first_;
  std::string last_;
  std::uint64_t fields_ = 0;  ///< A bit for each field's number modulo 64. Zero for all.
};

}  // namespace record
}  // namespace kestrel
