// One seeded story: servers take writes under faults, and then all is mended and they must go on.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace kestrel::lab::supervise {

struct Outcome {
  std::string violation;  ///< Empty if every promise was kept.
  /// What happened, by name. It shows that the stories reach what they are meant to test.
  std::map<std::string, std::uint64_t> tally;
  std::string transcript;
};

/// The same arguments give the same story.
Outcome play_story(std::size_t servers, std::uint64_t seed);
/// Any number of processes crash, and only a majority come back. Those may crash again as they start.
Outcome play_crashes(std::size_t servers, std::uint64_t seed);

}  // namespace kestrel::lab::supervise
