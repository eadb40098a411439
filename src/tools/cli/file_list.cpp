#include "tools/cli/file_list.h"

#include <spdlog/spdlog.h>

#include "tools/upgrades/ask_daemon.h"

namespace kestrel::cli {

CLI::App* FileList::declare(CLI::App& files) {
  CLI::App* command = files.add_subcommand("list", "Show the files that a daemon has, or is receiving");
  command->add_option("--daemon", daemon_, "Its address")->envname("KESTREL_DAEMON")->capture_default_str();
  return command;
}

void FileList::print() const {
  const auto reply = upgrades::ask_daemon(config::HostPort::parse(daemon_), {.path = "/v1/files"});
  if (!reply || !reply->contains("files"))
    throw InputError(fmt::format("no daemon at {} lists its files without TLS or a token", daemon_));
  if (const std::string problem = reply->at("problem"); !problem.empty())
    spdlog::warn("No file is being received: {}", problem);
  for (const nlohmann::json& file : reply->at("files")) {
    const std::uint64_t bytes = file.at("bytes");
    const std::uint64_t received = file.at("received_bytes");
    std::string state = file.at("state");
    if (state == "receiving") state = fmt::format("{}%", 100 * received / std::max<std::uint64_t>(bytes, 1));
    if (state == "no_room") state = "no room";
    fmt::print("{:>7} {:>11} {}{}\n", state, bytes, file.at("name").get<std::string>(),
               file.contains("release") ? " (release " + file.at("release").get<std::string>() + ")" : "");
  }
}

}  // namespace kestrel::cli
