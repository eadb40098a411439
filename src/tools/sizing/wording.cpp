#include "tools/sizing/wording.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/record/text.h"

namespace kestrel::sizing {
namespace {

using namespace std::chrono_literals;

std::string megabytes(auto bytes) {
  const double count = static_cast<double>(bytes) / 1e6;
  return fmt::format("{:.{}f} MB", count, std::abs(count) < 1 ? 2 : 1);
}

std::string megabits(auto bits) { return fmt::format("{:.3g} Mbit/s", static_cast<double>(bits) / 1e6); }

std::string span(Duration time) {
  return time < std::chrono::milliseconds(50) ? "none" : fmt::format("{:.1f} s", seconds(time));
}

std::string traffic(const Forecast& forecast) {
  if (forecast.updates_per_second <= 0) return "no updates";
  return fmt::format("{:.0f} {}updates a second", forecast.updates_per_second,
                     forecast.sampled ? "" : "made-up ");
}

std::string overload(const Forecast& forecast) {
  return fmt::format(
      "The link cannot carry {}: their changes alone take {} of its {}, and need parity and repair.\n"
      "Publishers would be refused. Raise --rate, or publish fewer updates or fields.\n",
      traffic(forecast), megabits(forecast.change_bits_per_second), megabits(forecast.rate_bits_per_second));
}

/// It comes before all else, since a valuation is the main job.
std::string valuation_warning(const Forecast& forecast) {
  if (!forecast.valuation_excess) return "";
  const ValuationExcess& excess = *forecast.valuation_excess;
  return fmt::format(
      "{}: the keys and the groups that it reads take {}, which is too much for a cache of {}.\n"
      "Their largest field is {}, with about {}. Raise --cache-bytes, leave that field out, or divide the "
      "market "
      "into channels.\n",
      excess.total_waits ? "A valuation will wait for the air" : "A valuation will go without names",
      megabytes(excess.bytes), megabytes(excess.cache_bytes), in_quotes(excess.largest_field),
      megabytes(excess.largest_bytes));
}

std::string fit(const Forecast& forecast) {
  const double headroom = forecast.outlook.headroom;
  return fmt::format(
      fmt::runtime(headroom >= 0 ? "fits a cache of {} with {} to spare" : "passes a cache of {} by {}"),
      megabytes(forecast.cache_bytes), megabytes(std::abs(headroom)));
}

std::string advice(const Forecast& forecast) {
  if (forecast.cache_to_fit == forecast.cache_bytes)
    return "The market fits. A faster --rate would shorten the waits from power-on.\n";
  const std::string cache = fmt::format("give terminals --cache-bytes {}", forecast.cache_to_fit);
  if (forecast.outlook.headroom >= 0)
    return fmt::format("The market only just fits. To leave it room to grow, {}.\n", cache);
  return fmt::format(
      "The market does not fit. For first reads with no wait, {},\n"
      "or leave out {} of records or fields. A faster --rate shortens every wait.\n",
      cache, megabytes(-forecast.outlook.headroom));
}

std::string channels_table(const Forecast& forecast) {
  constexpr std::string_view kRow = "{:<20}{:>10}{:>11}{:>16}{:>16}{:>9}\n";
  if (forecast.channels.empty()) return "";
  std::string text =
      "\n" + fmt::format(kRow, "Channel", "Records", "On air", "Changes", "All its air", "Cycle");
  for (const ChannelForecast& channel : forecast.channels) {
    text += fmt::format(kRow, channel.name, channel.records, megabytes(channel.market_bytes),
                        megabits(channel.change_bits_per_second), megabits(channel.air_bits_per_second),
                        span(channel.cycle));
  }
  return text;
}

std::string terminals_table(const Forecast& forecast) {
  constexpr std::string_view kRow = "{:<12}{:>11}{:>13}{:>15}  {}\n";
  if (forecast.terminals.empty()) return "";
  std::string text = "\nA first read, on each kind of terminal\n" +
                     fmt::format(kRow, "Cache", "Headroom", "First group", "Whole records", "Channels");
  for (const auto& [channels, cache_bytes, outlook] : forecast.terminals) {
    text += fmt::format(kRow, megabytes(cache_bytes), megabytes(outlook.headroom), span(outlook.price_wait),
                        span(outlook.record_wait),
                        channels.empty() ? "all" : fmt::to_string(fmt::join(channels, ", ")));
  }
  return text;
}

std::string weathers_table(const Forecast& forecast) {
  constexpr std::string_view kRow = "{:>11}{:>17}{:>15}{:>15}\n";
  if (forecast.weathers.empty()) return "";
  std::string text =
      "\nWhole records, by the link that is declared. On a worse link than that, they take several turns.\n" +
      fmt::format(kRow, "design_loss", "design_burst_ms", "A first read", "From power-on");
  for (const auto& [loss, burst, outlook] : forecast.weathers)
    text += fmt::format(kRow, loss, burst / 1ms, span(outlook.record_wait), span(outlook.record_start));
  return text;
}

}  // namespace

std::string in_two_lines(const Forecast& forecast) {
  if (forecast.overloaded) return overload(forecast);
  if (!forecast.terminals.empty())
    return valuation_warning(forecast) +
           fmt::format("The market takes {} on air. With {}:", megabytes(forecast.market_bytes),
                       traffic(forecast)) +
           terminals_table(forecast);
  return valuation_warning(forecast) + fmt::format(
                                           "The market takes {} on air. With {} it {}\n"
                                           "The wait for whole records is {} on a first read and {} from "
                                           "power-on. `kestrel plan` says more\n",
                                           megabytes(forecast.market_bytes), traffic(forecast), fit(forecast),
                                           span(forecast.outlook.record_wait),
                                           span(forecast.outlook.record_start));
}

std::string in_full(const Forecast& forecast) {
  std::string text =
      valuation_warning(forecast) +
      fmt::format("Market    {} records, {} on air\n", forecast.records, megabytes(forecast.market_bytes));
  text += fmt::format("Updates   {}, whose changes take {} of the link's {}\n", traffic(forecast),
                      megabits(forecast.change_bits_per_second), megabits(forecast.rate_bits_per_second));
  if (forecast.overloaded) return text + channels_table(forecast) + "\n" + overload(forecast);
  const broadcast::Outlook& outlook = forecast.outlook;
  text += fmt::format("Headroom  {} in a cache of {}\nCycle     {}\n\n", megabytes(outlook.headroom),
                      megabytes(forecast.cache_bytes), span(forecast.cycle));
  const auto row = [&](std::string_view name, std::string_view prices, std::string_view records) {
    text += fmt::format("{:<22}{:>13}{:>16}\n", name, prices, records);
  };
  row("Wait for 500 records", "First group", "Whole records");
  row("A first read", span(outlook.price_wait), span(outlook.record_wait));
  row("From power-on", span(outlook.price_start), span(outlook.record_start));
  text += "\n" + advice(forecast);
  if (forecast.updates_per_second > 0 && !forecast.sampled) {
    text +=
        "Made-up updates move only the first group's numbers. If yours change more, give a sample with "
        "--updates.\n";
  }
  return text + weathers_table(forecast) + channels_table(forecast) + terminals_table(forecast);
}

std::string as_json(const Forecast& forecast) {
  using Json = nlohmann::ordered_json;
  const broadcast::Outlook& outlook = forecast.outlook;
  const auto waits = [](Duration first, Duration other) {
    return Json{{"first", seconds(first)}, {"other", seconds(other)}};
  };
  Json json{{"records", forecast.records},
            {"market_bytes", forecast.market_bytes},
            {"change_bits_per_s", std::llround(forecast.change_bits_per_second)},
            {"overloaded", forecast.overloaded}};
  if (!forecast.overloaded) {
    json.update({{"headroom_bytes", std::llround(outlook.headroom)},
                 {"cache_to_fit_bytes", forecast.cache_to_fit},
                 {"cycle_s", seconds(forecast.cycle)},
                 {"first_read_wait_s", waits(outlook.price_wait, outlook.record_wait)},
                 {"power_on_wait_s", waits(outlook.price_start, outlook.record_start)}});
    for (const WeatherForecast& weather : forecast.weathers) {
      json["declared_links"].push_back(
          {{"design_loss", weather.design_loss},
           {"design_burst_ms", weather.design_burst / 1ms},
           {"first_read_wait_s", waits(weather.outlook.price_wait, weather.outlook.record_wait)},
           {"power_on_wait_s", waits(weather.outlook.price_start, weather.outlook.record_start)}});
    }
    for (const TerminalForecast& kind : forecast.terminals) {
      json["terminals"].push_back(
          {{"channels", kind.channels},
           {"cache_bytes", kind.cache_bytes},
           {"headroom_bytes", std::llround(kind.outlook.headroom)},
           {"first_read_wait_s", waits(kind.outlook.price_wait, kind.outlook.record_wait)}});
    }
  }
  if (const std::optional<ValuationExcess>& excess = forecast.valuation_excess) {
    json["valuation_excess"] = {{"cache_bytes", excess->cache_bytes},
                                {"bytes", excess->bytes},
                                {"total_waits", excess->total_waits},
                                {"largest_field", excess->largest_field},
                                {"largest_field_bytes", excess->largest_bytes}};
  }
  for (const ChannelForecast& channel : forecast.channels) {
    json["channels"].push_back({{"name", channel.name},
                                {"records", channel.records},
                                {"market_bytes", channel.market_bytes},
                                {"change_bits_per_s", std::llround(channel.change_bits_per_second)},
                                {"air_bits_per_s", std::llround(channel.air_bits_per_second)},
                                {"cycle_s", seconds(channel.cycle)}});
  }
  return json.dump(2) + "\n";
}

}  // namespace kestrel::sizing
