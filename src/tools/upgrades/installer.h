// Decides which release a site should run, tries it, and goes back if it fails.
#pragma once

#include "tools/upgrades/failure_marks.h"
#include "tools/upgrades/release_folder.h"
#include "tools/upgrades/service.h"

namespace kestrel::upgrades {

struct Outcome {
  enum class Kind : std::uint8_t { kNothingToDo, kInstalled, kWentBack };

  Kind kind = Kind::kNothingToDo;
  std::string sentence;
};

/// Its calls throw InputError or std::system_error, and the release that ran before then still runs.
class Installer {
 public:
  /// It has the folder to itself while it lives. `state_folder` is the daemon's, and is not trusted.
  Installer(ReleaseFolder releases, std::filesystem::path state_folder, files::Trust trust, Service& service);

  /// Tries the release that the present air offers for its own format, if it is later than the one that runs.
  Outcome upgrade();
  /// For a daemon that cannot read the air. Tries the latest release for each other format, until one can.
  Outcome change_over();
  /// Returns to the release before the present one, which is then not tried again.
  Outcome go_back();

 private:
  struct Trial {
    files::ReleaseNumber number;
    /// What the air must still offer at its end, and what is marked if it fails. Nothing when the air has
    /// changed: a withdrawn release is then better than none, and a stray packet may have been taken for the
    /// change.
    const files::Manifest* offer = nullptr;
  };

  /// The daemon's releases for this machine, the latest signed first.
  [[nodiscard]] std::vector<inbox::StoredManifest> heard_releases() const;
  [[nodiscard]] bool is_offered(const files::Manifest& release) const;
  /// Why it cannot be tried, or nothing.
  [[nodiscard]] std::optional<std::string> obstacle_to(const files::Manifest& offer) const;
  [[nodiscard]] Outcome passed_over(const files::Manifest& offer, std::string_view why) const;
  Outcome try_offer(const inbox::StoredManifest& offer, bool has_air_changed);
  Outcome try_release(const Trial& trial);
  /// Runs it, and makes it the current one. Otherwise gives why not, and whether it failed to read.
  std::optional<std::pair<std::string, bool>> judge(const Trial& trial);
  void return_from_trial();
  /// Deletes the copy of the state unless the daemon has yet to mend from it. Says whether it is gone.
  bool release_copy();
  void prune() const;
  [[nodiscard]] files::Release running() const;

  ReleaseFolder releases_;
  os::Descriptor lock_;
  std::filesystem::path state_folder_;
  files::Trust trust_;
  FailureMarks failures_;
  Service& service_;
};

}  // namespace kestrel::upgrades
