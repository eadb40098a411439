// What a terminal keeps on disk: its version floor, its saved cache and its seat's changing keys.
// docs/formats/files.md has the formats.
#pragma once

#include <map>
#include <mutex>

#include "base/os/checked_file.h"
#include "base/os/forks.h"
#include "terminal/core/terminal_core.h"

namespace kestrel::runtime {

/// Throws std::runtime_error if that is a floor or a seat's keys, and this release cannot read it.
void check_state_file(const std::filesystem::path& file);

/// Holds the folder's lock. A missing or damaged file costs time and gives a warning, never an error, since
/// the core trusts no disk to be current. The floor and the cache may each be saved by a thread of its own.
/// A folder that has been deleted is made again by the next save.
class StateFolder {
 public:
  /// Throws if the folder cannot be made, or another terminal has it.
  StateFolder(const std::filesystem::path& folder, FeedId feed);
  ~StateFolder();

  core::Remembered load_floor();
  /// Whether it is safely on disk.
  bool save_floor(const core::Remembered& remembered);

  /// What the seat has learnt from the air.
  Bytes load_learnt();
  void save_learnt(ByteView learnt);

  /// False if the file was damaged. The core then holds a part of it, and has to be thrown away.
  bool restore_cache(core::TerminalCore& core);
  /// `fill` writes the pieces. Only after it returns does this wait for the disk.
  void save_cache(const std::function<void(os::CheckedFileWriter&)>& fill);

  [[nodiscard]] std::vector<std::string> warnings() const;

 private:
  /// Runs an action, and keeps its failure as the one warning about that subject.
  bool attempt(const std::string& subject, const std::function<void()>& action);

  /// Makes the folder and locks it, unless it is still the one that is locked. Throws if it cannot.
  void occupy();

  std::filesystem::path folder_;  ///< Absolute, since the program may change its working directory.
  std::mutex occupying_;          ///< Guards `lock_`.
  os::UninheritedDescriptor lock_;
  std::filesystem::path floor_file_;
  std::filesystem::path cache_file_;
  std::filesystem::path learnt_file_;
  mutable std::mutex mutex_;
  std::map<std::string, std::string> warnings_;
};

}  // namespace kestrel::runtime
