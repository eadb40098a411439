#include <cstdio>
#include <iostream>

#include "base/record/basics.h"
#include "tools/cli/file_list.h"
#include "tools/cli/program.h"
#include "tools/cli/subcommand.h"

namespace kestrel::cli {
namespace {

[[noreturn]] void refuse_in_receiver() {
  throw InputError("this program is the receiver's, so that needs the package `kestrel`");
}

struct ReceivedFiles {
  FileList list;

  void declare(CLI::App& app) { list.declare(*app.require_subcommand(1)); }
  [[nodiscard]] int run() const {
    list.print();
    return 0;
  }
};

const Subcommand<ReceivedFiles> kReceivedFiles("files", "Show the files that have arrived");

}  // namespace

void prepare_process() {}

void end_process(int status) {
  std::cout.flush();
  const bool is_lost = (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) && status == EXIT_SUCCESS;
  if (is_lost) std::cerr << "kestrel: the output could not be written\n";
  std::_Exit(is_lost ? EXIT_FAILURE : status);
}

std::unique_ptr<Terminal> archived_terminal(const std::filesystem::path& /*archive*/,
                                            std::optional<Timestamp> /*time*/,
                                            std::optional<std::int64_t> /*version*/,
                                            std::optional<std::int64_t> /*lineage*/) {
  refuse_in_receiver();
}

std::filesystem::path archived_layouts(const std::filesystem::path& /*archive*/) { refuse_in_receiver(); }

std::vector<std::string> feeds_upgrade_steps(const std::filesystem::path& /*server_file*/) {
  refuse_in_receiver();
}

}  // namespace kestrel::cli
