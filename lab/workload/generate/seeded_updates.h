// The updates of `consolidated`. Each batch is a function of the seed and its own number.
#pragma once

#include "lab/workload/generate/scenario.h"
#include "lab/workload/updates.h"

namespace kestrel::lab::generate {

std::unique_ptr<workload::Updates> seeded_updates(const Scenario& scenario);

}  // namespace kestrel::lab::generate
