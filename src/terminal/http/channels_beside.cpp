#include "terminal/http/channels_beside.h"

#include <algorithm>
#include <sstream>

#include "base/os/file.h"
#include "base/record/text.h"

namespace kestrel::http {

ChannelsBeside::ChannelsBeside(std::filesystem::path file) : file_(std::move(file)) {
  if (!exists(file_)) return;
  std::istringstream lines{std::string(as_text(os::read_file(file_)))};
  for (std::string digest, name; lines >> digest >> name;) names_[digest].insert(name);
}

std::optional<std::string> ChannelsBeside::lost_to(const TokenEntry& token,
                                                   const std::vector<std::string>& present) {
  if (token.channels.empty() || present.empty()) return std::nullopt;
  std::set<std::string>& others = names_[to_hex(as_text(token.sha256))];
  for (const std::string& name : present) is_saved_ = !others.insert(name).second && is_saved_;
  const auto lost = std::ranges::find_if(others, [&](const std::string& name) {
    return std::ranges::count(present, name) == 0 && std::ranges::count(token.channels, name) == 0;
  });
  return lost == others.end() ? std::nullopt : std::optional(*lost);
}

void ChannelsBeside::save() {
  if (is_saved_) return;
  std::ostringstream lines;
  for (const auto& [digest, names] : names_) {
    for (const std::string& name : names) lines << digest << ' ' << name << '\n';
  }
  os::write_file(file_, as_bytes(lines.str()), os::kPrivateFile);
  is_saved_ = true;
}

}  // namespace kestrel::http
