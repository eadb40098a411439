// A trading session: quotes, trades, chain requotes, listings and delistings.
#pragma once

#include <memory>

#include "lab/workload/generate/scenario.h"
#include "lab/workload/generate/source.h"

namespace kestrel::lab::generate {

std::unique_ptr<Source> market_source(const Scenario& scenario);

}  // namespace kestrel::lab::generate
