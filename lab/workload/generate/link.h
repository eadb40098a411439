// The link and its weather.
#pragma once

#include "lab/workload/generate/scenario.h"
#include "lab/workload/generate/text_file.h"

namespace kestrel::lab::generate {

void write_link(TextFile& out, const Scenario& scenario);

}  // namespace kestrel::lab::generate
