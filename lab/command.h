// How a part of the lab adds its subcommands to kestrel-lab.
#pragma once

#include <CLI/CLI.hpp>
#include <vector>

namespace kestrel::lab {

/// Define one at namespace scope in the part's command.cpp. A subcommand's callback reports a failure by
/// throwing: CLI::RuntimeError for a bare exit code, or any std::exception for a message and code 1.
class Registration {
 public:
  using AddCommands = void (*)(CLI::App&);

  explicit Registration(AddCommands add) noexcept { all().push_back(add); }

  static std::vector<AddCommands>& all() {
    static std::vector<AddCommands> registered;
    return registered;
  }
};

}  // namespace kestrel::lab
