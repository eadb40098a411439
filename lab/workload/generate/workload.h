// Writes a workload folder.
#pragma once

#include <filesystem>

#include "lab/workload/generate/scenario.h"

namespace kestrel::lab::generate {

/// Equal scenarios give equal files.
void write_workload(const Scenario& scenario, const std::filesystem::path& folder);

}  // namespace kestrel::lab::generate
