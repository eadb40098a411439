// What a workload's reports take, in bytes and in time.
#pragma once

#include <filesystem>

#include "store/store.h"

namespace kestrel::lab {

/// Plays the first `length` of the updates into the store, through the codec, and prints the figures.
void print_report_figures(Store& store, const std::filesystem::path& workload, Duration interval,
                          Duration length);

}  // namespace kestrel::lab
