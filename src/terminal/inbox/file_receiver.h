// Takes the packets of files out of a terminal's air, and runs an Inbox on a thread of its own, so that no
// answer waits for the disk.
#pragma once

#include <set>
#include <thread>

#include "base/os/waits.h"
#include "kestrel/packet_source.h"
#include "terminal/inbox/inbox.h"

namespace kestrel::inbox {

/// Safe to call from any thread.
class FileReceiver {
 public:
  explicit FileReceiver(InboxSettings settings) : settings_(std::move(settings)) {}

  /// Gives a source with all of those packets but the files'. It must not outlive the receiver.
  std::unique_ptr<PacketSource> tap(std::unique_ptr<PacketSource> source);
  /// Call once the terminal has its state folder.
  void start();
  /// Call before it gives that up.
  void stop() { thread_ = {}; }

  /// As the Inbox's.
  void follow(std::optional<PresentAir> air);
  void check_again(const std::string& name);

  struct Status {
    std::vector<FileStatus> files;
    std::string problem = "the folder is being checked";  ///< Empty while it can receive.
    std::optional<PresentAir> air;
  };
  [[nodiscard]] Status status() const;
  [[nodiscard]] const InboxSettings& settings() const { return settings_; }

 private:
  void offer(ByteView datagram);
  void receive(const std::stop_token& stop);

  InboxSettings settings_;
  os::Wakeup wakeup_;
  mutable std::mutex mutex_;
  std::vector<Bytes> arrived_;
  std::size_t arrived_bytes_ = 0;
  std::set<std::string> doubted_;
  Status status_;
  std::jthread thread_;
};

}  // namespace kestrel::inbox
