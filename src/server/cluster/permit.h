// The only way in which a log comes to exist. An empty folder never starts one.
#pragma once

#include <filesystem>

#include "server/cluster/member_status.h"

namespace kestrel::cluster {

/// The log that a new one follows as its next generation, if it stays in that log's site.
struct Predecessor {
  Lineage origin = 0;
  Generation generation = 0;
};

/// Lets a log of this lineage begin, with its head at `version` and epoch 0, once every server is up. One
/// server's folder is enough. The permit is spent when that server first joins the lineage. Logs of lower
/// lineages, on any server, are then discarded.
void permit_new_log(const std::filesystem::path& log_folder, Lineage lineage, Version version,
                    const std::optional<Predecessor>& predecessor = {});
/// Zero without a permit.
Lineage permitted_lineage(const std::filesystem::path& log_folder);

}  // namespace kestrel::cluster
