#include "tools/admin/bundled_witnesses.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/os/file.h"

namespace kestrel::admin {

BundledWitnesses bundle_witnesses(std::vector<settings::Witness> witnesses,
                                  const std::filesystem::path& settings_file) {
  BundledWitnesses bundled{std::move(witnesses)};
  for (settings::Witness& witness : bundled.witnesses) {
    for (std::optional<std::filesystem::path>* file : {&witness.authority, &witness.token_file}) {
      if (!*file) continue;
      const std::filesystem::path within = file->value().lexically_normal().lexically_relative(
          absolute(settings_file).lexically_normal().parent_path());
      if (within.empty() || *within.begin() == "..") continue;
      bundled.files[within] = os::read_file(file->value());
      *file = within;
    }
  }
  return bundled;
}

std::map<std::string, BundledWitnesses> choose_witnesses(
    const settings::ServerConfig& feed, const std::filesystem::path& settings_file,
    const std::vector<std::filesystem::path>& earlier_files) {
  std::map<std::string, BundledWitnesses> earlier;
  for (const std::filesystem::path& file : earlier_files) {
    const settings::ServerConfig server = settings::load_server_config(file);
    if (!feed.witnesses.empty() || server.witnesses.empty()) continue;
    for (const settings::Witness& witness : server.witnesses) {
      if (!witness.behind || std::ranges::count(feed.air.destinations, *witness.behind) > 0) continue;
      throw InputError(
          fmt::format("the witness {} in {} is behind {}, to which the new feed does not send. Put the "
                      "[[witnesses]] that "
                      "you want in its settings",
                      witness.name, file.string(), witness.behind->to_string()));
    }
    earlier[server.name] = bundle_witnesses(server.witnesses, file);
  }
  const BundledWitnesses usual =
      earlier.empty() ? bundle_witnesses(feed.witnesses, settings_file) : earlier.begin()->second;
  std::map<std::string, BundledWitnesses> chosen;
  for (const settings::ServerAddress& server : feed.servers)
    chosen[server.name] = earlier.contains(server.name) ? earlier.at(server.name) : usual;
  return chosen;
}

}  // namespace kestrel::admin
