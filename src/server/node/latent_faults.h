// What is wrong with a server that works for now, and would show only at the next crash or restart.
#pragma once

#include <array>
#include <mutex>

#include "server/node/node_context.h"

namespace kestrel::node {

class LatentFaults {
 public:
  /// `data_folder` is the folder that the server has open. Both must outlive it.
  LatentFaults(NodeContext& node, const os::Descriptor& data_folder);

  /// These two are for one thread alone. Call the first often.
  void look(Instant now, bool has_heard_later_list);
  /// Throws InputError if the server could not go on with the key in its file. It then keeps the good one on
  /// disk.
  void judge_key_file(const settings::ServerConfig& config);

  /// Each is to follow the server's name in a sentence. Safe to call from any thread.
  [[nodiscard]] std::vector<std::string> list() const;
  /// Whether one of them is that another server has a later list than the log's. Likewise safe.
  [[nodiscard]] bool has_outdated_list() const;

 private:
  enum Kind : std::uint8_t { kKeyFile, kDataFolder, kDeafness, kPublishers, kServers, kKinds };

  /// Empty once the fault is gone.
  void note(Kind kind, const std::string& fault);
  [[nodiscard]] std::string deafness();
  void mind_spare_key(bool may_take_it);
  void keep_good_key() const;
  void note_bad_key(std::uint32_t serial, std::uint32_t current);
  void accept_key_file();

  NodeContext& node_;
  const os::Descriptor& data_folder_;
  Instant next_look_;
  std::uint32_t spare_serial_ = 1;  ///< No key is retired below the first, so that needs no spare.
  int outdated_looks_ = 0;
  struct Ear {
    std::uint64_t own_blocks = 0;
    Version heard_by_any = 0;
    int deaf_looks = 0;
  };
  ByChannel<Ear> ears_{};

  mutable std::mutex mutex_;
  std::array<std::string, kKinds> faults_;
};

}  // namespace kestrel::node
