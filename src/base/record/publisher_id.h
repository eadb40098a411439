// What stands for a publisher for as long as it exists, whatever its name and its credential.
#pragma once

#include <cstdint>
#include <string_view>

namespace kestrel {
inline namespace record {

/// Never given to a second publisher, even one that takes a forgotten one's name.
using PublisherId = std::uint64_t;

/// Whoever writes to a feed that has no publishers.
inline constexpr PublisherId kAnonymous = 0;

/// The id of a publisher that the feed has had since it was created or upgraded. Releases up to 0.4.0 kept
/// receipts by name, so this is part of the stored formats: it is the name's FNV-1a hash, with the top bit
/// set. The id of a publisher that is added later has that bit clear.
constexpr PublisherId first_id_of(std::string_view name) {
  if (name.empty()) return kAnonymous;
  PublisherId hash = 0xcbf29ce484222325;
  for (const char letter : name) hash = (hash ^ static_cast<std::uint8_t>(letter)) * 0x100000001b3;
  return hash | PublisherId{1} << 63U;
}

}  // namespace record
}  // namespace kestrel
