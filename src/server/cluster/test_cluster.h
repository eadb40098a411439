// Real supervisors and etcd members in this process, on loopback, for tests.
#pragma once

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <map>
#include <mutex>
#include <thread>

#include "base/os/clock.h"
#include "base/os/scratch_folder.h"
#include "server/cluster/permit.h"
#include "server/cluster/supervisor.h"

namespace kestrel::cluster {

inline constexpr Duration kTestPatience = std::chrono::seconds(90);

inline bool eventually(const std::function<bool()>& condition) {
  const Instant deadline = os::local_now() + kTestPatience;
  while (!condition()) {
    if (os::local_now() > deadline) return false;
    os::sleep_until(os::local_now() + std::chrono::milliseconds(10));
  }
  return true;
}

/// Differs with the version, and at every offset.
inline Bytes test_entry(Version version, std::size_t size = 600) {
  Bytes entry(size);
  for (std::size_t at = 0; at < size; ++at)
    entry[at] = static_cast<std::uint8_t>(version * 31 + at + at / 251);
  return entry;
}

class Recorder final : public etcd_log::LogListener {
 public:
  struct Heard {
    std::vector<Version> versions;
    std::map<Version, Bytes> entries;
    std::vector<etcd_log::LogHead> heads;
    Version first_kept = 0;
  };

  Recorder(etcd_log::ReplicatedLog& log, Version applied) : log_(log) { log.follow(applied, this); }
  Recorder(const Recorder&) = delete;
  Recorder& operator=(const Recorder&) = delete;
  ~Recorder() override { log_.follow(0, nullptr); }

  Heard heard() {
    const std::scoped_lock lock(mutex_);
    return heard_;
  }
  bool reaches(Version version) {
    return eventually([&] {
      const std::scoped_lock lock(mutex_);
      return heard_.entries.contains(version);
    });
  }

 private:
  void on_entry(Version version, ByteView entry) override {
    const std::scoped_lock lock(mutex_);
    heard_.versions.push_back(version);
    heard_.entries[version].assign(entry.begin(), entry.end());
  }
  void on_head(const etcd_log::LogHead& head) override {
    const std::scoped_lock lock(mutex_);
    heard_.heads.push_back(head);
  }
  void on_trimmed(Version first_kept) override {
    const std::scoped_lock lock(mutex_);
    heard_.first_kept = first_kept;
  }

  etcd_log::ReplicatedLog& log_;
  std::mutex mutex_;
  Heard heard_;
};

class TestCluster {
 public:
  static constexpr Lineage kLineage = 7;

  /// Nothing is permitted or started yet. The address is this process's own, so that ports never clash.
  explicit TestCluster(std::size_t servers) : supervisors_(servers) {
    const std::string host =
        inet_ntoa({htonl((127U << 24U) | (1U << 23U) | getpid())});  // NOLINT(*-mt-unsafe)
    base_.certificates = certify_by_secret(as_bytes("a test's secret"), host);
    for (std::size_t server = 0; server < servers; ++server) {
      const auto port = static_cast<std::uint16_t>(17000 + 2 * server);
      base_.members.push_back({.name = std::string(1, static_cast<char>('a' + server)),
                               .host = host,
                               .etcd_peer_port = port,
                               .supervisor_port = static_cast<std::uint16_t>(port + 1)});
    }
  }

  [[nodiscard]] std::size_t size() const { return supervisors_.size(); }
  [[nodiscard]] const std::filesystem::path& root() const { return root_.path(); }
  [[nodiscard]] std::filesystem::path folder(std::size_t server) const {
    return root() / std::to_string(server);
  }
  /// The newest.
  [[nodiscard]] std::filesystem::path member_folder(std::size_t server) const {
    std::filesystem::path newest;
    for (const auto& item : std::filesystem::directory_iterator(folder(server))) {
      if (item.is_directory()) newest = std::max(newest, item.path());
    }
    return newest;
  }
  [[nodiscard]] ClusterSettings settings(std::size_t server) const {
    ClusterSettings settings = base_;
    settings.self = server;
    settings.folder = folder(server);
    settings.discard_folder = folder(server) / "discarded";
    settings.memory_file = memory_.path() / std::to_string(server);
    settings.machine_mark = settings.memory_file.string() + "-mark";
    return settings;
  }

  etcd_log::ReplicatedLog& log(std::size_t server) { return supervisors_[server]->log(); }
  void start(std::size_t server) { supervisors_[server] = std::make_unique<Supervisor>(settings(server)); }
  [[nodiscard]] bool runs(std::size_t server) const { return supervisors_[server] != nullptr; }
  void stop(std::size_t server) { supervisors_[server].reset(); }
  void crash(std::size_t server) {
    signal_member(server, SIGKILL);
    stop(server);
  }
  void reboot(std::size_t server) {
    crash(server);
    remove(settings(server).memory_file);
  }
  void crash_all() {
    for (std::size_t server = 0; server < size(); ++server) signal_member(server, SIGKILL);
    for (std::size_t server = 0; server < size(); ++server) stop(server);
  }
  void start_all() {
    for (std::size_t server = 0; server < size(); ++server) {
      if (!supervisors_[server]) start(server);
    }
  }
  bool serves(std::size_t server) { return log(server).write_marker(kTestPatience).has_value(); }
  bool all_serve() {
    for (std::size_t server = 0; server < size(); ++server) {
      if (!serves(server)) return false;
    }
    return true;
  }
  bool says(std::size_t server, std::string_view words) {
    return eventually([&] { return supervisors_[server]->describe().find(words) != std::string::npos; });
  }

  /// Leaves server 0 holding epoch 1.
  void create() {
    permit_new_log(folder(0), kLineage, 0);
    start_all();
    ASSERT_TRUE(all_serve());
    ASSERT_EQ(log(0).take_over(0, 0, "a", kTestPatience), etcd_log::LogResult::kCommitted);
  }
  void append(std::size_t server, Version first, Version last) {
    for (Version version = first; version <= last; ++version) {
      ASSERT_EQ(log(server).append(1, version, test_entry(version), kTestPatience),
                etcd_log::LogResult::kCommitted);
    }
  }
  void expect_entries(std::size_t server, Version first, Version last) {
    Recorder recorder(log(server), first - 1);
    ASSERT_TRUE(recorder.reaches(last)) << "on server " << server;
    const Recorder::Heard heard = recorder.heard();
    for (Version version = first; version <= last; ++version) {
      ASSERT_EQ(heard.versions[version - first], version);
      ASSERT_EQ(heard.entries.at(version), test_entry(version));
    }
  }

  /// The server must be stopped for these three.
  void save_disk(std::size_t server) { copy_files(folder(server), root() / "saved"); }
  void roll_back_disk(std::size_t server) { copy_files(root() / "saved", folder(server)); }
  void empty_disk(std::size_t server) { remove_all(folder(server)); }

  /// Finds the member among this process's children.
  void signal_member(std::size_t server, int signal) const {
    for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
      std::ifstream children(thread.path() / "children");
      for (pid_t child = 0; children >> child;) {
        std::error_code gone;
        const auto home = std::filesystem::read_symlink("/proc/" + std::to_string(child) + "/cwd", gone);
        if (home.parent_path() != folder(server)) continue;
        kill(child, signal);
        // On a busy machine its threads go on for a while after the signal is sent.
        siginfo_t ignored{};
        if (signal == SIGSTOP) waitid(P_PID, child, &ignored, WSTOPPED | WEXITED | WNOWAIT);
      }
    }
  }

 private:
  static void copy_files(const std::filesystem::path& from, const std::filesystem::path& to) {
    remove_all(to);
    create_directory(to);
    for (const auto& item : std::filesystem::recursive_directory_iterator(from)) {
      const std::filesystem::path copy = to / item.path().lexically_relative(from);
      if (item.is_directory()) create_directory(copy);
      if (item.is_regular_file()) copy_file(item.path(), copy);
    }
  }

  os::ScratchFolder root_;
  os::ScratchFolder memory_{"/dev/shm"};
  ClusterSettings base_{.feed = 42};
  std::vector<std::unique_ptr<Supervisor>> supervisors_;
};

}  // namespace kestrel::cluster
