// The daemon keeps each user's layouts apart. Nobody's confirmation can change
// another user's total.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "base/os/socket_owner.h"

namespace kestrel::http {

struct LayoutFolders {
  std::filesystem::path firm;    ///< Read for everybody, and never written.
  std::filesystem::path own;     ///< Of the user who runs the daemon.
  std::filesystem::path others;  ///< Holds a folder for each other user.
  uid_t own_user = 0;

  /// Empty for a caller who is not known.
  [[nodiscard]] std::filesystem::path of(std::optional<uid_t> user) const {
    if (!user || os::may_be_anybody(*user)) return {};
    if (user == own_user && !own.empty()) return own;
    return others.empty() ? std::filesystem::path() : others / std::to_string(*user);
  }
};

}  // namespace kestrel::http
