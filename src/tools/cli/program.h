// What differs between the whole program and the receiver's, which has none of the servers' code.
#pragma once

#include <filesystem>

#include "kestrel/terminal.h"

namespace kestrel::cli {

/// Call first.
void prepare_process();
/// It fails if the output could not be written.
[[noreturn]] void end_process(int status);

// The receiver's program throws InputError for these.

/// A terminal that stands at that time or version of an archive.
std::unique_ptr<Terminal> archived_terminal(const std::filesystem::path& archive,
                                            std::optional<Timestamp> time,
                                            std::optional<std::int64_t> version,
                                            std::optional<std::int64_t> lineage);
std::filesystem::path archived_layouts(const std::filesystem::path& archive);
std::vector<std::string> feeds_upgrade_steps(const std::filesystem::path& server_file);

}  // namespace kestrel::cli
