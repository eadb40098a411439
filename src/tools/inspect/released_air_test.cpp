#include <gmock/gmock.h>
#include <isa-l/crc.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/os/scratch_folder.h"
#include "terminal/core/terminal_core.h"
#include "tools/inspect/survey_report.h"

namespace kestrel::inspect {
namespace {

using nlohmann::json;

std::filesystem::path first_release() { return std::filesystem::path(KESTREL_RELEASES) / "0.1.0/air"; }

json figures_of(const std::filesystem::path& file) {
  return json::parse(survey_as_json(survey_recording(file)));
}

/// The first release's recording, after `alter` has had each packet.
json figures_after(const std::function<void(Bytes&)>& alter, std::optional<wire::PublicKey> root_key = {}) {
  const os::ScratchFolder folder;
  RecordingReader original(first_release());
  RecordingWriter copy(folder.path() / "air",
                       {original.source().feed, root_key.value_or(original.source().root_key)});
  original.play([&](ByteView datagram, Instant arrival) {
    Bytes packet(datagram.begin(), datagram.end());
    alter(packet);
    copy.add(packet, arrival);
  });
  copy.commit();
  return figures_of(folder.path() / "air");
}

bool has_our_format(const std::filesystem::path& file) {
  constexpr std::size_t kFormatOffset = 4;
  bool ours = true;
  RecordingReader(file).play(
      [&](ByteView packet, Instant) { ours &= packet[kFormatOffset] == wire::kAirFormat; });
  return ours;
}

TEST(ReleasedAir, GivesATerminalNoAnswerButTheReason) {
  ASSERT_FALSE(has_our_format(first_release()));
  for (const auto& release : std::filesystem::directory_iterator(KESTREL_RELEASES)) {
    if (has_our_format(release.path() / "air")) continue;
    RecordingReader recording(release.path() / "air");
    core::TerminalCore terminal({recording.source().feed, recording.source().root_key}, {}, {}, {});
    const core::ReadId read = terminal.open({.keys = {"K0003"}});
    recording.play([&](ByteView datagram, Instant arrival) {
      const Instant now = arrival + std::chrono::seconds(1);
      terminal.receive(datagram, now);
      terminal.advance(now);
      const auto pending = std::get<core::Pending>(terminal.answer(read, now));
      ASSERT_EQ(pending.condition, core::Condition::kUnknownFormat);
      ASSERT_THAT(pending.reason, testing::HasSubstr("until the servers are upgraded"));
    });
    EXPECT_EQ(terminal.status({}).receiver.unknown_format,
              figures_of(release.path() / "air")["heard"]["packets"]);
  }
}

TEST(ReleasedAir, OpensWhole) {
  for (const auto& release : std::filesystem::directory_iterator(KESTREL_RELEASES)) {
    SCOPED_TRACE(release.path());
    json figures = figures_of(release.path() / "air");
    for (const char* fault : {"damaged", "unknown_format", "bad_signatures", "unreadable_blocks"})
      EXPECT_EQ(figures["heard"][fault], 0) << fault;
    EXPECT_EQ(figures["versions"]["missed"], 0);
    EXPECT_EQ(figures["announced"]["records"], 1000);
    EXPECT_FALSE(figures["shares"].contains("unknown_frames"));
    for (const json& disk : figures["disks"]) EXPECT_EQ(disk["heard"], figures["announced"]["pages"]);
  }
}

TEST(ReleasedAir, GivesTheFiguresThatItsReleaseGave) {
  for (const auto& release : std::filesystem::directory_iterator(KESTREL_RELEASES))
    EXPECT_EQ(figures_of(release.path() / "air"), json::parse(std::ifstream(release.path() / "air.json")));
}

TEST(ReleasedAir, IsRepairedFromItsParity) {
  constexpr std::size_t kIndexOffset = 19;
  json figures = figures_after([](Bytes& packet) { packet.back() ^= packet[kIndexOffset] == 0 ? 1U : 0U; });
  EXPECT_GT(figures["heard"]["damaged"], 140);
  EXPECT_EQ(figures["heard"]["blocks_repaired"], 148);
  EXPECT_EQ(figures["shares"], figures_of(first_release())["shares"]);
}

TEST(ReleasedAir, IsRefusedUnderAnotherRootKey) {
  json figures = figures_after([](Bytes&) {}, wire::public_key_of(wire::KeySeed{1}));
  EXPECT_EQ(figures["heard"]["blocks"], 0);
  EXPECT_GT(figures["heard"]["bad_signatures"], 0);
}

TEST(ReleasedAir, IsRefusedIfItsSignedBytesHaveChanged) {
  json figures = figures_after([](Bytes& packet) {
    packet[9] ^= 1U;  // The epoch.
    const std::uint32_t checksum = ~crc32_iscsi(&packet[4], static_cast<int>(packet.size() - 4), ~0U);
    std::memcpy(packet.data(), &checksum, sizeof checksum);
  });
  EXPECT_EQ(figures["heard"]["damaged"], 0);
  EXPECT_EQ(figures["heard"]["blocks"], 0);
}

}  // namespace
}  // namespace kestrel::inspect
