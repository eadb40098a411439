// Tickers, keys, names and ISINs.
#pragma once

#include <vector>

#include "lab/workload/generate/instrument.h"
#include "lab/workload/generate/random.h"

namespace kestrel::lab::generate {

std::string random_ticker(Random& random);
/// An invented name, and often a line of business.
std::string random_stem(Random& random, std::string_view ticker);
std::string random_ending(Random& random, Kind kind);

std::string key_of(const Family& family, const Instrument& instrument);
std::string name_of(const Family& family, const Instrument& instrument);
/// Distinct for each `serial`, with seven scattered characters and a true check digit.
std::string isin_of(const Family& family, const Instrument& instrument, std::size_t serial);

}  // namespace kestrel::lab::generate
