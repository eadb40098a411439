// Records of 200 bytes that compress to about half, of which an update rewrites a quarter: `brief`, and
// the memos, which are as large and less regular.
#pragma once

#include <memory>

#include "lab/workload/generate/scenario.h"
#include "lab/workload/generate/source.h"

namespace kestrel::lab::generate {

std::unique_ptr<Source> brief_source(const Scenario& scenario);

}  // namespace kestrel::lab::generate
