// Kinds of traffic for the rig.
#pragma once

#include "terminal/core/test_rig.h"

namespace kestrel::terminal_testing {

inline constexpr std::size_t kRecords = 20'000;

inline void tick_prices(Rig& rig, std::size_t per_version = 10) {
  rig.traffic = [&rig, per_version] {
    std::vector<Command> commands;
    for (const std::string& key : rig.some_keys(per_version, kRecords)) {
      commands.push_back(set_bid(key, static_cast<std::int64_t>(rig.random() % 100'000)));
    }
    return commands;
  };
}

/// Lists and delists runs of keys, so that pages split and merge, among price changes.
inline void churn(Rig& rig) {
  rig.traffic = [&rig] {
    std::vector<Command> commands;
    const std::size_t first = rig.random() % kRecords;
    const bool listing = rig.random() % 2 == 0;
    for (std::size_t number = first; number < first + (rig.random() % 20 == 0 ? 300 : 2); ++number) {
      commands.push_back(listing ? set_bid(numbered_key(number), 1) : delete_key(numbered_key(number)));
    }
    for (const std::string& key : rig.some_keys(5, kRecords))
      commands.push_back(set_bid(key, static_cast<std::int64_t>(first)));
    return commands;
  };
}

/// Adds new names of `bytes` of noise to the traffic that the rig has.
inline void rename_too(Rig& rig, std::size_t per_version, std::size_t bytes, std::size_t records = kRecords) {
  rig.traffic = [&rig, before = rig.traffic, per_version, bytes, records] {
    std::vector<Command> commands = before();
    for (std::string& key : rig.some_keys(per_version, records))
      commands.push_back(set_name(std::move(key), noise(rig.random, bytes)));
    return commands;
  };
}

}  // namespace kestrel::terminal_testing
