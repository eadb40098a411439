// Records that nothing can compress, rewritten whole and uniformly.
#pragma once

#include <memory>

#include "lab/generate/scenario.h"
#include "lab/generate/source.h"

namespace kestrel::lab::generate {

std::unique_ptr<Source> hostile_source(const Scenario& scenario);

}  // namespace kestrel::lab::generate
