// `kestrel server`: lists, adds, moves and removes the servers of a running feed.
#include <fmt/format.h>

#include "tools/admin/new_bundle.h"
#include "tools/admin/prepared_move.h"
#include "tools/admin/server_changes.h"
#include "tools/admin/settings_text.h"
#include "tools/cli/subcommand.h"

namespace kestrel::cli {
namespace {

struct ServerCommand {
  std::string action;
  std::string name;
  std::filesystem::path file;
  std::optional<std::string> host;
  std::optional<std::uint16_t> port;
  std::optional<std::string> site;
  std::filesystem::path bundle;
  std::filesystem::path authority;
  bool confirmed_off = false;
  bool toml = false;

  void declare(CLI::App& app) {
    app.add_option("action", action, "What to do")
        ->required()
        ->check(CLI::IsMember({"list", "add", "move", "remove"}));
    app.add_option("name", name, "The server's name");
    app.add_option("--config", file, "Any server's server.toml. A new bundle is modelled on its own")
        ->required();
    app.add_option("--host", host, "For add and move: its address or host name");
    app.add_option("--port", port, "For add and move: the first of its five ports. It stays, or is 7400");
    app.add_option("--site", site, "For add and move: its site");
    app.add_option("--out", bundle, "For add and move: a new folder for its bundle");
    app.add_option("--authority", authority,
                   "The folder with authority.key, unless that is beside the bundle");
    app.add_flag("--confirm-off", confirmed_off, "For move: its old machine is off for good");
    app.add_flag("--toml", toml, "For list: print the servers as settings");
  }

  [[nodiscard]] int run() const {
    const bool places = action == "add" || action == "move";
    if (name.empty() != (action == "list"))
      throw InputError(name.empty() ? "name the server to " + action : "list takes no name");
    if (places && bundle.empty()) throw InputError("name a new folder for the server's bundle with --out");
    if (!places && (host || port || site || !bundle.empty()))
      throw InputError("--host, --port, --site and --out are for add and move");
    admin::ServerChange change(settings::load_server_config(file));
    if (places) place(change);
    if (action == "remove") remove(change);
    if (action == "list") print(change.list());
    return 0;
  }

  void print(const config::ServerList& list) const {
    if (toml) return fmt::print("{}", admin::server_list_text(list));
    constexpr std::string_view kRow = "{:<12} {:<24} {}\n";
    fmt::print(kRow, "SERVER", "PUBLISHERS' ADDRESS", "SITE");
    for (const settings::ServerAddress& server : list.servers)
      fmt::print(kRow, server.name, config::HostPort{server.host, server.resp_port}.to_string(), server.site);
  }

  [[nodiscard]] settings::ServerAddress address_in(const config::ServerList& list) const {
    const std::optional<settings::ServerAddress> listed = config::find_server(list.servers, name);
    if (!listed && action == "move") throw InputError("the feed has no server called " + name);
    if (!host && action == "add") throw InputError("give the new server's address with --host");
    settings::ServerAddress server = listed.value_or(settings::ServerAddress{name});
    server.host = host.value_or(server.host);
    server.site = site.value_or(server.site);
    if (port || !listed) {
      std::uint16_t next = port.value_or(admin::FeedOptions().port);
      for (const auto& [key, each] : config::kServerPorts) server.*each = next++;
    }
    if (listed && action == "add" && server != *listed)
      throw InputError(name + " is one of the servers already. To give it another address, use move");
    if (config::is_loopback(server.host) != config::is_loopback(list.servers.front().host))
      throw InputError("the servers must be all on loopback or all off it");
    return server;
  }

  void place(admin::ServerChange& change) const {
    const settings::ServerAddress server = address_in(change.list());
    std::vector<settings::ServerAddress> servers = change.list().servers;
    const auto listed = std::ranges::find(servers, name, &settings::ServerAddress::name);
    if (listed == servers.end()) {
      servers.push_back(server);
    } else if (std::exchange(*listed, server) != server && !confirmed_off && !change.answers(name)) {
      throw InputError(name +
                       " does not answer. Start it, or make sure that its machine is off for good and add "
                       "--confirm-off");
    }
    change.check_size(servers);
    const bool stays = change.list().holds(server);
    const bool has_tls = settings::load_server_config(file).tls.has_value();
    if (has_tls && stays && action == "move" && change.answers(name)) {
      throw InputError(name +
                       " runs at that address, and a move revokes its certificate. Stop it first, or use add "
                       "for a second bundle");
    }
    const admin::NewBundle files(file, bundle, name, servers, authority);
    if (const auto old = config::find_server(change.list().servers, name);
        old && !confirmed_off &&
        std::tie(old->host, old->resp_port) != std::tie(server.host, server.resp_port)) {
      return prepare_move(change, files, *old, {change.list().revision, std::move(servers)});
    }
    change.commit(std::move(servers), files.serial());
    files.write(change.list());  // At once, since the others may need this server for a seed.
    // A change of the list notes the certificate itself.
    if (has_tls && stays) change.note({server, files.serial(), action == "move"});
    change.await_effect();
    fmt::print("{} is at {}. Copy {} there and start it. The feed is not healthy until it votes.\n", name,
               config::HostPort{server.host, server.resp_port}.to_string(), bundle.string());
  }

  /// The bundle's list has the present revision, so no server takes it for a later one.
  void prepare_move(const admin::ServerChange& change, const admin::NewBundle& files,
                    const settings::ServerAddress& old, const config::ServerList& list) const {
    const admin::NewBundle errand(file, admin::move_folder_of(bundle), name, change.list().servers,
                                  authority);
    errand.write(change.list());
    files.write(list);
    for (const std::string& serial : {errand.serial(), files.serial()}) {
      if (!serial.empty()) change.note({old, serial, false});
    }
    fmt::print(
        "Copy {} to its machine and start it. {} works at {} until then, and ends when the new one has taken "
        "its place.\n",
        bundle.string(), name, config::HostPort{old.host, old.resp_port}.to_string());
  }

  void remove(admin::ServerChange& change) const {
    std::vector<settings::ServerAddress> servers = change.list().servers;
    if (std::erase_if(servers, [&](const settings::ServerAddress& each) { return each.name == name; }) == 0)
      throw InputError("the feed has no server called " + name);
    change.commit(std::move(servers));
    change.await_effect();
    fmt::print("{} is removed. The servers are {}.\n", name, fmt::join(change.list().names(), ", "));
  }
};

const Subcommand<ServerCommand> kServerCommand("server",
                                               "List, add, move or remove the servers of a running feed");

}  // namespace
}  // namespace kestrel::cli
