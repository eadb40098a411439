// A link that is late, under clocks that are right or ahead.
#include <deque>

#include "terminal/core/test_rig.h"

namespace kestrel::terminal_testing {
namespace {

/// Gives the true age of an answer in cycles, or nothing if the terminal gives none.
std::optional<double> age_of_answer(Duration clocks_ahead, Duration link_late) {
  Rig rig(noisy_store(100, 20), 4'000'000, 1'000'000);
  std::map<Version, Instant> committed;
  rig.amend = [&](Commit& commit) {
    commit.time += clocks_ahead;
    committed[commit.version] = rig.now;
  };
  std::deque<std::pair<Instant, Bytes>> on_the_way;
  rig.tap = [&](ByteView datagram) {
    on_the_way.emplace_back(rig.now + link_late, Bytes(datagram.begin(), datagram.end()));
  };
  rig.loss = 1;
  for (const Instant end = rig.now + link_late + 10s; rig.now < end; rig.run(5ms)) {
    for (; !on_the_way.empty() && on_the_way.front().first <= rig.now; on_the_way.pop_front())
      rig.terminal->receive(on_the_way.front().second, rig.now);
  }
  const std::optional<core::CoreAnswer> answer = rig.read({.keys = {numbered_key(1)}}, 100ms);
  if (!answer) return std::nullopt;
  return seconds(rig.now - committed.at(answer->version)) / seconds(rig.status().cycle);
}

// Only both errors together can hide from a terminal, since they cancel.
TEST(LateLink, GivesNoOldAnswerIfEitherTheLinkOrTheClocksAreRight) {
  EXPECT_LE(age_of_answer(0s, 0s).value(), 2);
  for (const Duration error : {3s, 7s, 11s, 20s}) {
    EXPECT_LE(age_of_answer(0s, error).value_or(0), 2) << "late by " << seconds(error);
    EXPECT_LE(age_of_answer(error, 0s).value_or(0), 2) << "ahead by " << seconds(error);
  }
}

}  // namespace
}  // namespace kestrel::terminal_testing
