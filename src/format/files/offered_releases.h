// Which release sites may install. The feed commits that in its schema, so the log orders the releases, and
// a site learns of a withdrawal from the present air.
#pragma once

#include <vector>

#include "base/record/schema.h"
#include "format/files/manifest.h"

namespace kestrel::files {

/// A feed offers at most one for each architecture and format of the air.
struct OfferedRelease {
  std::string architecture;
  std::uint8_t air_format = 0;
  wire::Digest digest{};
  FeedTime signed_at;
  /// Only among the withdrawn: this one signing was refused, since its time was still to come.
  enum class Refusal : std::uint8_t {
    kNone,
    kEarly,
    kReplaced,  ///< Another has been offered since, whose time may be the earlier of the two.
  };
  Refusal refusal = Refusal::kNone;

  bool operator==(const OfferedRelease&) const = default;
};
using OfferedReleases = std::vector<OfferedRelease>;

/// Reads Schema::releases. Throws InputError.
OfferedReleases parse_offered(std::string_view json);
std::string offered_text(const OfferedReleases& offered);

enum class Standing : std::uint8_t {
  kOffered,
  kWithdrawn,  ///< Another is offered in its place.
  kUnknown,    ///< Nothing is, or it is no release.
};
Standing standing_of(const Manifest& manifest, const OfferedReleases& offered);

class WithdrawnRelease : public InputError {
 public:
  using InputError::InputError;
};

/// The schema with that release on offer. Throws WithdrawnRelease if it was signed before what has replaced
/// it.
Schema offering(Schema schema, const Manifest& release, FeedTime now);
/// The schema with a note that this signing has been refused for its future time.
Schema noting_refusal(Schema schema, const Manifest& release);
/// A time of signing that changes nothing for that package, if the feed offers it or has withdrawn it.
std::optional<FeedTime> known_signing(const Schema& schema, const Manifest& release);

}  // namespace kestrel::files
