// When each name was last signed. It outlasts the files, so that a replay cannot bring an earlier one back.
#pragma once

#include <array>
#include <filesystem>
#include <map>

#include "base/record/basics.h"

namespace kestrel::inbox {

/// Its changes throw std::system_error.
class LatestSignings {
 public:
  /// A missing or damaged file counts as empty, and so does another feed's.
  LatestSignings(const std::filesystem::path& folder, FeedId feed);

  /// False if that name has been signed later.
  bool admit(const std::string& name, FeedTime signed_at);
  void set(const std::string& name, FeedTime signed_at);
  /// Forgets the signings of clocks that were ahead.
  void forget_after(FeedTime now);
  [[nodiscard]] std::array<std::filesystem::path, 2> paths() const { return {path_, feed_path_}; }

 private:
  void save() const;

  std::filesystem::path path_;
  std::filesystem::path feed_path_;  ///< Apart, so that a release of 0.7.0 can read the times.
  std::string feed_;
  std::map<std::string, FeedTime> times_;
};

}  // namespace kestrel::inbox
