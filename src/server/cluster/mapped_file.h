// A whole file as bytes, without copying it. Nobody may shorten it meanwhile.
#pragma once

#include <sys/mman.h>

#include "base/os/file.h"

namespace kestrel::cluster {

class MappedFile {
 public:
  explicit MappedFile(const std::filesystem::path& path) : size_(std::filesystem::file_size(path)) {
    if (size_ == 0) return;
    start_ = mmap(nullptr, size_, PROT_READ, MAP_PRIVATE, os::open_for_reading(path).get(), 0);
    if (start_ == MAP_FAILED) os::throw_errno("cannot map " + path.string());
  }
  MappedFile(const MappedFile&) = delete;
  MappedFile& operator=(const MappedFile&) = delete;
  ~MappedFile() {
    if (start_ != nullptr) munmap(start_, size_);
  }

  [[nodiscard]] ByteView bytes() const { return {static_cast<const std::uint8_t*>(start_), size_}; }

 private:
  std::size_t size_;
  void* start_ = nullptr;
};

}  // namespace kestrel::cluster
