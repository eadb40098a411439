// A file that many threads read at once, each at a place of its own.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>

#include "base/os/descriptor.h"

namespace kestrel::lab::workload {

class LargeFile {
 public:
  /// Throws InputError.
  explicit LargeFile(std::filesystem::path path);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] std::uint64_t size() const { return size_; }
  /// Replaces `text` with the bytes from `begin` to `end`.
  void read(std::uint64_t begin, std::uint64_t end, std::string& text) const;

  /// The file is cut into this many slices of a few megabytes, with no regard for its lines.
  [[nodiscard]] std::size_t slices() const { return (size_ + kSliceBytes - 1) / kSliceBytes; }
  /// Hands over each slice with its number and its place in the file, on many threads and in no order.
  void for_each_slice(const std::function<void(std::size_t, std::uint64_t, std::string_view)>& reader) const;

  static constexpr std::uint64_t kSliceBytes = std::uint64_t{2} << 20U;

 private:
  std::filesystem::path path_;
  os::Descriptor file_;
  std::uint64_t size_ = 0;
};

}  // namespace kestrel::lab::workload
