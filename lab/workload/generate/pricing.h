// Prices, sizes and timestamps that behave like a market's.
#pragma once

#include "lab/workload/generate/instrument.h"
#include "lab/workload/generate/random.h"

namespace kestrel::lab::generate {

/// The value, in price units, if the family's first member stood at `spot`.
double fair_value(const Family& family, const Instrument& instrument, double spot);
std::int64_t tick_size(const Family& family, const Instrument& instrument, double price);
std::int64_t nearest_tick(const Family& family, const Instrument& instrument, double price);
std::int64_t random_size(Random& random, Kind kind);

/// Sets the bid and the ask around the fair value.
void requote(Random& random, const Family& family, Instrument& instrument);
/// Sets both timestamps, and a sequence number that the venue might have reached by then.
void stamp(Random& random, const Venue& venue, LiveValues& live, std::int64_t time);

}  // namespace kestrel::lab::generate
