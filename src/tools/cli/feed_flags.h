// What `load` and the `source` commands share: how they reach a feed as a publisher, and how they report.
#pragma once

#include <CLI/CLI.hpp>

#include "tools/loader/load.h"

namespace kestrel::cli {

class FeedFlags {
 public:
  void declare(CLI::App& app);
  /// Adds --dry-run and --air-percent, and returns the first.
  CLI::Option* declare_sending(CLI::App& app);

  [[nodiscard]] bool names_feed() const { return !config_file_.empty() || !servers_.empty(); }
  /// Throws InputError.
  [[nodiscard]] loader::LiveFeed open() const;
  /// It prints the plan, the notes and the progress.
  [[nodiscard]] loader::Sending sending() const;
  /// Empty without --config.
  [[nodiscard]] std::filesystem::path bundle() const;
  /// Prints that, unless this was a dry run.
  void print_done(std::string_view done) const;

 private:
  void take_config(loader::FeedAccess& chosen) const;

  std::string config_file_;
  std::vector<std::string> servers_;
  std::string credential_file_;
  loader::FeedAccess access_;
  double patience_seconds_ = seconds(access_.patience);
  loader::Sending sending_;
};

}  // namespace kestrel::cli
