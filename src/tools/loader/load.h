// Loads a file of records into a live feed.
#pragma once

#include "tools/importer/import_options.h"
#include "tools/loader/ownership.h"

namespace kestrel::loader {

struct LoadOptions {
  bool replace = false;               ///< Also delete the keys that the file has dropped.
  bool delete_others = false;         ///< And every other key that it lacks.
  std::vector<std::string> prefixes;  ///< Those of the keys that may be deleted. Empty means all.
  double max_delete_percent = 20;
  double air_percent = 25;  ///< Of the link's rate.
  bool dry_run = false;
  std::filesystem::path ledger;  ///< See KeyLedger. Empty to go without.
  KeyRights rights;
};

struct LoadSummary {
  struct Keys {
    std::size_t count = 0;
    std::vector<std::string> first;  ///< A few, to show.
  };
  Keys listed;
  Keys changed;
  Keys deleted;
  Keys kept;
  std::size_t unchanged = 0;
  Duration air_time{};  ///< How long the changes take at the pace asked for.
};

struct LoadListener {
  std::function<void(std::string_view)> on_note;
  std::function<void(const LoadSummary&)>
      on_plan;  ///< Before anything changes, and before the guard refuses.
  std::function<void(std::size_t done, std::size_t total)> on_progress;
};

/// Sends only what differs, so running it again after an interruption resumes. Throws InputError.
void load_file(const std::filesystem::path& file, const importer::ImportOptions& spelling,
               const FeedAccess& access, const LoadOptions& options, const LoadListener& listener);

}  // namespace kestrel::loader
