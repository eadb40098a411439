#include "tools/upgrades/installer.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "tools/upgrades/state_copy.h"

namespace kestrel::upgrades {
namespace {

using enum Outcome::Kind;

}  // namespace

Installer::Installer(ReleaseFolder releases, std::filesystem::path state_folder, files::Trust trust,
                     Service& service)
    : releases_(std::move(releases)),
      lock_(releases_.take()),
      state_folder_(std::move(state_folder)),
      trust_(trust),
      failures_(releases_.private_folder(), trust),
      service_(service) {
  // An installer that was killed may have left a release running unjudged.
  if (releases_.has_trial_mark()) return_from_trial();
  release_copy();
}

bool Installer::release_copy() {
  const std::filesystem::path copy = releases_.state_copy();
  const std::optional<files::ReleaseNumber> tried = release_of_copy(copy);
  // A daemon mends before it answers.
  if (tried && *tried != releases_.current() && !(service_.answers() && is_mended_from(state_folder_, copy)))
    return false;
  remove(copy);
  return true;
}

files::Release Installer::running() const {
  const std::vector<files::Release> all = releases_.installed(trust_);
  const auto found = std::ranges::find(all, releases_.current(), &files::Release::number);
  if (found == all.end())
    throw InputError(fmt::format("{} has a release of another feed: delete it", releases_.path().string()));
  return *found;
}

std::vector<inbox::StoredManifest> Installer::heard_releases() const {
  std::vector<inbox::StoredManifest> all =
      inbox::stored_manifests(inbox::files_folder(state_folder_), trust_);
  std::erase_if(all, [](const inbox::StoredManifest& each) {
    return !each.manifest.release || each.manifest.release->architecture != files::own_release().architecture;
  });
  std::ranges::sort(all, std::greater(), [](const auto& each) { return each.manifest.signed_at; });
  return all;
}

bool Installer::is_offered(const files::Manifest& release) const {
  return standing_of(release, service_.offered().value_or(files::OfferedReleases())) ==
         files::Standing::kOffered;
}

std::optional<std::string> Installer::obstacle_to(const files::Manifest& offer) const {
  if (offer.release.value().number <= releases_.current()) return "is no later";
  if (failures_.has(offer)) return "has failed here, and that package is not tried again";
  return std::nullopt;
}

Outcome Installer::passed_over(const files::Manifest& offer, std::string_view why) const {
  return {kNothingToDo, fmt::format("Release {} stays. The one that was signed last, {}, {}.",
                                    releases_.current().text(), offer.release.value().number.text(), why)};
}

Outcome Installer::try_offer(const inbox::StoredManifest& offer, bool has_air_changed) {
  if (!releases_.unpack(offer, inbox::files_folder(state_folder_) / offer.manifest.name))
    return passed_over(offer.manifest, "has not arrived whole");
  Outcome outcome =
      try_release({offer.manifest.release.value().number, has_air_changed ? nullptr : &offer.manifest});
  releases_.remove_unproven();
  return outcome;
}

std::optional<std::pair<std::string, bool>> Installer::judge(const Trial& trial) {
  const Service::User user = service_.user();
  if (!release_copy()) service_.restart();
  if (!release_copy()) {
    throw InputError(
        fmt::format("the daemon cannot put back what a failed release lost, which {} still has: see its log",
                    releases_.state_copy().string()));
  }
  const std::vector<std::filesystem::path> saved =
      copy_state({state_folder_, user.layouts}, user.number, trial.number, releases_.state_copy());
  const os::Descriptor mark = releases_.begin_trial(trial.number);
  service_.restart();
  switch (service_.await_reading(trial.number, Demand::kProbation)) {
    case Reading::kFails:
      return {{"did not read the feed", true}};
    case Reading::kInterrupted:
      return {{"could not finish its trial", false}};
    case Reading::kOtherRelease:
      return {{"was not what ran. Check the service's log, its KESTREL_RELEASES and the package's version",
               false}};
    case Reading::kReads:
      break;
  }
  if (const auto lost = std::ranges::find_if_not(saved, is_sound); lost != saved.end()) {
    const bool is_marked = trial.offer != nullptr && failures_.suspect(*trial.offer);
    return {
        {"ran while " + lost->string() + " was lost" + (is_marked ? "" : ". It will be tried again"), false}};
  }
  if (trial.offer != nullptr && !is_offered(*trial.offer)) return {{"is not what the air offers now", false}};
  releases_.make_current(trial.number);
  return std::nullopt;
}

Outcome Installer::try_release(const Trial& trial) {
  const files::ReleaseNumber before = releases_.current();
  std::optional<std::pair<std::string, bool>> fault;
  try {
    fault = judge(trial);
  } catch (const std::exception&) {
    if (releases_.has_trial_mark()) return_from_trial();
    throw;
  }
  if (!fault) {
    remove(releases_.state_copy());
    releases_.end_trial();
    prune();
    return {kInstalled, fmt::format("Release {} reads the feed, and has replaced {}.", trial.number.text(),
                                    before.text())};
  }
  return_from_trial();
  auto [why, has_failed] = *fault;
  if (has_failed && service_.await_reading(before, Demand::kReads) != Reading::kReads) {
    why += ". Nor does this one, so it will be tried again";
  } else if (has_failed && trial.offer != nullptr) {
    failures_.add(*trial.offer);
  }
  release_copy();
  return {kWentBack,
          fmt::format("Release {} is back, since {} {}.", before.text(), trial.number.text(), why)};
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
  const files::Release present = running();
  const auto stays = [&](std::string_view why) {
    return Outcome{kNothingToDo, fmt::format("Release {} stays. {}.", present.number.text(), why)};
  };
  std::vector<inbox::StoredManifest> heard = heard_releases();
  std::erase_if(heard,
                [&](const auto& each) { return each.manifest.release->air_format != present.air_format; });
  if (heard.empty()) return stays("No other for its air has been heard of");
  const auto can_be_tried = [&](const inbox::StoredManifest& each) { return !obstacle_to(each.manifest); };
  if (std::ranges::none_of(heard, can_be_tried))
    return passed_over(heard.front().manifest, obstacle_to(heard.front().manifest).value_or(""));
  if (!service_.answers())
    throw InputError("the daemon does not answer, so no release could be judged. Check --daemon");
  if (service_.await_reading(present.number, Demand::kReceives) != Reading::kReads)
    return stays("It does not read the feed or receive files just now, so another could not be judged");
  for (const inbox::StoredManifest& each : heard) {
    if (can_be_tried(each) && is_offered(each.manifest)) return try_offer(each, false);
  }
  return stays("The air does not offer the release that is here");
}

Outcome Installer::change_over() {
  const files::Release present = running();
  Outcome outcome{kNothingToDo,
                  fmt::format("Release {} cannot read the air, and there is none here for another.",
                              present.number.text())};
  std::map<std::uint8_t, inbox::StoredManifest> latest;
  for (const inbox::StoredManifest& each : heard_releases())
    latest.try_emplace(each.manifest.release.value().air_format, each);
  for (const auto& [format, offer] : latest) {
    if (format <= present.air_format) continue;
    const std::optional<std::string> obstacle = obstacle_to(offer.manifest);
    outcome = obstacle ? passed_over(offer.manifest, *obstacle) : try_offer(offer, true);
    if (outcome.kind == kInstalled) return outcome;
  }
  // The air may have been changed back. Only a release that has run here before is tried for that.
  std::set<std::uint8_t> tried;
  for (const files::Release& release : releases_.installed(trust_)) {
    if (release.air_format >= present.air_format || !tried.insert(release.air_format).second) continue;
    if (outcome = try_release({release.number}); outcome.kind == kInstalled) return outcome;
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
  if (const auto left = releases_.manifest_of(present.number, trust_)) failures_.add(left->manifest);
  releases_.make_current(earlier->number);
  releases_.remove(present.number);
  service_.restart();
  return {kInstalled,
          fmt::format("Release {} is back in place of {}.", earlier->number.text(), present.number.text())};
}

}  // namespace kestrel::upgrades
