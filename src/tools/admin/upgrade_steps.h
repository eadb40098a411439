// Which of the changelog's steps for an upgrade from the last release apply to one feed or desk. It changes
// nothing, and needs no running server.
#pragma once

#include <filesystem>
#include <string>

namespace kestrel::admin {

/// `path` is a server.toml or a terminal.toml, the folder of one, or a folder of bundles. Throws InputError.
std::string upgrade_steps_text(const std::filesystem::path& path);

}  // namespace kestrel::admin
