#include "format/repair/bulk_decoder.h"

#include <gtest/gtest.h>

#include "format/wire/frames.h"
#include "format/wire/galois.h"

namespace kestrel::repair {
namespace {

TEST(Sum, ListsTheSameRowsThatItGivesFactors) {
  for (const std::uint8_t class_bits : {0, 1, 3}) {
    for (const std::uint64_t end : {0, 1, 7, 600, 50'000, 50'010, 50'020, 50'033}) {
      const auto rows = static_cast<std::uint32_t>(std::min<std::uint64_t>(end, 20'000));
      const Sum sum({end, rows, 20'000, class_bits, 10}, end, 1);
      std::map<std::uint64_t, std::uint8_t> listed;
      sum.each_term(0, [&](std::uint64_t row, std::uint8_t factor) { listed[row] = factor; });
      std::map<std::uint64_t, std::uint8_t> with_factors;
      for (std::uint64_t row = 0; row < end + 100; ++row) {
        if (sum.factor_of(row) != 0) with_factors[row] = sum.factor_of(row);
      }
      EXPECT_EQ(listed, with_factors);
      EXPECT_LT(listed.size(), 350);
    }
  }
}

/// Others write receivers from the format's description, so these must not change.
TEST(Sum, IsAsTheFormatSays) {
  const Sum sum({50'000, 20'000, 20'000, 2, 10}, 50'010, 1);
  std::vector<std::pair<std::uint64_t, int>> terms;
  sum.each_term(0, [&](std::uint64_t row, std::uint8_t factor) { terms.emplace_back(row, factor); });
  EXPECT_EQ(terms.size(), 263);
  EXPECT_EQ(terms.front(), std::pair(50009UL, 22));
  EXPECT_EQ(terms.back(), std::pair(30301UL, 187));
  Bytes row{1, 2, 3, 0, 0, 0, 0};
  EXPECT_EQ(write_check(9, row), 3114587386);
}

TEST(RunningSums, AreTheirRowsTermsHoweverManyRunAndInWhateverOrderRowsCome) {
  constexpr std::size_t kRowBytes = 100;
  const auto bytes_of = [](std::uint64_t row) {
    Bytes bytes(kRowBytes);
    for (std::size_t at = 0; at < bytes.size(); ++at) bytes[at] = coefficient(row, at);
    return bytes;
  };
  for (const auto& [reach, class_bits] : {std::pair(16U, 0), {200, 0}, {900, 0}, {1500, 2}}) {
    const wire::BulkWindow window{reach, reach, reach, static_cast<std::uint8_t>(class_bits), 4};
    RunningSums running(kRowBytes);
    running.allow_waiting(60 * kRowBytes);
    std::vector<Sum> sums;
    for (std::uint64_t end = reach + 4; end <= 3 * reach; end += 4) sums.emplace_back(window, end, 1);
    for (std::uint64_t first = 0; first < 3 * reach; first += 4) {
      for (const Sum& sum : sums) {
        if (sum.first() / 4 == first / 4) running.open(sum);
      }
      for (const std::uint64_t place : {2, 0, 3, 1}) running.add(first + place, bytes_of(first + place));
      running.drop_if([](const Sum&) { return false; });
      if (first % 500 == 0) running.free_waiting_rows();
      const auto ended = std::ranges::find(sums, first + 4, &Sum::end);
      if (ended == sums.end()) continue;
      Bytes total(kRowBytes);
      ended->each_term(0, [&](std::uint64_t row, std::uint8_t factor) {
        wire::add_multiple(factor, bytes_of(row), total);
      });
      ASSERT_EQ(running.take(*ended), total) << reach << " at " << first;
    }
    running.drop_if([](const Sum&) { return false; });
    EXPECT_EQ(running.memory_bytes(), 0);
  }
}

TEST(BulkDecoder, GivesUpEquationsThatPileUpInAFullCacheThoughTheirRowsAreTheNewest) {
  constexpr wire::BulkWindow kWindow{.reach = 32, .spacing = 8, .sums = 8};

  BulkDecoder decoder(9000, 0, false);
  decoder.follow(kWindow, 8, {.window = SIZE_MAX});
  for (std::uint8_t number = 1; number < 8; ++number)
    decoder.take_sum(Sum(kWindow, 8, number), Bytes(9000), 0, [](ByteView) {});
  ASSERT_GT(decoder.solving_bytes(), 60'000);
  decoder.forget_the_past();
  EXPECT_EQ(decoder.solving_bytes(), 0);
}

/// Each row is one frame. Row 2 is lost, and then comes a sum that is signed, but may not be of the rows that
/// the decoder takes it for. A fault in either end's bookkeeping looks just so.
class SolvedRow : public testing::Test {
 public:
  static constexpr std::uint64_t kRows = 4;
  static constexpr std::uint64_t kLost = 2;
  static constexpr wire::BulkWindow kWindow{.reach = 32, .spacing = kRows, .sums = 8};

  SolvedRow() {
    decoder_.follow(kWindow, kRows, {.window = SIZE_MAX});
    for (std::uint64_t row = 0; row < kRows; ++row) {
      if (row != kLost) decoder_.take_row(row, ByteView(row_with_check(row)).first(kRowBytes), sink_);
    }
    frames.clear();
  }

  static Bytes frame_of(std::uint64_t row) {
    Bytes frame;
    wire::write_frame(frame, wire::ModelFrame{.model = Bytes(20, static_cast<std::uint8_t>(row + 1))});
    return frame;
  }
  /// `used(row)` says which row the sender really adds in the place of each, if any.
  void hear_sum(std::uint8_t number, const std::function<std::optional<std::uint64_t>(std::uint64_t)>& used) {
    const Sum sum(kWindow, kRows, number);
    Bytes total(kRowBytes + kCheckBytes);
    sum.each_term(0, [&](std::uint64_t row, std::uint8_t factor) {
      if (const std::optional<std::uint64_t> other = used(row))
        wire::add_multiple(factor, row_with_check(*other), total);
    });
    decoder_.take_sum(sum, ByteView(total).first(kRowBytes), read_check(total), sink_);
  }
  [[nodiscard]] std::uint64_t refused() const {
    wire::ReceiverCounters counters;
    decoder_.add_to(counters);
    return counters.rows_refused;
  }

  std::vector<Bytes> frames;

 private:
  static constexpr std::size_t kRowBytes = 64;

  static Bytes row_with_check(std::uint64_t row) {
    Bytes bytes(sizeof(wire::FirstFrame));
    Writer(bytes).raw(frame_of(row));
    bytes.resize(kRowBytes + kCheckBytes);
    write_check(row, bytes);
    return bytes;
  }

  FrameSink sink_{[this](ByteView frame) { frames.emplace_back(frame.begin(), frame.end()); }};
  BulkDecoder decoder_{kRowBytes, 0, false};
};

TEST_F(SolvedRow, IsRefusedIfItsSumLacksAnotherRow) {
  hear_sum(1, [](std::uint64_t row) { return row == 0 ? std::nullopt : std::optional(row); });
  EXPECT_EQ(refused(), 1);
  EXPECT_TRUE(frames.empty());
}

TEST_F(SolvedRow, IsRefusedIfItIsATrueRowFromAnotherPlace) {
  hear_sum(1, [](std::uint64_t row) { return row == kLost ? 1 : row; });
  EXPECT_EQ(refused(), 1);
  EXPECT_TRUE(frames.empty());
}

TEST_F(SolvedRow, StillComesFromATrueSumAfterAFalseOne) {
  hear_sum(1, [](std::uint64_t row) { return row == kLost ? std::nullopt : std::optional(row); });
  hear_sum(2, [](std::uint64_t row) { return row; });
  EXPECT_EQ(refused(), 1);
  EXPECT_EQ(frames, std::vector<Bytes>{frame_of(kLost)});
}

}  // namespace
}  // namespace kestrel::repair
