#include <gmock/gmock.h>

#include "lab/link/rate_limit.h"
#include "lab/link/tap.h"
#include "os/scratch_folder.h"
#include "wire/block_encoder.h"
#include "wire/frames.h"

namespace kestrel::lab {
namespace {

using namespace std::chrono_literals;

int admitted(RateLimit& limit, int packets, Duration spacing) {
  int count = 0;
  for (int index = 0; index < packets; ++index)
    count += limit.admit(Time(1s) + index * spacing, 1000) ? 1 : 0;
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
  write_frame(payload, ReportFrame{300, 1, 2, filler});
  write_frame(payload, PageFrame{.version = 300, .page = 9, .range = {"A", "C"}, .coded = filler});
  BlockEncoder encoder(1, certify({}, 1, {}, 1), 1500);
  const auto packets = encoder.encode({.epoch = 4, .lineage = 5, .with_certificate = true}, payload, 2);

  const ScratchFolder folder;
  Tap tap(folder.path() / "tap");
  for (const Bytes& packet : std::span(packets).subspan(2)) tap.hear(as_text(packet), Time(1s));
  tap.finish({});

  std::vector<std::string> heard;
  read_events(
      folder.path() / "tap",
      [&](const BlockAired& block) { heard.push_back("lineage " + std::to_string(block.lineage)); },
      [&](const PageAired& page) { heard.push_back(page.lower + " to " + page.upper); },
      [&](const ReportAired& report) {
        heard.push_back("version " + std::to_string(report.version));
        EXPECT_EQ(report.bytes, digest_text(as_text(filler)));
      });
  EXPECT_THAT(heard, testing::ElementsAre("lineage 5", "version 300", "A to C"));
}

}  // namespace
}  // namespace kestrel::lab
