// A feed's `kestrel serve` processes.
#pragma once

#include <map>
#include <memory>

#include "lab/bench/link/link.h"
#include "lab/bench/run/network.h"
#include "lab/bench/run/process.h"

namespace kestrel::lab::bench {

class Servers {
 public:
  /// Creates the feed in `folder`, and starts nothing. `saved` is empty, or a folder that keeps a copy of the
  /// new feed, which later runs start from.
  Servers(const std::filesystem::path& workload, const workload::LinkProfile& link, const Network& network,
          std::filesystem::path folder, const std::filesystem::path& saved, bool encrypted);

  [[nodiscard]] std::size_t size() const { return processes_.size(); }
  /// For publishers.
  [[nodiscard]] os::UdpAddress address(std::size_t server) const;
  /// Of those that have not been killed.
  [[nodiscard]] std::map<std::size_t, os::UdpAddress> addresses() const;
  [[nodiscard]] std::filesystem::path terminal_file() const { return folder_ / "terminal.toml"; }
  [[nodiscard]] std::filesystem::path settings_file() const { return bundle(0) / "server.toml"; }
  [[nodiscard]] std::filesystem::path data_folder(std::size_t server) const {
    return bundle(server) / "data";
  }

  /// The sockets that a link needs: an uplink for each server that has its own host, and otherwise just one.
  [[nodiscard]] std::vector<link::Uplink> open_uplinks() const;
  [[nodiscard]] static os::UdpSender open_downlink();

  /// For the servers that start from now on.
  void set_air(std::string_view setting, double value);
  void start(std::size_t server);
  /// With its etcd member, as a crash would.
  void kill(std::size_t server);
  /// Null if it has been killed.
  [[nodiscard]] Process* process(std::size_t server) const { return processes_[server].get(); }

  /// Notes the servers' use of the machine, starts again any that ended by itself, and says how each did.
  std::vector<std::string> supervise();
  [[nodiscard]] std::uint64_t peak_resident_bytes() const { return peak_resident_bytes_; }
  /// The most that one process has used.
  [[nodiscard]] Duration processor_time() const { return processor_time_; }
  /// Nothing if the feed was copied.
  [[nodiscard]] std::optional<Duration> creating_time() const { return creating_time_; }

 private:
  [[nodiscard]] std::filesystem::path bundle(std::size_t server) const;
  void create(const std::filesystem::path& schema, const CommandLine& options,
              const std::filesystem::path& saved);

  const Network& network_;
  std::filesystem::path folder_;
  std::vector<std::unique_ptr<Process>> processes_;
  std::uint64_t peak_resident_bytes_ = 0;
  Duration processor_time_{};
  std::optional<Duration> creating_time_;
};

}  // namespace kestrel::lab::bench
