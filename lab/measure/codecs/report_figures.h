// What a workload's reports take, in bytes and in time.
#pragma once

#include <filesystem>

#include "server/store/store.h"

namespace kestrel::lab::codecs {

/// Plays the first `length` of the updates into the store, through the codec, and prints the figures.
void print_report_figures(store::Store& store, const std::filesystem::path& workload, Duration interval,
                          Duration length);

}  // namespace kestrel::lab::codecs
