// `kestrel token`: adds, removes and lists the tokens with which other machines call a daemon.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/os/file.h"
#include "base/record/text.h"
#include "terminal/http/token_file.h"
#include "tools/cli/subcommand.h"

namespace kestrel::cli {
namespace {

struct ChangeTokens {
  std::string action;
  std::string file;
  http::TokenEntry entry;
  bool is_same_holder = false;

  void declare(CLI::App& app) {
    app.add_option("action", action, "What to do")
        ->required()
        ->check(CLI::IsMember({"add", "remove", "list"}));
    app.add_option("name", entry.name, "Whose token it is");
    app.add_option("--tokens", file, "The file that `kestrel terminal --tokens` reads")->required();
    app.add_option("--channels", entry.channels,
                   "The channels that it may read, split by commas. Otherwise all")
        ->delimiter(',')
        ->allow_extra_args(false);
    app.add_flag("--same-holder", is_same_holder, "It gets what a removed token of that name has saved");
  }

  /// One name on each line. They stand apart, since a daemon refuses a file of tokens with anything else in
  /// it.
  [[nodiscard]] std::string removed_names() const {
    return std::filesystem::exists(file + ".removed") ? std::string(as_text(os::read_file(file + ".removed")))
                                                      : "";
  }
  [[nodiscard]] bool was_removed() const {
    return ('\n' + removed_names()).find('\n' + entry.name + '\n') != std::string::npos;
  }

  [[nodiscard]] std::vector<http::TokenEntry> load() const {
    if (action == "add" && !std::filesystem::exists(file)) return {};
    return http::parse_tokens(as_text(os::read_file(file)), file);
  }

  void save(const std::vector<http::TokenEntry>& tokens) const {
    const std::string text = http::tokens_text(tokens);
    http::parse_tokens(text, file);
    os::AtomicFile next(file);
    next.write(as_bytes(text));
    // The daemon may run as another user, and must go on reading the file whatever this one's umask is.
    if (struct stat old{}; stat(file.c_str(), &old) == 0) {
      const std::string partial = file + ".partial";
      std::ignore = chown(partial.c_str(), geteuid() == 0 ? old.st_uid : geteuid(), old.st_gid);
      std::filesystem::permissions(partial, std::filesystem::status(file).permissions());
    }
    next.commit();
  }

  int run() {
    if (action == "list") {
      for (const http::TokenEntry& token : load())
        fmt::print("{}: {}{}\n", token.name, fmt::join(token.channels, ", "),
                   token.channels.empty() ? "all channels" : "");
      return 0;
    }
    file = std::filesystem::weakly_canonical(file);  // A daemon may be reading what a link leads to.
    // Otherwise one command could put back a token that another has just removed.
    const os::Descriptor turn(
        open((file + ".lock").c_str(), O_CREAT | O_WRONLY | O_CLOEXEC, os::kPrivateFile),
        "cannot lock " + file);
    if (flock(turn.get(), LOCK_EX) != 0) os::throw_errno("cannot lock " + file);
    std::vector<http::TokenEntry> tokens = load();
    if (action == "remove") {
      if (std::erase_if(tokens, [&](const auto& token) { return token.name == entry.name; }) == 0)
        throw InputError("there is no token called " + in_quotes(entry.name));
      if (!was_removed()) os::write_file(file + ".removed", as_bytes(removed_names() + entry.name + '\n'));
      save(tokens);
      return 0;
    }
    if (was_removed() && !is_same_holder) {
      throw InputError("daemons keep the portfolios of the removed token " + in_quotes(entry.name) +
                       " under its name. Choose another, or give --same-holder");
    }
    const std::string secret = http::new_token_secret();
    entry.sha256 = http::digest_of_token(secret);
    tokens.push_back(entry);
    save(tokens);
    fmt::print("{}\n", secret);
    return 0;
  }
};

const Subcommand<ChangeTokens> kToken("token", "Add, remove or list the tokens of a terminal's desks");

}  // namespace
}  // namespace kestrel::cli
