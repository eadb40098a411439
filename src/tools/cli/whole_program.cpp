#include "server/etcd_log/rpc_process.h"
#include "tools/admin/upgrade_steps.h"
#include "tools/archive/past_terminal.h"
#include "tools/cli/program.h"

namespace kestrel::cli {

void prepare_process() { etcd_log::prepare_process_for_rpc(); }

void end_process(int status) { etcd_log::end_process(status); }

std::unique_ptr<Terminal> archived_terminal(const std::filesystem::path& archive,
                                            std::optional<Timestamp> time,
                                            std::optional<std::int64_t> version,
                                            std::optional<std::int64_t> lineage) {
  return archive::terminal_at(std::make_shared<archive::ArchiveReader>(archive), {time, version, lineage});
}

std::filesystem::path archived_layouts(const std::filesystem::path& archive) {
  return archive::firm_layout_folder(archive);
}

std::vector<std::string> feeds_upgrade_steps(const std::filesystem::path& server_file) {
  return admin::feed_steps(server_file);
}

}  // namespace kestrel::cli
