// An empty file that each run of a server touches. Only the kernel sets the time of a file's last change, so
// neither a later run nor a copy of the file can leave the stamp that an earlier run saw.
#pragma once

#include <cstdint>
#include <filesystem>

namespace kestrel::cluster {

/// Zeros if there is no such file.
struct MarkStamp {
  std::uint64_t inode = 0;
  std::int64_t changed_ns = 0;

  bool operator==(const MarkStamp&) const = default;
};

enum class MarkUsers : std::uint8_t { kOwner, kAll };

MarkStamp stamp_of(const std::filesystem::path& mark);
/// Does nothing if it is there, or cannot be made.
void make_mark(const std::filesystem::path& mark, MarkUsers users);
/// Gives the new stamp, or the old one if it cannot be touched.
MarkStamp touch_mark(const std::filesystem::path& mark);
/// No other mark is relied on to show every user's runs.
bool is_open_to_all(const std::filesystem::path& mark);
/// Throws InputError if the mark is open to all, and this process still may not touch it.
void require_touchable(const std::filesystem::path& mark);

}  // namespace kestrel::cluster
