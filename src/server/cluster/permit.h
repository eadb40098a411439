// The only way in which a log comes to exist. An empty folder never starts one.
#pragma once

#include <filesystem>

#include "server/cluster/member_status.h"

namespace kestrel::cluster {

/// What a new log comes from.
struct Predecessor {
  Lineage origin = 0;  ///< Of the log that it follows as its next generation. Zero if it begins a history.
  Generation generation = 0;
};

/// Lets a log of this lineage begin, with its head at `version` and epoch 0. The permit is spent when its
/// server first opens that log. It overrules the other logs on its own disk, and never another server's.
/// `recipients` are the servers that get the same permit, and so could begin that log without this one.
void permit_new_log(const std::filesystem::path& log_folder, Lineage lineage, Version version,
                    const std::vector<std::string>& recipients = {}, const Predecessor& predecessor = {});
/// Zero without a permit.
Lineage permitted_lineage(const std::filesystem::path& log_folder);

}  // namespace kestrel::cluster
