// The keys that belong to no source, as after an upgrade, and how a source adopts them.
#pragma once

#include <filesystem>

#include "tools/loader/feed_view.h"
#include "tools/loader/load_plan.h"

namespace kestrel::loader {

inline constexpr std::string_view kHowToAdopt =
    "If an earlier release loaded the feed, `kestrel source list` shows its series of files. Give those that "
    "were this source's to `kestrel source apply` as --adopt SERIES";

/// An earlier release's series, the part of one that was rolled under a prefix, or all the keys that nothing
/// lists.
struct OldSeries {
  std::string name;
  std::vector<SeriesId> ids;  ///< Empty if the feed's ledger does not know it.
  std::vector<std::string> keys;
  bool is_whole = false;  ///< It is all that its ids list, so it is adopted by those, and not key by key.
};

/// Release 0.2.0 kept its ledger in each bundle. `bundle` may be empty. Throws InputError.
std::vector<OldSeries> old_series(const FeedView& feed, const std::filesystem::path& bundle);

/// Throws LoadRefused while the ledger has a series that no source has adopted. No roll could mark its keys.
void require_all_adopted(const FeedView& feed);

/// Declares a source, and adopts those of the named series that are whole. Throws InputError.
LoadPlan plan_declaration(const importer::Source& source, const std::vector<std::string>& names,
                          const std::vector<OldSeries>& series, const FeedView& feed);
/// Once it is declared: lists the keys of the other named series.
LoadPlan plan_adoption(const std::string& source, const std::vector<std::string>& names,
                       const std::vector<OldSeries>& series);

}  // namespace kestrel::loader
