// `kestrel read`: records from the air, by key or by prefix.
#include <nlohmann/json.hpp>

#include "base/record/basics.h"
#include "terminal/http/json_forms.h"
#include "tools/cli/answer_csv.h"
#include "tools/cli/answer_text.h"
#include "tools/cli/daemon_replies.h"
#include "tools/cli/subcommand.h"
#include "tools/cli/terminal_flags.h"

namespace kestrel::cli {
namespace {

constexpr int kAnyNumber = CLI::detail::expected_max_vector_size;

struct Read {
  TerminalFlags terminal_flags;
  AnswerFlags flags;
  Request request;
  std::vector<std::string> fields;

  void declare(CLI::App& app) {
    // As an ordinary list, CLI11 would take the key "[A,B]" for two keys, and refuse a key after "--".
    auto* keys = app.add_option("keys", request.keys, "The keys to read")
                     ->expected(kAnyNumber, kAnyNumber)
                     ->allow_extra_args(false)
                     ->take_all();
    app.add_option_function<std::string>(
           "--prefix", [this](const std::string& text) { request.prefix = text; },
           "Read the keys that start with this instead")
        ->excludes(keys);
    app.add_option("--after", request.after, "Go on with a prefix's keys after this one");
    app.add_option("--limit", request.limit, "The most keys that a prefix gives")->capture_default_str();
    app.add_option("--fields", fields, "Field names, split by commas. Otherwise whole records")
        ->delimiter(',')
        ->allow_extra_args(false);
    terminal_flags.declare(app);
    flags.declare(app);
  }

  [[nodiscard]] std::string text_of(const Answer& answer) const {
    if (!flags.csv) return flags.json ? http::to_json(answer) : describe(answer);
    std::cerr << summarise(answer) << '\n';
    return to_csv(answer);
  }

  [[nodiscard]] int ask(const DaemonClient& daemon) const {
    nlohmann::json body = {{"keys", request.keys}, {"limit", request.limit}, {"after", request.after}};
    if (request.fields) body["fields"] = *request.fields;
    if (request.prefix) body["prefix"] = *request.prefix;
    const DaemonCall call{flags.watch ? "/v1/watch" : "/v1/read", {}, "application/json", body.dump()};
    const auto format = [&](const std::string& json) {
      return flags.json ? json : text_of(answer_from_json(json));
    };
    if (flags.watch) return flags.until_stopped(daemon, call, format);
    return flags.once(
        [&](const Wait& wait) { return std::pair(format(daemon.ask(call, wait, flags.pinned_time())), 0); });
  }

  int run() {
    if (request.keys.empty() && !request.prefix) throw InputError("name some keys, or give --prefix");
    if (!fields.empty()) request.fields = fields;
    if (const auto daemon = flags.find_daemon(terminal_flags)) return ask(*daemon);
    const std::optional<Timestamp> at = flags.pinned_time();
    const std::unique_ptr<Terminal> terminal = terminal_flags.open();
    if (!flags.watch) {
      return flags.once([&](const Wait& wait) {
        return std::pair(text_of(at ? terminal->pin(at).read(request, wait) : terminal->read(request, wait)),
                         0);
      });
    }
    return flags.until_stopped(
        [&, watch = terminal->watch(request)](const Wait& wait) -> std::optional<std::string> {
          const std::optional<WatchUpdate> update = watch.next(wait);
          if (!update) return {};
          return update->answer ? text_of(*update->answer) : flags.text_of(update->progress);
        });
  }
};

const Subcommand<Read> kRead("read", "Read records from the air, all at one version");

}  // namespace
}  // namespace kestrel::cli
