#include "tools/cli/air_flags.h"

#include "base/os/file.h"
#include "base/record/text.h"
#include "tools/importer/source_reader.h"

namespace kestrel::cli {
namespace {

/// Each use of the option names something, and gives it a number.
CLI::Option* declare_amounts(CLI::App& app, const std::string& name, const std::string& form,
                             const char* help,
                             const std::function<void(const std::string&, std::uint64_t)>& take) {
  const auto read = [=](const std::vector<std::string>& values) {
    for (const std::string& value : values) {
      const auto [subject, number] = split_at_equals(value, name + " " + form);
      std::uint64_t amount = 0;
      if (!CLI::detail::lexical_cast(number, amount))
        throw InputError(name + " wants a whole number, not " + in_quotes(number));
      take(subject, amount);
    }
  };
  return app.add_option_function<std::vector<std::string>>(name, read, help)
      ->type_name(form)
      ->allow_extra_args(false);
}

}  // namespace

std::pair<std::string, std::string> split_at_equals(const std::string& text, std::string_view form) {
  const std::size_t sign = text.find('=');
  if (sign == std::string::npos)
    throw InputError("wanted " + std::string(form) + ", found " + in_quotes(text));
  return {text.substr(0, sign), text.substr(sign + 1)};
}

std::vector<CLI::Option*> declare_air(CLI::App& app, broadcast::AirSettings& air) {
  const auto add = [&app](const char* name, auto& value, const char* help) {
    return app.add_option(name, value, help)->capture_default_str();
  };
  return {add("--rate", air.rate_bits_per_second, "The link's rate, in bits a second"),
          add("--max-packet-bytes", air.max_packet_bytes, "The link's MTU"),
          add("--cache-bytes", air.terminal_cache_bytes, "The size of a terminal's cache"),
          add("--design-loss", air.design_loss, "The share of packets that the link usually loses"),
          app.add_option_function<std::uint32_t>(
                 "--design-burst-ms",
                 [&air](std::uint32_t ms) { air.design_burst = std::chrono::milliseconds(ms); },
                 "The mean length of the link's bursts of loss")
              ->default_str(std::to_string(air.design_burst / std::chrono::milliseconds(1))),
          app.add_option_function<double>(
                 "--price-period", [&air](double span) { air.price_period = from_seconds(span); },
                 "The seconds in which keys and prices air")
              ->check(CLI::Range(1, 600))
              ->default_str(std::to_string(air.price_period / std::chrono::seconds(1))),
          declare_amounts(
              app, "--cap", "CHANNEL=RATE", "The most bits a second for one channel. May be repeated",
              [&air](const std::string& channel, std::uint64_t rate) { air.channel_caps[channel] = rate; }),
          declare_amounts(app, "--terminal", "CHANNEL,...=BYTES",
                          "A kind of terminal: its channels and its cache. May be repeated",
                          [&air](const std::string& channels, std::uint64_t bytes) {
                            air.terminal_kinds.push_back({CLI::detail::split(channels, ','), bytes});
                          })};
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
