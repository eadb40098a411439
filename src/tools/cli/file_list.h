// `kestrel files list`.
#pragma once

#include <CLI/CLI.hpp>

namespace kestrel::cli {

class FileList {
 public:
  /// Adds the subcommand, and gives that.
  CLI::App* declare(CLI::App& files);
  void print() const;

 private:
  std::string daemon_ = "127.0.0.1:7800";
};

}  // namespace kestrel::cli
