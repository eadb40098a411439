#include "format/repair/row_log.h"

#include <gtest/gtest.h>

#include <numeric>

#include "format/repair/test_cache.h"

namespace kestrel::repair {
namespace {

/// Frames of 250 bytes lie in rows of 100, and those in chunks of 1,024.
class LoggedRows : public testing::Test {
 public:
  static constexpr std::size_t kWidth = 100;
  static constexpr std::size_t kFrameBytes = 250;
  static constexpr std::uint64_t kRows = 100;

  LoggedRows() {
    for (std::uint8_t number = 0; stream_.size() < kRows * kWidth; ++number) {
      Writer out(stream_);
      out.fixed<std::uint8_t>(1);
      out.sized(Bytes(kFrameBytes - 3, number));
    }
    log.advance(0, 0, kRows);
  }
  void TearDown() override {
    log.check_invariants();
    EXPECT_TRUE(cache.is_intact());
  }

  void hear(std::uint64_t first, std::uint64_t end) {
    for (std::uint64_t row = first; row < end; ++row) {
      const std::size_t to_next = (kFrameBytes - row * kWidth % kFrameBytes) % kFrameBytes;
      Bytes bytes;
      Writer(bytes).fixed<wire::FirstFrame>(to_next < kWidth ? to_next : wire::kNoFrameBegins);
      Writer(bytes).raw(ByteView(stream_).subspan(row * kWidth, kWidth));
      log.add(row, bytes);
      log.give_frames(row, [this](ByteView frame) {
        EXPECT_TRUE(
            std::ranges::equal(frame, ByteView(stream_).subspan(frame[3] * kFrameBytes, kFrameBytes)));
        given.push_back(frame[3]);
        if (keeps) cache.keep(frame[3], frame.subspan(3));
      });
    }
  }

  TestCache cache{0};
  RowLog log{kWidth + sizeof(wire::FirstFrame), 0, cache.chunks()};
  bool keeps = true;
  std::vector<int> given;

 private:
  Bytes stream_;
};

TEST_F(LoggedRows, AreThereForAsLongAsTheirPagesAreKept) {
  hear(0, kRows);
  EXPECT_EQ(cache.size(), 40);
  EXPECT_LT(cache.chunks()->memory_bytes(), kRows * kWidth * 11 / 10);
  EXPECT_EQ(log.state(5), RowLog::State::kThere);
  for (PageNumber page = 0; page < 5; ++page) cache.drop(page);
  EXPECT_EQ(log.state(5), RowLog::State::kGone);
  EXPECT_EQ(log.state(10), RowLog::State::kGone) << "its start has gone";
  EXPECT_EQ(log.state(11), RowLog::State::kThere);
}

TEST_F(LoggedRows, StayPinnedOnlyAroundAHoleAndAmongTheNewest) {
  keeps = false;
  log.pin_newest(20);
  hear(0, 35);
  hear(36, kRows);
  EXPECT_EQ(given.size(), 39);
  for (const std::uint64_t row : {5, 25, 55}) EXPECT_EQ(log.state(row), RowLog::State::kGone);
  for (const std::uint64_t row : {34, 36, 80}) EXPECT_EQ(log.state(row), RowLog::State::kThere);
  hear(35, 36);
  EXPECT_EQ(given.back(), 14);
  EXPECT_EQ(log.state(36), RowLog::State::kGone);
}

TEST_F(LoggedRows, ALateRowCompletesNoFrameWhoseChunkWasFreed) {
  keeps = false;
  hear(0, 36);
  hear(37, kRows);
  log.let_go_before(60);
  given.clear();
  hear(36, 37);
  EXPECT_EQ(log.state(35), RowLog::State::kGone);
  EXPECT_TRUE(given.empty());
}

TEST_F(LoggedRows, AreNotWorthCompactingForOnePageUntilTheyLeaveTheWindow) {
  hear(0, kRows);
  cache.drop(8);
  EXPECT_EQ(cache.chunks()->wasted_bytes(), 0);
  log.advance(0, 50, kRows);
  EXPECT_GT(cache.chunks()->wasted_bytes(), 200);
}

TEST_F(LoggedRows, CountWhatIsLostUntilItComes) {
  hear(0, 36);
  hear(37, kRows);
  log.count_to(kRows);
  EXPECT_EQ(log.bytes_lost(), kFrameBytes);
  hear(36, 37);
  EXPECT_EQ(log.bytes_lost(), 0);
}

TEST(RowLog, CountsNoneMissingInARangeThatEndsBeforeItStarts) {
  RowLog rows(64, 0);
  rows.advance(0, 0, 1000);
  EXPECT_EQ(rows.missing(900, 100), 0);
  rows.advance(400, 400, 1200);
  rows.add(500, Bytes(2));
  EXPECT_EQ(rows.missing(0, 2000), 799);
  EXPECT_EQ(rows.missing(), 799);
}

}  // namespace
}  // namespace kestrel::repair
