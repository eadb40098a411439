// Judges a recorded run. docs/formats/bench.md defines every figure.
#pragma once

#include "lab/bench/check/histogram.h"
#include "lab/bench/recording/event_log.h"
#include "lab/workload/updates.h"

namespace kestrel::lab::check {

/// Throws InputError if the recording is incomplete.
Result check_run(const std::filesystem::path& workload, const recording::RunFolder& run);
/// The same, for a caller that has the workload's updates open.
Result check_run(const std::filesystem::path& workload, const workload::Updates& updates,
                 const recording::RunFolder& run);

/// As JSON, or as one figure a line.
void print_result(const Result& result, bool as_json);

}  // namespace kestrel::lab::check
