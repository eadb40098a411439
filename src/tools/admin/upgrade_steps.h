// Which of the changelog's steps for an upgrade from the last release apply to one feed.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace kestrel::admin {

/// It reads that server's disk, whether or not it is running, and changes nothing. Throws InputError.
std::vector<std::string> feed_steps(const std::filesystem::path& server_file);

}  // namespace kestrel::admin
