// How each *_command.cpp file adds itself to the program.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <vector>

namespace kestrel::cli {

/// Of a server that has been moved or removed, and must not be started again.
inline constexpr int kDisplacedStatus = 3;

/// One object at namespace scope adds one subcommand:
///
///     struct Greet {
///       std::string name;
///       void declare(CLI::App& app) { app.add_option("name", name, "Whom to greet")->required(); }
///       int run() const { ... return 0; }
///     };
///     const Subcommand<Greet> kGreet("greet", "Say hello");
///
/// `run` returns the exit status. Whatever it throws is printed as one error message, with status 1.
template <typename Options>
class Subcommand;

struct SubcommandEntry {
  const char* name;
  const char* summary;
  /// Declares the options, and returns what to call once they are parsed.
  std::function<int()> (*declare)(CLI::App&);
};

inline std::vector<SubcommandEntry>& subcommand_entries() {
  static std::vector<SubcommandEntry> entries;
  return entries;
}

template <typename Options>
class Subcommand {
 public:
  Subcommand(const char* name, const char* summary) noexcept {
    subcommand_entries().push_back({name, summary, &declare});
  }

 private:
  static std::function<int()> declare(CLI::App& app) {
    auto options = std::make_shared<Options>();
    options->declare(app);
    return [options] { return options->run(); };
  }
};

}  // namespace kestrel::cli
