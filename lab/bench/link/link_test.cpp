#include <gmock/gmock.h>

#include "base/os/scratch_folder.h"
#include "format/repair/stream_record.h"
#include "format/report_codec/section_codec.h"
#include "format/wire/block_encoder.h"
#include "format/wire/frames.h"
#include "lab/bench/link/rate_limit.h"
#include "lab/bench/link/tap.h"

namespace kestrel::lab::link {
namespace {

using namespace std::chrono_literals;

int admitted(RateLimit& limit, int packets, Duration spacing) {
  int count = 0;
  for (int index = 0; index < packets; ++index)
    count += limit.admit(recording::Time(1s) + index * spacing, 1000) ? 1 : 0;
  return count;
}

TEST(RateLimit, CarriesASenderAtTheRate) {
  RateLimit limit(8'000'000, 1000);
  EXPECT_EQ(admitted(limit, 3000, 1ms), 3000);
  EXPECT_EQ(limit.busiest_second_bytes(), 1'000'000);
}

TEST(RateLimit, DropsTheExcessAndStillSeesIt) {
  RateLimit limit(8'000'000, 1000);
  EXPECT_EQ(admitted(limit, 6000, 500us), 3000);
  EXPECT_EQ(limit.busiest_second_bytes(), 2'000'000);
}

TEST(RateLimit, DropsABurstThatOutrunsItsQueue) {
  RateLimit limit(8'000'000, 1000);
  EXPECT_EQ(admitted(limit, 500, 0ms), 101);
}

// The tap follows the written format, and the encoder is the product's, so this holds one against the other.
TEST(Tap, ReadsABlockOfTheProductsWithDataPacketsMissing) {
  const Bytes filler(5000, 7);
  Bytes payload;
  wire::write_frame(payload, wire::ReportFrame{.version = 300, .size = 6000, .at = 1000, .bytes = filler});
  wire::write_frame(payload,
                    wire::PageFrame{.version = 300, .page = 9, .range = {"A", "C"}, .coded = filler});
  wire::BlockEncoder encoder(1, wire::certify({}, 1, {}, 1), 1500);
  const auto packets = encoder.encode({.epoch = 4, .lineage = 5, .with_certificate = true}, payload, 2);

  const os::ScratchFolder folder;
  Tap tap(folder.path() / "tap");
  for (const Bytes& packet : std::span(packets).subspan(2)) tap.hear(as_text(packet), recording::Time(1s));
  tap.finish({});

  std::vector<std::string> heard;
  recording::read_events(
      folder.path() / "tap",
      [&](const recording::BlockAired& block) {
        heard.push_back("lineage " + std::to_string(block.lineage));
      },
      [&](const recording::PageAired& page) { heard.push_back(page.lower + " to " + page.upper); },
      [&](const recording::ReportAired& report) {
        heard.push_back("version " + std::to_string(report.version));
        EXPECT_EQ(report.bytes, workload::digest_text(as_text(filler)));
      });
  EXPECT_THAT(heard, testing::ElementsAre("lineage 5", "version 300", "A to C"));
}

TEST(Tap, ReadsTheProductsStampsSlicesAndRepair) {
  const Schema schema{.fields = {{.name = "key"}}, .groups = {{0}}};
  const Commit commit{.version = 300, .time = FeedTime(1'800'000'000s)};
  const Bytes record = repair::make_record(
      commit.version, report_codec::encode_sections(schema, Layout(schema), commit, {}, {})[kFirstSection]);
  Bytes payload;
  wire::write_frame(payload, wire::ReportFrame{.version = commit.version, .bytes = record});
  wire::write_frame(payload, wire::PageFrame{.group = 1, .first_slot = 64, .end_slot = 128});
  wire::write_frame(payload,
                    wire::RepairFrame{.first_number = 70'000, .packets = {{kOtherSection}, {kFirstSection}}});
  wire::BlockEncoder encoder(1, wire::certify({}, 1, {}, 1), 1500);

  const os::ScratchFolder folder;
  Tap tap(folder.path() / "tap");
  tap.hear(as_text(encoder.encode({.epoch = 4}, payload, 0).at(0)), recording::Time(1s));
  tap.hear(as_text(encoder.encode_repair(4, 70'001, Bytes(500))), recording::Time(1s));
  tap.finish({});

  std::vector<std::int64_t> heard;
  recording::read_events(
      folder.path() / "tap",
      [&](const recording::ReportAired& report) { heard.push_back(report.stamp.time_since_epoch() / 1s); },
      [&](const recording::PageAired& page) {
        heard.insert(heard.end(), {page.first_slot, page.last_slot});
      },
      [&](const recording::RepairAnnounced& frame) {
        heard.insert(heard.end(), {frame.first_number, frame.sections.at(0), frame.sections.at(1)});
      },
      [&](const recording::RepairAired& repair) {
        heard.insert(heard.end(), {repair.epoch, repair.number, repair.bytes});
      });
  EXPECT_THAT(heard, testing::ElementsAre(1'800'000'000, 64, 127, 70'000, 1, 0, 4, 70'001, 500));
}

}  // namespace
}  // namespace kestrel::lab::link
