// The names of servers and publishers. They go into folder names, etcd's options, logs and the air.
#pragma once

#include <set>

#include "base/config/settings_table.h"

namespace kestrel::settings {

/// Empty for a good name.
std::string fault_in_name(const std::string& name);
/// Adds it to `taken`. Throws InputError.
std::string read_name(const config::SettingsTable& table, std::string_view key, std::set<std::string>& taken);

}  // namespace kestrel::settings
