// Records that nothing can compress, rewritten whole and uniformly.
#pragma once

#include <memory>

#include "lab/workload/generate/scenario.h"
#include "lab/workload/generate/source.h"

namespace kestrel::lab::generate {

std::unique_ptr<Source> hostile_source(const Scenario& scenario);

}  // namespace kestrel::lab::generate
