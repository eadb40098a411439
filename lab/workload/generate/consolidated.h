// The folder of `consolidated`, which has the seed of its updates in place of updates.jsonl.
#pragma once

#include "lab/workload/generate/scenario.h"
#include "lab/workload/updates.h"

namespace kestrel::lab::generate {

void write_consolidated(const Scenario& scenario, const std::filesystem::path& folder);

/// Those of any workload folder: from updates.jsonl if it has one, or else from seed.json. Throws InputError.
std::unique_ptr<workload::Updates> open_updates(const std::filesystem::path& folder);

}  // namespace kestrel::lab::generate
