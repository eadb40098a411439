#include "tools/cli/air_flags.h"

#include "base/os/file.h"
#include "tools/importer/source_reader.h"

namespace kestrel::cli {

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
  if (!sample_file.empty())
    traffic.sample = importer::read_sample_updates(importer::InputFile(sample_file), schema);
  return traffic;
}

}  // namespace kestrel::cli
