// Loads a file of records into a live feed.
#pragma once

#include "tools/importer/import_options.h"
#include "tools/loader/feed_link.h"

namespace kestrel::loader {

inline constexpr double kUsualAirPercent = 25;

struct LoadOptions {
  bool replace = false;        ///< Also delete the keys that the file has dropped.
  bool delete_others = false;  ///< And every other key that it lacks.
  std::string source;       ///< The name of the file's series. Without one, its columns and keys must tell.
  bool take_over = false;   ///< The file's keys, and the series that had most of them, become this source's.
  bool new_ending = false;  ///< The source's files have this one's titles, remarks and trailer from now on.
  std::vector<std::string> prefixes;  ///< Those of the keys that may be deleted. Empty means all.
  double max_delete_percent = 20;
  /// Of the link's rate. Without it, a load takes all that one batch may, or else goes at the usual pace.
  std::optional<double> air_percent;
  bool dry_run = false;
  std::filesystem::path
      bundle_ledger;  ///< It is imported, if there is such a file and the feed has no ledger.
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

using Notes = std::function<void(std::string_view)>;

struct LoadListener {
  Notes on_note;
  std::function<void(const LoadSummary&)>
      on_plan;  ///< Before anything changes, and before the guard refuses.
  std::function<void(std::size_t done, std::size_t total)> on_progress;
};

/// Sends only what differs, so running it again after an interruption resumes. Throws InputError.
void load_file(const std::filesystem::path& file, const importer::ImportOptions& spelling,
               const FeedAccess& access, const LoadOptions& options, const LoadListener& listener);

/// Gives up on an unfinished load, and leaves its records as they are. Throws InputError.
void clear_load(std::string_view name, const FeedAccess& access, const Notes& on_note);

/// Imports the bundle's ledger, even if the feed has one. Throws InputError.
void import_ledger(const FeedAccess& access, const LoadOptions& options, const Notes& on_note);

}  // namespace kestrel::loader
