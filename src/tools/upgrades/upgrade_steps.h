// The steps of an upgrade by hand from the last release, as far as they apply to one feed or desk.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

namespace kestrel::upgrades {

using Steps = std::vector<std::string>;
using FeedSteps = std::function<Steps(const std::filesystem::path& server_file)>;

/// `path` is a server.toml or a terminal.toml, the folder of one, or a folder of bundles. Throws InputError.
std::string upgrade_steps_text(const std::filesystem::path& path, const FeedSteps& feed_steps);

}  // namespace kestrel::upgrades
