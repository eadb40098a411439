#include "format/files/offered_releases.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/record/text.h"

namespace kestrel::files {
namespace {

/// As many as fit the schema. An earlier one is still refused under its own manifest, by its time.
constexpr std::size_t kMostWithdrawn = 16;

auto in_place_of(const Manifest& manifest) {
  return [&release = manifest.release](const OfferedRelease& each) {
    return release && each.architecture == release->architecture && each.air_format == release->air_format;
  };
}

using Refusal = OfferedRelease::Refusal;

auto same_as(const Manifest& manifest) {
  return [&](const OfferedRelease& each) {
    return in_place_of(manifest)(each) && each.digest == manifest.digest && each.refusal == Refusal::kNone;
  };
}

auto refusal_of(const Manifest& manifest) {
  return [&](const OfferedRelease& each) {
    return in_place_of(manifest)(each) && each.digest == manifest.digest &&
           each.signed_at == manifest.signed_at && each.refusal != Refusal::kNone;
  };
}

OfferedRelease entry_of(const Manifest& manifest) {
  const Release& release = manifest.release.value();
  return {release.architecture, release.air_format, manifest.digest, manifest.signed_at};
}

Schema with_withdrawn(Schema schema, OfferedReleases withdrawn) {
  if (withdrawn.size() > kMostWithdrawn) withdrawn.erase(withdrawn.begin());
  schema.withdrawn_releases = offered_text(withdrawn);
  check_schema(schema);
  return schema;
}

/// As in the daemon's other replies, such a number is a text.
std::int64_t parse_ns(const std::string& text) { return nlohmann::json::parse(text); }

OfferedRelease offered_from(const nlohmann::json& json) {
  OfferedRelease offered{.architecture = json.at("architecture"),
                         .air_format = json.at("air_format"),
                         .signed_at = FeedTime(std::chrono::nanoseconds(parse_ns(json.at("signed_ns"))))};
  const std::string digest = from_hex(json.at("sha256").get<std::string>());
  if (digest.size() != offered.digest.size()) throw InputError("a release's hash has the wrong length");
  std::ranges::copy(digest, offered.digest.begin());
  offered.refusal = json.value("refusal", Refusal::kNone);
  return offered;
}

}  // namespace

OfferedReleases parse_offered(std::string_view json) try {
  OfferedReleases all;
  if (json.empty()) return all;
  for (const nlohmann::json& each : nlohmann::json::parse(json)) all.push_back(offered_from(each));
  return all;
} catch (const nlohmann::json::exception& error) {
  throw InputError(std::string("the list of releases cannot be read: ") + error.what());
}

std::string offered_text(const OfferedReleases& offered) {
  nlohmann::json all = nlohmann::json::array();
  for (const OfferedRelease& each : offered) {
    all.push_back({{"architecture", each.architecture},
                   {"air_format", each.air_format},
                   {"sha256", to_hex(as_text(each.digest))},
                   {"signed_ns", std::to_string(each.signed_at.time_since_epoch().count())}});
    if (each.refusal != Refusal::kNone) all.back()["refusal"] = each.refusal;
  }
  return all.dump();
}

Standing standing_of(const Manifest& manifest, const OfferedReleases& offered) {
  if (std::ranges::any_of(offered, same_as(manifest))) return Standing::kOffered;
  return std::ranges::any_of(offered, in_place_of(manifest)) ? Standing::kWithdrawn : Standing::kUnknown;
}

// A withdrawn release is listed with the time after which a new signing of it counts.
Schema offering(Schema schema, const Manifest& release, FeedTime now) {
  OfferedReleases offered = parse_offered(schema.releases);
  if (standing_of(release, offered) == Standing::kOffered) return schema;
  OfferedReleases withdrawn = parse_offered(schema.withdrawn_releases);
  const auto own = std::ranges::find_if(withdrawn, same_as(release));
  const auto present = std::ranges::find_if(offered, in_place_of(release));
  const auto refused = std::ranges::find_if(withdrawn, refusal_of(release));
  if ((own != withdrawn.end() && release.signed_at <= own->signed_at) ||
      (refused != withdrawn.end() && refused->refusal == Refusal::kReplaced) ||
      (present != offered.end() && release.signed_at < present->signed_at && present->signed_at <= now)) {
    throw WithdrawnRelease(
        "a later signing has withdrawn this release. To offer it again, run `kestrel files sign --release`, "
        "and send it without --root");
  }
  std::erase_if(withdrawn, same_as(release));
  std::erase_if(withdrawn, refusal_of(release));
  for (OfferedRelease& each : withdrawn) {
    if (each.refusal == Refusal::kEarly && in_place_of(release)(each)) each.refusal = Refusal::kReplaced;
  }
  if (present != offered.end()) {
    withdrawn.emplace_back(*present).signed_at = std::max(present->signed_at, now);
    offered.erase(present);
  }
  offered.push_back(entry_of(release));
  schema.releases = offered_text(offered);
  return with_withdrawn(std::move(schema), std::move(withdrawn));
}

Schema noting_refusal(Schema schema, const Manifest& release) {
  OfferedReleases withdrawn = parse_offered(schema.withdrawn_releases);
  if (std::ranges::any_of(withdrawn, refusal_of(release))) return schema;
  withdrawn.emplace_back(entry_of(release)).refusal = Refusal::kEarly;
  return with_withdrawn(std::move(schema), std::move(withdrawn));
}

std::optional<FeedTime> known_signing(const Schema& schema, const Manifest& release) {
  for (const std::string& text : {schema.releases, schema.withdrawn_releases}) {
    const OfferedReleases list = parse_offered(text);
    if (const auto own = std::ranges::find_if(list, same_as(release)); own != list.end())
      return own->signed_at;
  }
  return std::nullopt;
}

}  // namespace kestrel::files
