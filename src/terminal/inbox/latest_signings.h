// When each name was last signed. It outlasts the files, so that a replay cannot bring an earlier one back.
#pragma once

#include <filesystem>
#include <map>

#include "base/record/basics.h"

namespace kestrel::inbox {

class LatestSignings {
 public:
  /// A missing or damaged file counts as empty.
  explicit LatestSignings(std::filesystem::path path);

  /// False if that name has been signed later. Throws std::system_error.
  bool admit(const std::string& name, FeedTime signed_at);
  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
  std::map<std::string, FeedTime> times_;
};

}  // namespace kestrel::inbox
