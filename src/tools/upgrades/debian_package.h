// Reads a Debian package with dpkg-deb. Nothing in it is run, and none of its paths, owners or modes is used.
#pragma once

#include <filesystem>

#include "format/files/release.h"

namespace kestrel::upgrades {

/// Both throw InputError unless it is a package with the program.
files::Release release_in(const std::filesystem::path& package, std::uint8_t air_format);
/// The bytes of /usr/bin/kestrel.
std::string program_in(const std::filesystem::path& package);

}  // namespace kestrel::upgrades
