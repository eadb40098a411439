#include "server/settings/bundle_sync.h"

#include <future>
#include <set>

#include "base/os/file.h"
#include "server/settings/peer_key.h"

namespace kestrel::settings {
namespace {

std::vector<std::filesystem::path> starting_files(const ServerConfig& config) {
  std::vector files{config.signing_key_file, config.peer_key_file, config.popularity_file.value_or("")};
  if (config.tls) {
    for (const TlsFiles& tls : {*config.tls, among_servers(*config.tls)})
      files.insert(files.end(), {tls.authority, tls.certificate, tls.key});
  }
  for (const Witness& witness : config.witnesses)
    files.insert(files.end(), {witness.authority.value_or(""), witness.token_file.value_or("")});
  for (const auto& folder : {config.data_folder, config.checkpoint_folder(), config.log_folder()}) {
    std::error_code missing;
    for (const auto& item : std::filesystem::directory_iterator(folder, missing))
      files.push_back(item.path());
  }
  return files;
}

/// Empty if it succeeds, or if that path is closed to this user or takes no syncs.
std::string failure_to_sync(const std::filesystem::path& path) {
  try {
    os::sync_folder(path);  // It serves for a file as well.
  } catch (const std::system_error& error) {
    using enum std::errc;
    const std::error_code code = error.code();
    if (code != permission_denied && code != read_only_file_system && code != invalid_argument)
      return error.what();
  }
  return "";
}

}  // namespace

std::vector<std::string> sync_bundle(const ServerConfig& config, const std::filesystem::path& settings_file) {
  std::vector<std::filesystem::path> files = starting_files(config);
  files.push_back(settings_file);
  std::set<std::filesystem::path> paths;
  for (const std::filesystem::path& file : files) {
    std::error_code unreadable;
    if (!is_regular_file(file, unreadable)) continue;
    for (std::filesystem::path path : {absolute(file), canonical(file, unreadable)}) {
      for (; path.has_relative_path(); path = path.parent_path()) paths.insert({path, path.parent_path()});
    }
  }
  std::vector<std::future<std::string>> syncs;  // Together, so that a slow disk is waited for once.
  syncs.reserve(paths.size());
  for (const std::filesystem::path& path : paths)
    syncs.push_back(std::async(std::launch::async, failure_to_sync, path));
  std::vector<std::string> failures;
  for (std::future<std::string>& sync : syncs) {
    if (std::string failure = sync.get(); !failure.empty()) failures.push_back(std::move(failure));
  }
  return failures;
}

}  // namespace kestrel::settings
