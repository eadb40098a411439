// What `create` and `plan` read: a market's records, the link's settings, and the updates to size it under.
#pragma once

#include <CLI/CLI.hpp>

#include "tools/admin/settings_text.h"
#include "tools/importer/import_options.h"
#include "tools/sizing/traffic.h"

namespace kestrel::cli {

struct Market {
  Schema schema;  ///< With its groups chosen, and the options for its files.
  importer::RecordSet records;

  [[nodiscard]] store::Store build_store() const;
};

/// An empty name gives a market without records. Prints the importer's notes. Throws InputError.
Market read_market(const std::string& schema_json, const std::string& records_file,
                   const importer::ImportOptions& options, std::size_t cache_bytes);

/// The options for the link's rate, its MTU and the cache.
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
