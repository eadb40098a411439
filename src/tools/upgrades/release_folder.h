// The releases that have been installed from the air, each in a folder of its own, and which of them runs.
// Failures of the disk throw std::system_error.
#pragma once

#include "base/os/descriptor.h"
#include "terminal/inbox/stored_files.h"

namespace kestrel::upgrades {

inline constexpr const char* kUsualReleases = "/var/lib/kestrel-releases";

/// The path without its links. Whoever can write there, or replace a folder above it, decides what the
/// daemon's user runs. So this throws std::system_error if anybody but root and this user can.
std::filesystem::path guarded_path(const std::filesystem::path& path);

/// Only its owner writes there. The running program stands for the release that the site installed by hand.
class ReleaseFolder {
 public:
  explicit ReleaseFolder(std::filesystem::path path) : path_(std::move(path)) {}

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] std::filesystem::path program_of(files::ReleaseNumber number) const;
  /// The one that last passed a trial, unless the packaged one is later.
  [[nodiscard]] files::ReleaseNumber current() const;
  [[nodiscard]] bool links_to(files::ReleaseNumber number) const;
  /// Only for as long as the process that began the trial lives.
  [[nodiscard]] std::optional<files::ReleaseNumber> on_trial() const;
  /// The packaged one and the later ones that have passed a trial, the latest first.
  [[nodiscard]] std::vector<files::Release> installed(const files::Trust& trust) const;

  /// Of one that has passed a trial.
  [[nodiscard]] std::optional<inbox::StoredManifest> manifest_of(files::ReleaseNumber number,
                                                                 const files::Trust& trust) const;
  [[nodiscard]] std::filesystem::path private_folder() const { return path_ / "private"; }

  /// Keeps other writers out while the result lives, and clears what one has left. Throws InputError.
  [[nodiscard]] os::Descriptor take() const;
  /// Gives false, and unpacks nothing, unless that package is the manifest's. Throws InputError.
  [[nodiscard]] bool unpack(const inbox::StoredManifest& stored, const std::filesystem::path& package) const;
  void remove(files::ReleaseNumber number) const;
  /// Removes whatever has been unpacked, and has passed no trial.
  void remove_unproven() const;
  void make_current(files::ReleaseNumber number) const;

  /// It lasts as long as the result. Its mark stays until end_trial().
  [[nodiscard]] os::Descriptor begin_trial(files::ReleaseNumber number) const;
  [[nodiscard]] bool has_trial_mark() const { return exists(path_ / "trial"); }
  void end_trial() const;
  /// Where the daemon's state from before a trial is kept.
  [[nodiscard]] std::filesystem::path state_copy() const { return path_ / "before-trial"; }

 private:
  [[nodiscard]] std::filesystem::path work_folder() const { return private_folder() / "work"; }

  std::filesystem::path path_;
};

}  // namespace kestrel::upgrades
