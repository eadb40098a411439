#include "tools/admin/data_folder.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/config/settings_table.h"
#include "base/os/file.h"
#include "server/checkpoint/checkpoint.h"

namespace kestrel::admin {
namespace {

namespace fs = std::filesystem;

/// The id is in the name, so a copy of another folder over this one leaves both.
constexpr std::string_view kMarkPrefix = "feed-";

fs::path mark_of(const settings::ServerConfig& server) {
  return server.data_folder / (std::string(kMarkPrefix) + config::feed_id_text(server.feed));
}

std::optional<fs::path> find_foreign_file(const settings::ServerConfig& server) {
  if (!exists(server.data_folder)) return std::nullopt;
  const std::string own = mark_of(server).filename();
  for (const fs::directory_entry& file : fs::directory_iterator(server.data_folder)) {
    const std::string name = file.path().filename();
    if (name.starts_with(kMarkPrefix) && name.size() == own.size() && name != own) return file.path();
  }
  for (const checkpoint::CheckpointFile& file : checkpoint::list_checkpoints(server.checkpoint_folder())) {
    try {
      if (checkpoint::read_feed_of(file.path) != server.feed) return file.path;
    } catch (const std::runtime_error&) {
      // A damaged checkpoint counts as a lost one.
    }
  }
  return std::nullopt;
}

void refuse_another_feed(const settings::ServerConfig& server) {
  if (const std::optional<fs::path> file = find_foreign_file(server)) {
    throw InputError(fmt::format("{} holds the data of another feed, as {} shows. Move that folder away",
                                 server.data_folder.string(), file->filename().string()));
  }
}

void refuse_root_for_another_user(const settings::ServerConfig& server) {
  fs::path folder = absolute(server.data_folder);
  struct stat found {};
  while (stat(folder.c_str(), &found) != 0 && folder.has_relative_path()) folder = folder.parent_path();
  if (geteuid() != 0 || found.st_uid == 0) return;
  throw InputError(
      fmt::format("{} belongs to user {}, who could not read what root writes: run this as that user",
                  folder.string(), found.st_uid));
}

}  // namespace

void claim_data_folder(const settings::ServerConfig& server) {
  refuse_another_feed(server);
  if (exists(mark_of(server))) return;
  try {
    os::make_folder(server.data_folder);
    os::write_file(mark_of(server), {});
  } catch (const std::system_error& error) {
    spdlog::warn("{}", error.what());  // The others may need this disk's log, however full it is.
  }
}

void check_data_folder(const settings::ServerConfig& server) {
  refuse_another_feed(server);
  refuse_root_for_another_user(server);
}

}  // namespace kestrel::admin
