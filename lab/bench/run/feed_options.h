// What `kestrel create` is told about a workload.
#pragma once

#include "lab/bench/run/process.h"
#include "lab/workload/link_profile.h"

namespace kestrel::lab::bench {

/// The records, the link and the kinds of terminal.
CommandLine workload_options(const std::filesystem::path& workload, const workload::LinkProfile& link);

/// The workload's schema, with its channels and its rules of valuation. Gives the file.
std::filesystem::path write_whole_schema(const std::filesystem::path& workload, const ChannelTable& table,
                                         std::filesystem::path file);

}  // namespace kestrel::lab::bench
