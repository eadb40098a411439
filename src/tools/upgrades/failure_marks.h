// The packages that have failed at this site, or that its owner has left. They go by content, so no signing
// brings one back. Failures of the disk throw std::system_error.
#pragma once

#include <filesystem>

#include "format/files/manifest.h"

namespace kestrel::upgrades {

class FailureMarks {
 public:
  /// `folder` is the installer's own. It takes over the marks of 0.7.0 there, which went by signing.
  FailureMarks(const std::filesystem::path& folder, const files::Trust& trust);

  void add(const files::Manifest& release) const;
  /// For what a user may have done instead. The second time marks it, and gives true.
  [[nodiscard]] bool suspect(const files::Manifest& release) const;
  [[nodiscard]] bool has(const files::Manifest& release) const;

 private:
  [[nodiscard]] std::filesystem::path mark_of(const files::Manifest& release) const;

  std::filesystem::path marks_;
};

}  // namespace kestrel::upgrades
