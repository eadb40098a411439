// `kestrel files`: signs files, airs them, and shows what a daemon has of them.
#include <fmt/format.h>

#include "base/os/clock.h"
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

struct Files {
  std::vector<std::filesystem::path> paths;
  std::filesystem::path server_file;
  std::filesystem::path root_file;
  bool is_release = false;
  bool allows_future = false;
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
    sending->add_flag("--signed-ahead", allows_future,
                      "Air a release with a future time, for sites of 0.7.0 that have heard one before");
    received.declare(app)->callback([this] { action = &Files::list; });
  }

  void list() const { received.print(); }

  [[nodiscard]] std::vector<admin::FileSource> sources(std::size_t packet) const {
    std::vector<admin::FileSource> all;
    for (const std::filesystem::path& path : paths) {
      std::optional<admin::FileSource::Signer> signer;
      if (!root_file.empty()) signer = {settings::read_root_key(root_file), packet};
      if (signer && is_release) {
        signer->release = admin::naming_file(
            path, [&] { return upgrades::release_in(path, static_cast<std::uint8_t>(air_format)); });
      }
      all.emplace_back(path, std::move(signer));
    }
    return all;
  }

  void sign() const {
    for (const admin::FileSource& file : sources(packet_bytes))
      fmt::print("Wrote {}\n", admin::write_manifest_beside(file.path(), file.sign(os::wall_now())).string());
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
    std::vector<admin::FileSource> all = sources(narrowest.max_packet_bytes);
    const ChannelSet channels = chosen_channels(config);
    os::catch_stop_signals();
    admin::send_files(config, std::move(all), {share, channels, allows_future});
  }

  [[nodiscard]] int run() const {
    (this->*action)();
    return 0;
  }
};

const Subcommand<Files> kFiles("files", "Send files and releases to terminals, and show what has arrived");

}  // namespace
}  // namespace kestrel::cli
