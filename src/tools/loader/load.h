// Loads a file of records into a live feed, and changes the feed's sources. Each function throws InputError.
#pragma once

#include "tools/loader/live_feed.h"
#include "tools/loader/planning.h"

namespace kestrel::loader {

inline constexpr double kUsualAirPercent = 25;

/// How a plan is sent, and who hears of it.
struct Sending {
  /// Of the link's rate. Without it, a load takes all that one batch may, or else goes at the usual pace.
  std::optional<double> air_percent;
  bool dry_run = false;
  Notes on_note;
  /// Before anything changes, and before the guard refuses. It hears how long the changes take at that pace.
  std::function<void(const LoadSummary&, Duration air_time)> on_plan;
  std::function<void(std::size_t done, std::size_t total)> on_progress;
};

/// Sends only what differs, so running it again after an interruption resumes. `source` may be empty.
void load_file(LiveFeed& feed, const std::filesystem::path& file, std::string_view source,
               const importer::ImportOptions& spelling, const LoadRules& rules, const Sending& sending);

/// Declares or changes a source. It adopts the old series of those names, which may be in `bundle`.
void apply_source(LiveFeed& feed, const importer::Source& source, const std::vector<std::string>& adopted,
                  const std::filesystem::path& bundle, const Sending& sending);
void rename_source(LiveFeed& feed, const std::string& name, const std::string& new_name,
                   const Sending& sending);
void retire_source(LiveFeed& feed, const std::string& name, const Sending& sending);
void purge_source(LiveFeed& feed, const std::string& name,
                  const std::optional<std::vector<std::string>>& keys, const Sending& sending);

}  // namespace kestrel::loader
