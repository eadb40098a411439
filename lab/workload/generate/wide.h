// A market of certificates and warrants, in which most updates move a price.
#pragma once

#include <memory>

#include "lab/workload/generate/scenario.h"
#include "lab/workload/generate/source.h"

namespace kestrel::lab::generate {

std::unique_ptr<Source> wide_source(const Scenario& scenario);

}  // namespace kestrel::lab::generate
