// What the parts of a simulation share: true time, seeded draws, the feed's identity, and failure.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>

#include "format/wire/keys.h"
#include "lab/workload/generate/random.h"

namespace kestrel::lab::simulate {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace): literals only

/// Since the simulation began. No core ever sees it: each has clocks of its own.
using Time = Duration;

inline constexpr FeedTime kBeginning(1'800'000'000s);
inline constexpr FeedId kFeed = 0x4B45'5354'5245'4C31;
inline constexpr wire::KeySeed kRootSeed{1};

inline wire::SigningKey signing_key(std::uint32_t serial) {
  return wire::certify(kRootSeed, kFeed, wire::KeySeed{2, static_cast<std::uint8_t>(serial)}, serial);
}

/// Things that happened, by name. They show that the runs reach what they are meant to test.
using Tally = std::map<std::string, std::uint64_t>;

/// Tells of one event in a run.
using Narrator = std::function<void(const std::string& kind, const std::string& detail)>;

class Dice : public generate::Random {
 public:
  using Random::Random;

  /// Each order of magnitude is as likely as any other.
  double spread(double least, double most) { return least * std::pow(most / least, unit()); }
  std::size_t count(std::size_t least, std::size_t most) {
    return static_cast<std::size_t>(spread(static_cast<double>(least), static_cast<double>(most + 1)));
  }
  Duration span(Duration least, Duration most) { return from_seconds(spread(seconds(least), seconds(most))); }
  Duration up_to(Duration most) { return from_seconds(unit() * seconds(most)); }
  /// Whether something that happens once in `mean` happens within `step`.
  bool happens(Duration step, Duration mean) { return chance(seconds(step) / seconds(mean)); }
  /// Zero half the time, so that some runs are free of each trouble and go deeper into the others.
  double maybe(double least, double most) { return chance(0.5) ? spread(least, most) : 0; }
  template <typename Choice>
  Choice pick(std::initializer_list<Choice> choices) {
    return std::data(choices)[below(choices.size())];
  }
  Dice fork() { return {bits(), 0}; }
};

/// A broken promise, or a lack of progress.
class Violation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <typename... Arguments>
void require(bool holds, fmt::format_string<Arguments...> complaint, Arguments&&... arguments) {
  if (!holds) throw Violation(fmt::format(complaint, std::forward<Arguments>(arguments)...));
}

}  // namespace kestrel::lab::simulate
