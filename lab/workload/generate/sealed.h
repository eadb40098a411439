// Records that nothing can compress, of which a skewed stream of updates rewrites one half at a time.
#pragma once

#include <memory>

#include "lab/workload/generate/scenario.h"
#include "lab/workload/generate/source.h"

namespace kestrel::lab::generate {

std::unique_ptr<Source> sealed_source(const Scenario& scenario);

}  // namespace kestrel::lab::generate
