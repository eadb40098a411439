// The witnesses that go into a new bundle, with their files.
#pragma once

#include <map>

#include "server/settings/server_config.h"

namespace kestrel::admin {

struct BundledWitnesses {
  std::vector<settings::Witness> witnesses;      ///< With paths as the bundle's settings are to give them.
  std::map<std::filesystem::path, Bytes> files;  ///< By their paths within the bundle.
};

/// Takes along the files that are in the folder of `settings_file`, and leaves the others where they are.
BundledWitnesses bundle_witnesses(std::vector<settings::Witness> witnesses,
                                  const std::filesystem::path& settings_file);

/// For each of the new feed's servers, by name: the witnesses in its settings, or else those of its earlier
/// bundle among `earlier_files`, or else any earlier bundle's. Throws InputError if they do not fit its air.
std::map<std::string, BundledWitnesses> choose_witnesses(
    const settings::ServerConfig& feed, const std::filesystem::path& settings_file,
    const std::vector<std::filesystem::path>& earlier_files);

}  // namespace kestrel::admin
