// `kestrel add-channel`: gives the keys under some prefixes a channel of their own, while the feed runs.
#include <fmt/core.h>

#include "tools/admin/operator_calls.h"
#include "tools/admin/revised_schema.h"
#include "tools/admin/settings_text.h"
#include "tools/admin/word_lists.h"
#include "tools/cli/subcommand.h"

namespace kestrel::cli {
namespace {

struct AddChannel {
  std::filesystem::path file;
  std::string name;
  std::vector<std::string> prefixes;
  bool no_wait = false;

  void declare(CLI::App& app) {
    app.add_option("name", name, "The new channel")->required();
    app.add_option("prefixes", prefixes, "It takes the keys that start with these, listed or not")
        ->required();
    app.add_option("--config", file, "Any server's server.toml")->required();
    app.add_flag("--no-wait", no_wait, "Do not wait until the keys have moved");
    app.footer(
        "Publishing goes on meanwhile, and the servers finish the move even if this command ends. A channel "
        "cannot be removed.");
  }

  [[nodiscard]] int run() const {
    const settings::ServerConfig config = settings::load_server_config(file);
    const bool has_seats = admin::live_seats(config).state.exists();
    const Schema schema = admin::change_schema(config, [&](const Schema& live) {
      Schema wanted = admin::with_channel(live, name, prefixes);
      if (has_seats && wanted != live) admin::require_no_shared_words(wanted);
      settings::check_room_for_channels(config.air.settings, wanted.channels);
      return wanted;
    });
    const ChannelIndex channel = schema.channels.find(name).value();
    fmt::print(
        "Channel {} is on air at {}. A terminal that chooses its channels needs this in its file:\n  {}",
        name, config.air.line_of(channel).address.to_string(), admin::feed_channels_text(schema.channels));
    if (has_seats)
      fmt::print(
          "Only seats with * have it. Grant it now with `kestrel seats apply` to the others that are to keep "
          "its keys.\n");
    if (no_wait) return 0;
    fmt::print(
        "Waiting until its keys have been copied and have aired. `kestrel status` shows how far that is.\n");
    static_cast<void>(std::fflush(stdout));
    admin::await_filling(config, channel);
    fmt::print("Channel {} now carries its keys.\n", name);
    return 0;
  }
};

const Subcommand<AddChannel> kAddChannel("add-channel", "Split a channel off a running feed");

}  // namespace
}  // namespace kestrel::cli
