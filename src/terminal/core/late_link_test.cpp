// A link that is late, under a clock that is wrong by just as much.
#include <deque>

#include "expected_failure.h"
#include "terminal/core/test_rig.h"

namespace kestrel::terminal_testing {
namespace {

TEST(LateLink, GivesNoOldAnswerThoughTheServersClocksAreAheadByAsMuch) {
  constexpr Duration kLag = 20s;
  Rig rig(noisy_store(100, 20), 4'000'000, 1'000'000);
  std::map<Version, Instant> committed;
  rig.amend = [&](Commit& commit) {
    commit.time += kLag;
    committed[commit.version] = rig.now;
  };
  std::deque<std::pair<Instant, Bytes>> on_the_way;
  rig.tap = [&](ByteView datagram) {
    on_the_way.emplace_back(rig.now + kLag, Bytes(datagram.begin(), datagram.end()));
  };
  rig.loss = 1;
  for (const Instant end = rig.now + kLag + 10s; rig.now < end; rig.run(5ms)) {
    for (; !on_the_way.empty() && on_the_way.front().first <= rig.now; on_the_way.pop_front())
      rig.terminal->receive(on_the_way.front().second, rig.now);
  }
  const std::optional<core::CoreAnswer> answer = rig.read({.keys = {numbered_key(1)}}, 100ms);
  const Duration age = answer ? rig.now - committed.at(answer->version) : Duration();
  expect_failure("too old", [&] { EXPECT_LE(seconds(age), 2 * seconds(rig.status().cycle)) << "too old"; });
}

}  // namespace
}  // namespace kestrel::terminal_testing
