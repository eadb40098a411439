// What terminals ask for, and the operator's guess at it.
#pragma once

#include "lab/workload/generate/scenario.h"
#include "lab/workload/generate/source.h"

namespace kestrel::lab::generate {

void write_reads(TextFile& out, const Scenario& scenario, const std::vector<Readable>& records,
                 ReadFields fields);
void write_popularity(TextFile& out, const Scenario& scenario, const std::vector<Readable>& records);

}  // namespace kestrel::lab::generate
