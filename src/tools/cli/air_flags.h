// The options of `create` and `plan` that describe the link, and the updates that it must carry.
#pragma once

#include <CLI/CLI.hpp>

#include "tools/admin/settings_text.h"
#include "tools/sizing/traffic.h"

namespace kestrel::cli {

/// Takes apart the value of an option, which has the `form` LEFT=RIGHT. Throws InputError.
std::pair<std::string, std::string> split_at_equals(const std::string& text, std::string_view form);

/// The options for the link's rate, its MTU, its channels' caps and the caches.
std::vector<CLI::Option*> declare_air(CLI::App& app, broadcast::AirSettings& air);
/// The text of the settings file if one is named, or else what the options stand for.
std::string settings_text(const std::string& file, const admin::FeedOptions& options);

struct TrafficFlags {
  double updates_per_second = 0;
  std::string sample_file;

  /// Gives the option for the rate.
  CLI::Option* declare(CLI::App& app);
  [[nodiscard]] sizing::Traffic read(const Schema& schema) const;
};

}  // namespace kestrel::cli
