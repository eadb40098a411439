#include <gtest/gtest.h>

#include "terminal/core/terminal_core.h"
#include "tools/inspect/recording.h"

namespace kestrel::inspect {
namespace {

using namespace std::chrono_literals;

/// When the recording's first datagram arrived, and the feed's time then.
std::pair<Instant, FeedTime> start_of(const std::filesystem::path& file) {
  RecordingReader recording(file);
  core::TerminalCore core({recording.source().feed, recording.source().root_key}, {}, Instant(), FeedTime());
  std::optional<Instant> first;
  Instant last;
  recording.play([&](ByteView datagram, Instant arrival) {
    first = first.value_or(arrival);
    core.receive(datagram, last = arrival);
  });
  return {first.value(), core.status(last).time - (last - first.value())};
}

TEST(ReleasedAir, GivesATerminalOfThisReleaseTheRightRecords) {
  for (const auto& release : std::filesystem::directory_iterator(KESTREL_RELEASES)) {
    RecordingReader recording(release.path() / "air");
    auto [now, wall] = start_of(release.path() / "air");
    core::TerminalCore core({recording.source().feed, recording.source().root_key}, {}, now, wall);
    recording.play([&core, &latest = now](ByteView datagram, Instant arrival) {
      core.receive(datagram, latest = arrival);
      core.advance(arrival);
      if (const auto floor = core.to_remember(arrival, FeedTime())) core.saved(*floor);
    });
    const core::Outcome outcome = core.answer(
        core.open({.keys = {"K0002", "K0003", "K1000", "NEW"}, .fields = {{"bid", "name"}}}), now);
    ASSERT_TRUE(std::holds_alternative<core::CoreAnswer>(outcome)) << std::get<core::Pending>(outcome).reason;
    const std::vector<std::optional<Row>> expected{std::nullopt, Row{975, "Company 3"},
                                                   Row{100'000, "Company 1000"},
                                                   Row{150, "Listed after the checkpoint"}};
    EXPECT_EQ(std::get<core::CoreAnswer>(outcome).records, expected) << release;
  }
}

}  // namespace
}  // namespace kestrel::inspect
