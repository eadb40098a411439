// The only way in which a log comes to exist. An empty folder never starts one.
#pragma once

#include <filesystem>

#include "server/cluster/member_status.h"

namespace kestrel::cluster {

/// What a new log comes from.
struct Predecessor {
  Lineage origin = 0;  ///< Of the log that it follows as its next generation. Zero if it begins a site.
  Generation generation = 0;
};

/// Lets a log of this lineage begin, with its head at `version` and epoch 0, once every server is up. One
/// server's folder is enough. The permit is spent when that server first joins the lineage. Logs of lower
/// lineages, on any server, are then set aside, if `consent` covers them. Without one, the lineage stands for
/// the time at which it was given.
void permit_new_log(const std::filesystem::path& log_folder, Lineage lineage, Version version,
                    const Predecessor& predecessor = {}, const Consent& consent = {});
/// Zero without a permit.
Lineage permitted_lineage(const std::filesystem::path& log_folder);

}  // namespace kestrel::cluster
