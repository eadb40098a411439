// `kestrel files`: signs files, airs them, and shows what a daemon has of them.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <set>

#include "base/os/clock.h"
#include "base/os/file.h"
#include "base/os/stop_signal.h"
#include "base/record/text.h"
#include "format/files/flow.h"
#include "server/settings/key_files.h"
#include "tools/admin/file_sender.h"
#include "tools/admin/manifest_file.h"
#include "tools/admin/operator_calls.h"
#include "tools/cli/file_list.h"
#include "tools/cli/subcommand.h"
#include "tools/upgrades/debian_package.h"

namespace kestrel::cli {
namespace {

/// Names the file in whatever `use` objects to.
void for_each_file(const std::vector<std::filesystem::path>& paths,
                   const std::function<void(const std::filesystem::path&)>& use) {
  for (const std::filesystem::path& path : paths) {
    try {
      if (file_size(path) > files::kMostFileBytes) throw InputError("a file may have at most 1 GiB");
      use(path);
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}: {}", path.string(), error.what()));
    }
  }
}

struct Files {
  std::vector<std::filesystem::path> paths;
  std::filesystem::path server_file;
  std::filesystem::path root_file;
  bool is_release = false;
  unsigned air_format = wire::kAirFormat;
  std::size_t packet_bytes = 1500;
  double share = 0.02;
  std::vector<std::string> channel_names;
  FileList received;
  void (Files::*action)() const = nullptr;

  CLI::Option* declare_signing(CLI::App& command) {
    command.add_option("files", paths, "Terminals save each under its name, without its folder")
        ->required()
        ->check(CLI::ExistingFile);
    CLI::Option* root = command.add_option("--root", root_file, "The feed's root.key, to sign them with");
    CLI::Option* release =
        command.add_flag("--release", is_release, "They are packages of the program, for sites to install");
    command.add_option("--air-format", air_format, "The format of the air that those read")
        ->check(CLI::Range(1, 255))
        ->needs(release->needs(root))
        ->capture_default_str();
    return root;
  }

  void declare(CLI::App& app) {
    app.require_subcommand(1);
    const auto add = [&](const char* name, decltype(action) chosen, const char* summary) {
      return app.add_subcommand(name, summary)->callback([this, chosen] { action = chosen; });
    };
    CLI::App* signing = add("sign", &Files::sign, "Write FILE.manifest, so that `send` needs no root key");
    declare_signing(*signing)->required();
    signing->add_option("--max-packet-bytes", packet_bytes, "The link's largest packet")
        ->check(CLI::Range(kMinPacketBytes, kMaxPacketBytes))
        ->capture_default_str();
    CLI::App* sending = add("send", &Files::send, "Air files again and again, until Ctrl-C");
    declare_signing(*sending);
    sending->add_option("--config", server_file, "Any server's server.toml")->required();
    sending->add_option("--share", share, "The most that they take of the link, and of any channel's cap")
        ->check(CLI::Range(0.0001, files::kMostShare))
        ->capture_default_str();
    sending->add_option("--channels", channel_names, "Air them on these alone, with commas between")
        ->delimiter(',')
        ->allow_extra_args(false);
    received.declare(app)->callback([this] { action = &Files::list; });
  }

  void list() const { received.print(); }

  [[nodiscard]] files::SignedFile signed_now(const std::filesystem::path& path, std::size_t packet) const {
    const settings::RootKey root = settings::read_root_key(root_file);
    files::Manifest draft{
        .name = path.filename(), .signed_at = os::wall_now(), .piece_bytes = files::piece_bytes_in(packet)};
    if (is_release) draft.release = upgrades::release_in(path, static_cast<std::uint8_t>(air_format));
    return files::sign_file(std::move(draft), os::read_file(path), root.feed, root.seed);
  }

  void sign() const {
    for_each_file(paths, [&](const std::filesystem::path& path) {
      fmt::print("Wrote {}\n", admin::write_manifest_beside(path, signed_now(path, packet_bytes)).string());
    });
  }

  [[nodiscard]] ChannelSet chosen_channels(const settings::ServerConfig& config) const {
    if (channel_names.empty()) return ChannelSet::every();
    const ChannelTable table = admin::live_schema(config).channels;
    ChannelSet chosen;
    for (const std::string& name : channel_names) {
      const std::optional<ChannelIndex> channel = table.find(name);
      if (!channel) throw InputError("the feed has no channel named " + in_quotes(name));
      chosen.add(*channel);
    }
    return chosen;
  }

  void send() const {
    const settings::ServerConfig config = settings::load_server_config(server_file);
    broadcast::AirSettings narrowest = config.air.settings;
    for (const auto& [channel, cap] : narrowest.channel_caps)
      narrowest.rate_bits_per_second = std::min(narrowest.rate_bits_per_second, cap);
    narrowest.fit_packets_to_rate();
    files::Carousel carousel(wire::random_seed().front());
    std::set<std::string> names;
    for_each_file(paths, [&](const std::filesystem::path& path) {
      const files::Manifest manifest = carousel.add(
          root_file.empty() ? admin::read_with_manifest(path) : signed_now(path, narrowest.max_packet_bytes),
          {config.feed, config.root_key});
      // No later signing could replace it until then.
      if (manifest.signed_at > os::wall_now() + std::chrono::hours(1))
        throw InputError("it was signed at a time that is still to come: set that machine's clock");
      if (!names.insert(manifest.name).second) throw InputError("another of the files has the same name");
    });
    const ChannelSet channels = chosen_channels(config);
    const double rate = share * static_cast<double>(config.air.settings.rate_bits_per_second) / 8;
    spdlog::info("A terminal needs at least {:.0f} s to get them all",
                 std::ceil(static_cast<double>(carousel.turn_bytes()) / rate));
    os::catch_stop_signals();
    admin::send_files(config, carousel, share, channels);
  }

  [[nodiscard]] int run() const {
    (this->*action)();
    return 0;
  }
};

const Subcommand<Files> kFiles("files", "Send files and releases to terminals, and show what has arrived");

}  // namespace
}  // namespace kestrel::cli
