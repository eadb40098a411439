#include "lab/bench/link/link.h"

#include <gmock/gmock.h>

#include <future>

#include "base/os/real_time.h"
#include "base/os/scratch_folder.h"
#include "format/repair/stream_record.h"
#include "format/repair/window_code.h"
#include "format/report_codec/section_codec.h"
#include "format/wire/frames.h"
#include "format/wire/probe.h"
#include "format/wire/seal.h"
#include "lab/bench/link/rate_limit.h"
#include "lab/bench/link/tap.h"
#include "server/broadcast/bulk_streams.h"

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

TEST(BenchLink, DoesNotTakeAStandbyThatProbesForTheBroadcaster) {
  const os::ListenSettings any_port{{.host = INADDR_LOOPBACK}};
  os::UdpReceiver terminal(any_port);
  const os::UdpReceiver monitors(any_port);
  std::vector<Uplink> uplinks;
  std::vector<os::UdpSender> servers;
  for (int server = 0; server < 3; ++server) {
    uplinks.push_back(
        {os::LineReceiver(any_port, wire::is_for_second_port), air_sender({monitors.address()}, "")});
    servers.push_back(air_sender({uplinks.back().from_servers.address()}, ""));
  }
  const os::ScratchFolder folder;
  const Link link({.rate_bits_per_second = 1'000'000, .max_packet_bytes = 1500}, std::move(uplinks),
                  air_sender({terminal.address()}, ""), 1ms, {folder.path()});
  const auto carry = [&](std::size_t server, const Bytes& packet) {
    ASSERT_TRUE(servers[server].send(std::span(&packet, 1)));
    while (terminal.drain([](ByteView, Instant) {}) == 0) terminal.wait(100ms);
  };

  carry(2, wire::write_probe({}));
  EXPECT_EQ(link.last_carried(), recording::Time());
  carry(1, wire::write_packet({{wire::Flow::kLongSums, 4, 1}, Bytes(500)}));
  carry(2, wire::write_probe({}));
  EXPECT_EQ(link.last_sender(), 1);
}

TEST(BenchLink, CarriesAtRealTimePriorityWhereThatIsAllowed) {
  const os::ListenSettings any_port{{.host = INADDR_LOOPBACK}};
  os::UdpReceiver listener(any_port);
  std::vector<Uplink> uplinks;
  uplinks.push_back(
      {os::LineReceiver(any_port, wire::is_for_second_port), air_sender({listener.address()}, "")});
  os::UdpSender server = air_sender({uplinks.back().from_servers.address()}, "");
  const os::ScratchFolder folder;
  const Link link({.rate_bits_per_second = 1'000'000, .max_packet_bytes = 1500}, std::move(uplinks),
                  air_sender({listener.address()}, ""), 1ms, {folder.path()});
  const Bytes probe = wire::write_probe({});
  ASSERT_TRUE(server.send(std::span(&probe, 1)));
  while (listener.drain([](ByteView, Instant) {}) == 0) listener.wait(100ms);

  int real_time_threads = 0;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task"))
    real_time_threads += sched_getscheduler(std::stoi(task.path().filename())) == SCHED_FIFO ? 1 : 0;
  EXPECT_EQ(real_time_threads, std::async(std::launch::async, os::ask_for_real_time).get() ? 1 : 0);
}

// The tap follows the written format, and the encoder is the product's, so this holds one against the other.
TEST(Tap, ReadsABlockOfTheProductsWithDataPacketsMissing) {
  const Bytes filler(5000, 7);
  Bytes payload;
  wire::write_frame(payload, wire::ReportFrame{.version = 300, .size = 6000, .at = 1000, .bytes = filler});
  wire::write_frame(payload,
                    wire::PageFrame{.version = 300, .page = 9, .range = {"A", "C"}, .coded = filler});
  auto [packets, sums] = broadcast::BlockMaker(1, 5, wire::certify({}, 1, {}, 1), {}).seal(payload, true);
  packets.insert(packets.end(), sums.begin(), sums.end());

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

TEST(Tap, PlacesTheRowsOfALargeReportWhetherTheyComeBeforeTheirBlockOrAfter) {
  const Bytes digests(3 * sizeof(wire::ShortDigest));
  const wire::ReportFrame frame{{.row_bytes = 500}, kOtherSection, 300, 400, 900, 0, {}, {900, 7, digests}};
  Bytes payload;
  wire::write_frame(payload, frame);
  wire::SealWriter encoder(1, wire::certify({}, 1, {}, 1), 1500);
  const auto row = [&](std::uint32_t place) {
    return wire::write_packet({{wire::Flow::kReportRows, 4, 7 + place}, Bytes(frame.row(place).size)});
  };

  const os::ScratchFolder folder;
  Tap tap(folder.path() / "tap");
  for (const Bytes& packet :
       {row(0), encoder.write({wire::Traffic::kReport, 4}, payload).at(0), row(2), row(1)})
    tap.hear(as_text(packet), recording::Time(1s));
  tap.finish({});

  std::vector<std::uint32_t> heard;
  recording::read_events(folder.path() / "tap", [&](const recording::ReportAired& report) {
    heard.insert(heard.end(), {report.begin, report.end, report.voucher});
  });
  EXPECT_THAT(heard, testing::ElementsAre(0, 100, 1, 600, 900, 1, 100, 600, 1));
}

TEST(Tap, ReadsTheProductsStampsSlicesAndRepair) {
  const Schema schema{.fields = {{.name = "key"}}, .groups = {{0}}};
  const Commit commit{.version = 300, .time = FeedTime(1'800'000'000s)};
  const Bytes record = repair::make_record(
      commit.version, report_codec::encode_sections(schema, Layout(schema), commit, {}, {})[kFirstSection]);
  Bytes payload;
  wire::write_frame(payload, wire::ReportFrame{.version = commit.version, .bytes = record});
  wire::write_frame(payload, wire::PageFrame{.group = 1, .first_slot = 64, .end_slot = 128});
  wire::write_frame(payload, wire::RepairFrame{.long_sums = {.first_number = 70'000,
                                                             .packets = {{kOtherSection}, {kFirstSection}}}});
  wire::SealWriter encoder(1, wire::certify({}, 1, {}, 1), 1500);

  const os::ScratchFolder folder;
  Tap tap(folder.path() / "tap");
  tap.hear(as_text(encoder.write({.epoch = 4}, payload).at(0)), recording::Time(1s));
  tap.hear(as_text(wire::write_packet({{wire::Flow::kLongSums, 4, 70'001}, Bytes(500)})),
           recording::Time(1s));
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

/// What the tap records of these packets, of one kind.
template <typename Event>
std::vector<Event> tapped(const std::vector<Bytes>& packets, Duration apart = {}) {
  const os::ScratchFolder folder;
  Tap tap(folder.path() / "tap");
  for (recording::Time at(1s); const Bytes& packet : packets) tap.hear(as_text(packet), at += apart);
  tap.finish({});
  std::vector<Event> events;
  recording::read_events(folder.path() / "tap", [&](const Event& event) { events.push_back(event); });
  return events;
}

TEST(Tap, TellsWhichPagesOpenAndCloseInEachLineage) {
  const Schema schema{.fields = {{.name = "key"}}, .groups = {{0}}};
  const Changes changes{.range_changes = {{3, RangeChange::Kind::kResized, {"A", "M"}},
                                          {4, RangeChange::Kind::kOpened, {"M", "T"}},
                                          {7, RangeChange::Kind::kClosed}}};
  wire::SealWriter encoder(1, wire::certify({}, 1, {}, 1), 1500);
  std::vector<Bytes> packets;
  // A restore goes back in versions.
  for (const auto& [lineage, version] : {std::pair(1U, 300U), std::pair(2U, 200U)}) {
    const Bytes record = repair::make_record(
        version, report_codec::encode_sections(schema, Layout(schema), {.version = version}, changes,
                                               {})[kFirstSection]);
    Bytes payload;
    wire::write_frame(payload, wire::ReportFrame{.stream = {.epoch = lineage, .row_bytes = 500},
                                                 .version = version,
                                                 .size = static_cast<std::uint32_t>(record.size()),
                                                 .bytes = record});
    packets.push_back(encoder.write({.epoch = lineage, .lineage = lineage}, payload).at(0));
  }
  std::vector<std::string> told;
  for (const auto& change : tapped<recording::PageOpenedOrClosed>(packets))
    told.push_back(std::to_string(change.page) + (change.opened ? " opens" : " closes"));
  EXPECT_THAT(told, testing::ElementsAre("4 opens", "7 closes", "4 opens", "7 closes"));
}

TEST(Tap, ReadsTheProductsRowsAndGoesOnAfterAHole) {
  constexpr std::uint32_t kPages = 100;
  broadcast::BlockMaker maker(1, 5, wire::certify({}, 1, {}, 1), {});
  broadcast::BulkStreams streams;
  streams.plan(100, broadcast::plan_streams({}, {}, 0), maker);
  PageNumber page = 0;
  const auto source = [&](Bytes& frame) {
    if (page == kPages) return false;
    wire::write_frame(
        frame,
        wire::PageFrame{.page = page, .group = static_cast<GroupIndex>(page % 3), .coded = Bytes(page * 37)});
    return ++page > 0;
  };
  std::vector<Bytes> packets;
  for (Instant now(1h); now < Instant(1h + 5s); now += 10ms) {
    if (const auto packet = streams.take_packet(maker, source, now)) packets.push_back(*packet);
  }
  EXPECT_EQ(tapped<recording::PageAired>(packets).size(), kPages);
  const auto frames = tapped<recording::ValuesAired>(packets);
  ASSERT_EQ(frames.size(), kPages);
  EXPECT_EQ(frames.front().rows.size(), 1);
  EXPECT_THAT(frames.back().rows.size(), testing::AnyOf(3, 4)) << "of 3,700 bytes";
  EXPECT_THAT(tapped<recording::SumAired>(packets), testing::Not(testing::IsEmpty()));
  const std::vector<Bytes> lost(packets.begin() + 90, packets.begin() + 92);
  packets.erase(packets.begin() + 90, packets.begin() + 92);
  EXPECT_THAT(tapped<recording::PageAired>(packets).size(),
              testing::AllOf(testing::Lt(kPages), testing::Ge(kPages - 4)));
  packets.insert(packets.begin() + 120, lost.begin(), lost.end());
  EXPECT_EQ(tapped<recording::PageAired>(packets).size(), kPages) << "with its rows sent again";
}

/// Some small reports, of which the link loses the second, and one sum of them all.
struct LostReport {
  static constexpr std::size_t kRowBytes = 500;

  explicit LostReport(Version versions) {
    repair::StreamBuffer sent(kRowBytes, 0);
    Bytes section{2, 98};  // Its coding, and the size of a heading that nothing follows.
    section.resize(100, 7);
    for (Version version = 1; version <= versions; ++version) {
      const Bytes record = repair::make_record(version, section);
      const auto size = static_cast<std::uint32_t>(record.size());
      sent.write(sent.position_of(window.end), record);
      const Bytes block = block_of(wire::ReportFrame{.stream = stream,
                                                     .version = version,
                                                     .offset = std::exchange(window.end, window.end + size),
                                                     .size = size,
                                                     .bytes = record});
      if (version != 2) heard.push_back(block);
    }
    sum = repair::sum_rows(sent, {window, 0, {wire::Flow::kLongSums, 1}});
  }

  Bytes block_of(const wire::Frame& frame) {
    Bytes payload;
    wire::write_frame(payload, frame);
    return encoder.write({.epoch = 1}, payload).at(0);
  }

  std::vector<recording::ReportRepaired> repaired(Duration between_packets = {}) {
    std::vector<Bytes> packets = heard;
    packets.push_back(block_of(
        wire::RepairFrame{.stream = stream,
                          .windows = {window, window},
                          .long_sums = {.packets = {{kFirstSection, 0, wire::short_digest_of(sum)}}}}));
    packets.push_back(wire::write_packet({{wire::Flow::kLongSums, 1}, sum}));
    return tapped<recording::ReportRepaired>(packets, between_packets);
  }

  wire::StreamId stream{.epoch = 1, .row_bytes = kRowBytes};
  wire::SealWriter encoder{1, wire::certify({}, 1, {}, 1), 1500};
  wire::RepairWindow window{.classes = 1};
  std::vector<Bytes> heard;
  Bytes sum;
};

TEST(Tap, CountsALostReportOnlyIfItsRepairReallySolves) {
  LostReport lost(2);
  EXPECT_THAT(lost.repaired(), testing::ElementsAre(testing::Field(&recording::ReportRepaired::version, 2)));
  ++lost.sum[150];
  EXPECT_THAT(lost.repaired(), testing::IsEmpty());
}

TEST(Tap, WaitsForALostReportAsLongAsTheMonitorsDo) {
  const auto second = testing::Contains(testing::Field(&recording::ReportRepaired::version, 2));
  LostReport lost(4);
  EXPECT_THAT(lost.repaired(600ms), second);
  ++lost.sum[150];
  EXPECT_THAT(lost.repaired(600ms), testing::Not(second));
}

}  // namespace
}  // namespace kestrel::lab::link
