#include "server/settings/names.h"

#include <fmt/format.h>

#include <algorithm>

namespace kestrel::settings {

std::string fault_in_name(const std::string& name) {
  constexpr std::size_t kMaxNameBytes = 64;
  const bool plain = std::ranges::all_of(name, [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '_' || letter == '.';
  });
  if (plain && !name.empty() && name.size() <= kMaxNameBytes && name[0] != '.' && name[0] != '-') return {};
  return fmt::format("wanted up to {} letters, digits, dots, dashes and underscores, found \"{}\"",
                     kMaxNameBytes, name);
}

std::string read_name(const config::SettingsTable& table, std::string_view key,
                      std::set<std::string>& taken) {
  std::string name = table.text(key);
  if (const std::string fault = fault_in_name(name); !fault.empty()) table.refuse(key, fault);
  if (!taken.insert(name).second) table.refuse(key, fmt::format("\"{}\" is used twice", name));
  return name;
}

}  // namespace kestrel::settings
