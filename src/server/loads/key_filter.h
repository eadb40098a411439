// A set of keys that takes bounded room however many it is given.
#pragma once

#include <array>
#include <memory>

#include "base/record/bytes.h"

namespace kestrel::loads {

/// A Bloom filter of keys' hashes. It never denies a key that it was given, and the fuller it is, the more
/// others it claims. It takes no room until its first key, and at most 32 MiB. A copy shares what neither has
/// changed.
class KeyFilter {
 public:
  [[nodiscard]] bool empty() const { return blocks_ == nullptr; }
  [[nodiscard]] bool may_have(std::uint64_t hash) const;
  void add(std::uint64_t hash);

  /// Only if it is not empty.
  void write(Writer& out) const;
  /// Throws FormatError.
  static KeyFilter read(Reader& in);

 private:
  using Block = std::array<std::uint8_t, 8192>;
  using Blocks = std::array<std::shared_ptr<const Block>, 4096>;

  std::shared_ptr<const Blocks> blocks_;
};

}  // namespace kestrel::loads
