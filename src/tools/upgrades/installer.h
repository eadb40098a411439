// Decides which release a site should run, tries it, and goes back if it fails.
#pragma once

#include <map>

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
  /// It has the folder to itself while it lives. `files` is the daemon's, and is not trusted.
  Installer(ReleaseFolder releases, std::filesystem::path files, files::Trust trust, Service& service);

  /// Tries the release that was signed last for the present air, if it is later than the one that runs.
  Outcome upgrade();
  /// For a daemon that cannot read the air. Tries the latest release for each other format, until one can.
  Outcome change_over();
  /// Returns to the release before the present one, which is then not tried again.
  Outcome go_back();

 private:
  /// For each format of the air, the release that was signed last of all that this site has ever heard of.
  std::map<std::uint8_t, inbox::StoredManifest> note_offers() const;
  [[nodiscard]] std::filesystem::path failure_mark(const inbox::StoredManifest& offer) const;
  /// Unpacks it beside the others. Gives why not, or nothing.
  [[nodiscard]] std::optional<std::string> prepare(const inbox::StoredManifest& offer) const;
  /// `failed` is called if the release before it then reads the feed.
  Outcome try_offer(const inbox::StoredManifest& offer, const std::function<void()>& failed);
  Outcome try_release(files::ReleaseNumber number, const std::function<void()>& failed);
  void return_from_trial();
  void prune() const;
  [[nodiscard]] files::Release running() const;

  ReleaseFolder releases_;
  os::Descriptor lock_;
  std::filesystem::path files_;
  files::Trust trust_;
  Service& service_;
};

}  // namespace kestrel::upgrades
