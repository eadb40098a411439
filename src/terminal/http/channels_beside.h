// The channels that the feed has had beside each limited token. A restore can undo a channel, whose keys then
// fall back into one that the token may read. The names alone would not show that.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "terminal/http/token_file.h"

namespace kestrel::http {

class ChannelsBeside {
 public:
  /// The file may be missing. Throws std::system_error.
  explicit ChannelsBeside(std::filesystem::path file);

  /// Notes the feed's present channels. Gives one that the token was kept from, if the feed no longer has it.
  std::optional<std::string> lost_to(const TokenEntry& token, const std::vector<std::string>& present);
  /// Writes what is new. Throws std::system_error, and may then be called again.
  void save();

 private:
  std::filesystem::path file_;
  std::map<std::string, std::set<std::string>> names_;  ///< By the token's digest.
  bool is_saved_ = true;
};

}  // namespace kestrel::http
