#include "tools/cli/market_file.h"

#include "base/os/file.h"
#include "server/store/store_builder.h"
#include "tools/cli/import_flags.h"
#include "tools/importer/choose_groups.h"
#include "tools/importer/read_records.h"
#include "tools/importer/saved_options.h"

namespace kestrel::cli {

store::Store Market::build_store() const {
  store::StoreBuilder builder(schema);
  for (std::size_t index = 0; index < records.size(); ++index) builder.add(records.row(index));
  return builder.finish();
}

Market read_market(const std::string& schema_json, const std::string& records_file,
                   const importer::ImportOptions& options, std::size_t cache_bytes) {
  Schema schema = schema_from_json(schema_json);
  importer::ImportedFile imported;
  if (records_file.empty()) {
    imported.options = importer::options_to_json(schema, options);
  } else {
    imported = importer::read_records(records_file, schema, options);
    print_notes(imported.notes);
    schema = importer::schema_for_records(schema_json, imported.records, cache_bytes);
  }
  schema.import = imported.options;
  check_schema(schema);
  return {std::move(schema), std::move(imported.records)};
}

std::vector<CLI::Option*> declare_air(CLI::App& app, broadcast::AirSettings& air) {
  const auto add = [&app](const char* name, auto& value, const char* help) {
    return app.add_option(name, value, help)->capture_default_str();
  };
  return {add("--rate", air.rate_bits_per_second, "The link's rate, in bits a second"),
          add("--max-packet-bytes", air.max_packet_bytes, "The link's MTU"),
          add("--cache-bytes", air.terminal_cache_bytes, "The size of a terminal's cache")};
}

std::string settings_text(const std::string& file, const admin::FeedOptions& options) {
  std::string text =
      file.empty() ? admin::feed_settings_text(options) : std::string(as_text(os::read_file(file)));
  if (text.starts_with("\xEF\xBB\xBF")) text.erase(0, 3);
  return text;
}

CLI::Option* TrafficFlags::declare(CLI::App& app) {
  constexpr int kMostUpdatesPerSecond = 2'000'000;
  CLI::Option* rate = app.add_option("--updates-per-second", updates_per_second,
                                     "How many records change in a second, for the expected waits");
  rate->check(CLI::Range(0, kMostUpdatesPerSecond));
  app.add_option("--updates", sample_file,
                 "A CSV file of sample updates, one a row. An empty cell changes nothing")
      ->check(CLI::ExistingFile)
      ->needs(rate);
  return rate;
}

sizing::Traffic TrafficFlags::read(const Schema& schema) const {
  sizing::Traffic traffic{updates_per_second};
  if (!sample_file.empty()) traffic.sample = importer::read_updates(sample_file, schema).records;
  return traffic;
}

}  // namespace kestrel::cli
