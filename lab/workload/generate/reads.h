// What terminals ask for, and the operator's guess at it.
#pragma once

#include <span>

#include "lab/workload/generate/scenario.h"
#include "lab/workload/generate/source.h"

namespace kestrel::lab::generate {

/// Each of the `audiences` is what an equal, consecutive share of the terminals may read.
void write_reads(TextFile& out, const Scenario& scenario, std::span<const std::vector<Readable>> audiences,
                 ReadFields fields);
void write_popularity(TextFile& out, const Scenario& scenario, const std::vector<Readable>& records);

}  // namespace kestrel::lab::generate
