// Sizes a feed before it exists, by running the real broadcaster over its records in simulated time.
#pragma once

#include "server/broadcast/multiplex.h"
#include "tools/sizing/traffic.h"
#include "tools/sizing/valuation_room.h"

namespace kestrel::sizing {

struct ChannelForecast {
  std::string name;
  std::size_t records = 0;
  std::uint64_t market_bytes = 0;
  double change_bits_per_second = 0;
  double air_bits_per_second = 0;
  Duration cycle{};
};

/// For one kind of terminal.
struct TerminalForecast {
  std::vector<std::string> channels;
  std::size_t cache_bytes = 0;
  broadcast::Outlook outlook;
};

/// What a terminal could expect if this link were declared, and had that weather.
struct WeatherForecast {
  double design_loss = 0;
  Duration design_burst{};
  broadcast::Outlook outlook;
};

/// But for `terminals`, it is of a terminal that hears every channel.
struct Forecast {
  std::size_t records = 0;
  std::uint64_t rate_bits_per_second = 0;
  std::size_t cache_bytes = 0;
  double updates_per_second = 0;
  bool sampled = false;  ///< The updates were not made up.

  std::uint64_t market_bytes = 0;
  double change_bits_per_second = 0;  ///< Before parity, signatures and headers.
  bool overloaded = false;            ///< The link cannot carry the updates, so what follows means little.
  Duration cycle{};
  broadcast::Outlook outlook;
  std::size_t cache_to_fit = 0;             ///< A cache that holds the market with a little to spare.
  std::vector<ChannelForecast> channels;    ///< None for a feed of one.
  std::vector<TerminalForecast> terminals;  ///< For each kind that the settings declare.
  /// For the first kind that cannot keep all that a valuation reads.
  std::optional<ValuationExcess> valuation_excess;
  std::vector<WeatherForecast> weathers;  ///< None if the market fits, since no first read waits then.
};

/// What the forecast is to be worded as. The advice of a full one takes many more seconds of rehearsal.
enum class Detail : std::uint8_t { kFull, kTwoLines };

/// `store` must have a record. Throws InputError if an update of the sample cannot be applied.
Forecast forecast(store::ChannelStores store, broadcast::AirSettings settings, const Traffic& traffic,
                  Detail detail = Detail::kFull);

}  // namespace kestrel::sizing
