#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/os/scratch_folder.h"
#include "format/wire/frames.h"
#include "format/wire/seal.h"
#include "tools/inspect/current_reader.h"
#include "tools/inspect/survey_report.h"

namespace kestrel::inspect {
namespace {

using namespace std::chrono_literals;

constexpr FeedId kFeed = 5;
constexpr wire::KeySeed kRoot{1};

/// Twenty seconds in which four pages take turns, one a second, and each report airs twice.
void record_air(const std::filesystem::path& path) {
  RecordingWriter recording(path, {kFeed, wire::public_key_of(kRoot)});
  wire::SealWriter encoder(kFeed, wire::certify(kRoot, kFeed, wire::KeySeed{2}, 1), 1500);
  const Bytes coded(4000);
  for (Version version = 1; version <= 20; ++version) {
    Bytes payload;
    wire::write_frame(
        payload,
        wire::PageFrame{.version = version, .page = static_cast<PageNumber>(version % 4), .coded = coded});
    for (int copy = 0; copy < 2 && version != 7; ++copy)
      wire::write_frame(
          payload, wire::ReportFrame{
                       .stream = {.row_bytes = 100}, .version = version, .size = 1, .bytes = as_bytes("x")});
    wire::write_frame(payload,
                      wire::BeaconFrame{.version = version,
                                        .schema = {.version = 1},
                                        .page_count = 4,
                                        .cache_bytes = 8'000'000,
                                        .disks = {{.groups = 1, .period = 5s}, {.groups = 2, .period = 9s}},
                                        .history_after = version / 4});
    auto datagrams = encoder.write({.epoch = 2, .with_certificate = true}, payload);
    const wire::PacketId sum{wire::Flow::kManifestSums, 2, static_cast<std::uint32_t>(version)};
    datagrams.back() = wire::write_packet({sum, repair::sum_of_seals(sum, datagrams)});
    for (const Bytes& datagram : datagrams) recording.add(datagram, Instant(version * 1s));
  }
  recording.commit();
}

TEST(AirSurvey, MeasuresARecording) {
  const os::ScratchFolder folder;
  record_air(folder.path() / "air");
  RecordingReader recording(folder.path() / "air");
  AirSurvey survey(std::make_unique<CurrentReader>(recording.source()));
  recording.play([&](ByteView datagram, Instant arrival) { survey.add(datagram, arrival); });

  const auto json = nlohmann::json::parse(survey_as_json(survey));
  EXPECT_EQ(survey_as_json(survey_recording(folder.path() / "air")), survey_as_json(survey));
  double total = 0;
  for (const auto& share : json["shares"]) total += share.get<double>();
  EXPECT_NEAR(total, 1, 1e-9);
  EXPECT_NEAR(json["shares"]["bulk_parity"].get<double>(), 1 / 4.75, 0.04);
  EXPECT_EQ(json["shares"]["reports"], json["shares"]["repeated_reports"]);
  EXPECT_EQ(json["versions"]["missed"], 1);
  EXPECT_EQ(json["cycle_s"], 4);
  EXPECT_EQ(json["disks"][0]["mean_period_s"], 4);
  EXPECT_EQ(json["heard"]["blocks_repaired"], 20);
  EXPECT_EQ(json["announced"]["history_versions"], 15);
  EXPECT_FALSE(json["announced"].contains("marks"));
  EXPECT_EQ(json["disks"][1]["announced_period_s"], 9);
  EXPECT_EQ(json["announced"]["terminal_cache_bytes"], 8'000'000);
  EXPECT_THAT(survey_as_text(survey), testing::ContainsRegex("pages 0 to 3 +4 .* 5.0 s +4.0 s +4.0 s"));
}

}  // namespace
}  // namespace kestrel::inspect
