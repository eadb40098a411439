// A temporary folder that goes away with its owner.
#pragma once

#include <cstdlib>
#include <filesystem>

#include "base/os/descriptor.h"

namespace kestrel::os {

class ScratchFolder {
 public:
  ScratchFolder() : ScratchFolder(std::filesystem::temp_directory_path()) {}
  explicit ScratchFolder(const std::filesystem::path& parent) {
    std::string name = parent / "kestrel-XXXXXX";
    if (mkdtemp(name.data()) == nullptr) throw_errno("cannot make " + name);
    path_ = name;
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  ~ScratchFolder() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace kestrel::os
