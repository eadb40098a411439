// A register of companies: mostly text, with keys that come and go and links that move.
#pragma once

#include <memory>

#include "lab/workload/generate/scenario.h"
#include "lab/workload/generate/source.h"

namespace kestrel::lab::generate {

std::unique_ptr<Source> registry_source(const Scenario& scenario);

}  // namespace kestrel::lab::generate
