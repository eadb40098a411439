// The portfolios that terminals ask for: the workload's own, and the watchlists of the lab.
#pragma once

#include <random>

#include "lab/bench/recording/events.h"
#include "lab/workload/json_file.h"
#include "lab/workload/layout.h"
#include "lab/workload/link_profile.h"
#include "lab/workload/valuation.h"

namespace kestrel::lab::recording {

/// From a line of reads.jsonl.
Portfolio read_portfolio(workload::Json line, const workload::Layout& layout);

/// They are 10,000 on the full link, and fewer in proportion on a slower one.
std::vector<std::string> hottest_keys(const std::filesystem::path& workload,
                                      const workload::LinkProfile& link);
/// A hundred whole records.
Portfolio watchlist_among(const std::vector<std::string>& keys, const workload::Layout& layout,
                          std::mt19937_64& random);

/// Holds each of the keys once, but for those that could be a currency's code.
Portfolio valuation_of(std::vector<std::string> keys, const workload::ValuationRules& rules,
                       const workload::Layout& layout);

}  // namespace kestrel::lab::recording
