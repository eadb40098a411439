// Names a release of the program, as a manifest does.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace kestrel::files {

struct ReleaseNumber {
  std::array<std::uint16_t, 3> parts{};

  /// Takes three numbers with dots between. Throws InputError.
  static ReleaseNumber parse(std::string_view text);
  [[nodiscard]] std::string text() const;
  auto operator<=>(const ReleaseNumber&) const = default;
};

struct Release {
  ReleaseNumber number;
  std::string architecture;     ///< As Debian names it.
  std::uint8_t air_format = 0;  ///< The one that it reads.

  bool operator==(const Release&) const = default;
};

/// That of the running program.
const Release& own_release();

}  // namespace kestrel::files
