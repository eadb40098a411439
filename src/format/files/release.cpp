#include "format/files/release.h"

#include <fmt/format.h>

#include <charconv>

#include "base/record/text.h"
#include "format/wire/packet.h"

namespace kestrel::files {
namespace {

#if defined(__x86_64__)
constexpr const char* kArchitecture = "amd64";
#elif defined(__aarch64__)
constexpr const char* kArchitecture = "arm64";
#else
constexpr const char* kArchitecture = "other";
#endif

}  // namespace

ReleaseNumber ReleaseNumber::parse(std::string_view text) {
  ReleaseNumber number;
  std::string_view rest = text;
  for (std::uint16_t& part : number.parts) {
    const char* end = std::from_chars(rest.data(), rest.data() + rest.size(), part).ptr;
    rest.remove_prefix(std::min<std::size_t>(end - rest.data() + 1, rest.size()));
  }
  if (number.text() != text) throw InputError("wanted a release such as 1.2.3, found " + in_quotes(text));
  return number;
}

std::string ReleaseNumber::text() const { return fmt::format("{}", fmt::join(parts, ".")); }

const Release& own_release() {
  // It stays one text in the program, by which the tests make a later release of a copy.
  static const char* const volatile kName = "kestrel " KESTREL_VERSION;
  static const Release kOwn{ReleaseNumber::parse(std::string_view(kName).substr(sizeof "kestrel")),
                            kArchitecture, wire::kAirFormat};
  return kOwn;
}

}  // namespace kestrel::files
