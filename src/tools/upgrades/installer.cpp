#include "tools/upgrades/installer.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/os/file.h"

namespace kestrel::upgrades {
namespace {

using enum Outcome::Kind;

/// It is laid out as the daemon's folder is, and holds manifests alone.
std::filesystem::path offers_in(const ReleaseFolder& releases) {
  return releases.path() / "private" / "offers";
}

}  // namespace

Installer::Installer(ReleaseFolder releases, std::filesystem::path files, files::Trust trust,
                     Service& service)
    : releases_(std::move(releases)),
      lock_(releases_.take()),
      files_(std::move(files)),
      trust_(trust),
      service_(service) {
  // An installer that was killed may have left a release running unjudged.
  if (releases_.has_trial_mark()) return_from_trial();
}

files::Release Installer::running() const {
  const std::vector<files::Release> all = releases_.installed(trust_);
  const auto found = std::ranges::find(all, releases_.current(), &files::Release::number);
  if (found == all.end())
    throw InputError(fmt::format("{} has a release of another feed: delete it", releases_.path().string()));
  return *found;
}

std::map<std::uint8_t, inbox::StoredManifest> Installer::note_offers() const {
  const std::filesystem::path offers = offers_in(releases_);
  const std::vector<inbox::StoredManifest> noted = inbox::stored_manifests(offers, trust_);
  std::map<std::uint8_t, inbox::StoredManifest> latest;
  for (const auto& heard : {noted, inbox::stored_manifests(files_, trust_)}) {
    for (const inbox::StoredManifest& each : heard) {
      const std::optional<files::Release>& release = each.manifest.release;
      if (!release || release->architecture != files::own_release().architecture) continue;
      inbox::StoredManifest& known = latest.try_emplace(release->air_format, each).first->second;
      if (each.manifest.signed_at > known.manifest.signed_at) known = each;
    }
  }
  os::make_folder(inbox::hidden_folder(offers));
  for (const auto& [format, offer] : latest) {
    const std::filesystem::path path = inbox::manifest_path(offers, offer.id);
    if (!exists(path)) os::write_file(path, offer.signed_manifest);
  }
  for (const inbox::StoredManifest& each : noted) {
    if (std::ranges::any_of(latest, [&](const auto& offer) { return offer.second.id == each.id; })) continue;
    remove(failure_mark(each));
    remove(inbox::manifest_path(offers, each.id));
  }
  return latest;
}

std::filesystem::path Installer::failure_mark(const inbox::StoredManifest& offer) const {
  return inbox::manifest_path(offers_in(releases_), offer.id).replace_extension(".failed");
}

std::optional<std::string> Installer::prepare(const inbox::StoredManifest& offer) const {
  const files::ReleaseNumber number = offer.manifest.release.value().number;
  if (number <= releases_.current()) return "is no later";
  if (exists(failure_mark(offer))) return "has failed here, and is not tried again unless it is signed again";
  if (!releases_.unpack(offer, files_ / offer.manifest.name)) return "has not arrived whole";
  return std::nullopt;
}

Outcome Installer::try_offer(const inbox::StoredManifest& offer, const std::function<void()>& failed) {
  const files::ReleaseNumber number = offer.manifest.release.value().number;
  if (const std::optional<std::string> obstacle = prepare(offer)) {
    return {kNothingToDo, fmt::format("Release {} stays. The one that was signed last, {}, {}.",
                                      releases_.current().text(), number.text(), *obstacle)};
  }
  Outcome outcome = try_release(number, failed);
  releases_.remove_unproven();
  return outcome;
}

Outcome Installer::try_release(files::ReleaseNumber number, const std::function<void()>& failed) {
  if (!service_.answers())
    throw InputError("the daemon does not answer, so no release could be judged. Check --daemon");
  const files::ReleaseNumber before = releases_.current();
  Reading reading = Reading::kFails;
  try {
    const os::Descriptor trial = releases_.begin_trial(number);
    service_.restart();
    reading = service_.await_reading(number, true);
    if (reading == Reading::kReads) releases_.make_current(number);
  } catch (const std::exception&) {
    return_from_trial();
    throw;
  }
  if (reading == Reading::kReads) {
    releases_.end_trial();
    prune();
    return {kInstalled,
            fmt::format("Release {} reads the feed, and has replaced {}.", number.text(), before.text())};
  }
  return_from_trial();
  const auto back = [&](std::string_view why) {
    return Outcome{kWentBack,
                   fmt::format("Release {} is back, since {} {}.", before.text(), number.text(), why)};
  };
  if (reading == Reading::kInterrupted) return back("could not finish its trial");
  if (reading == Reading::kOtherRelease)
    return back("was not what ran. Check the service's log, its KESTREL_RELEASES and the package's version");
  if (service_.await_reading(before, false) != Reading::kReads)
    return back("did not read the feed. Nor does this one, so it will be tried again");
  failed();
  return back("did not read the feed");
}

void Installer::return_from_trial() {
  service_.restart();
  releases_.end_trial();
}

// The latest other release for each air stays, to go back to.
void Installer::prune() const {
  std::set<std::uint8_t> formats;
  for (const files::Release& release : releases_.installed(trust_)) {
    if (release.number != releases_.current() && !formats.insert(release.air_format).second)
      releases_.remove(release.number);
  }
}

Outcome Installer::upgrade() {
  const std::map<std::uint8_t, inbox::StoredManifest> offers = note_offers();
  const auto offer = offers.find(running().air_format);
  if (offer != offers.end())
    return try_offer(offer->second, [&] { os::write_file(failure_mark(offer->second), {}); });
  return {kNothingToDo, fmt::format("Release {} stays. No other for its air has been heard of.",
                                    releases_.current().text())};
}

Outcome Installer::change_over() {
  const files::Release present = running();
  Outcome outcome{kNothingToDo,
                  fmt::format("Release {} cannot read the air, and there is none here for another.",
                              present.number.text())};
  for (const auto& [format, offer] : note_offers()) {
    if (format <= present.air_format) continue;
    // It is not blamed for failing, since a stray packet may have been taken for the change.
    if (outcome = try_offer(offer, [] {}); outcome.kind == kInstalled) return outcome;
  }
  // The air may have been changed back. Only a release that has run here before is tried for that.
  std::set<std::uint8_t> tried;
  for (const files::Release& release : releases_.installed(trust_)) {
    if (release.air_format >= present.air_format || !tried.insert(release.air_format).second) continue;
    if (outcome = try_release(release.number, [] {}); outcome.kind == kInstalled) return outcome;
  }
  return outcome;
}

Outcome Installer::go_back() {
  const files::Release present = running();
  const std::vector<files::Release> all = releases_.installed(trust_);
  const auto earlier = std::ranges::find_if(all, [&](const files::Release& each) {
    return each.number < present.number && each.air_format == present.air_format;
  });
  if (earlier == all.end())
    throw InputError(fmt::format("no release before {} that reads its air is here", present.number.text()));
  for (const auto& [format, offer] : note_offers()) {
    if (offer.manifest.release == present) os::write_file(failure_mark(offer), {});
  }
  releases_.make_current(earlier->number);
  releases_.remove(present.number);
  service_.restart();
  return {kInstalled,
          fmt::format("Release {} is back in place of {}.", earlier->number.text(), present.number.text())};
}

}  // namespace kestrel::upgrades
