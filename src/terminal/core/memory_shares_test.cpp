#include "terminal/core/memory_shares.h"

#include <gtest/gtest.h>

namespace kestrel::core {
namespace {

using namespace std::chrono_literals;

/// In megabytes, for two channels whose later groups turn in 40 s and in 10 s.
std::array<double, 2> shares_of(std::size_t megabytes) {
  const std::array<MemoryNeed, 2> needs{{{1'000'000, {{{16'000'000, 4s}, {160'000'000, 40s}}}},
                                         {3'000'000, {{{8'000'000, 4s}, {80'000'000, 10s}}}}}};
  const std::vector<std::size_t> shares = share_memory(needs, megabytes * 1'000'000);
  EXPECT_LE(shares[0] + shares[1], megabytes * 1'000'000);
  return {static_cast<double>(shares[0]) / 1e6, static_cast<double>(shares[1]) / 1e6};
}

TEST(MemoryShares, GoToThePricesOfAllBeforeAnyOtherPages) {
  EXPECT_NEAR(shares_of(40)[1], 3 + 8.5, 0.1);
  EXPECT_NEAR(shares_of(16)[0], 1 + 8, 0.1);
  EXPECT_NEAR(shares_of(2)[0], 0.5, 0.1);
}

TEST(MemoryShares, LeaveEachChannelTheSameTimeOfMissingPages) {
  const auto [slow, quick] = shares_of(220);
  EXPECT_NEAR(40 * (1 - (slow - 18) / 160), 10 * (1 - (quick - 11.5) / 80), 0.05);
  EXPECT_NEAR(slow + quick, 220, 0.01);
}

TEST(MemoryShares, GiveTapesOnlyASmallAllowanceUntilTheOthersFit) {
  const std::array<MemoryNeed, 2> needs{{{1'000'000, {{{40'000'000, 4s}, {80'000'000, 40s}}}},
                                         {.fixed_bytes = 1'000'000,
                                          .pages = {{{30'000'000, 4s}, {}}},
                                          .log_bytes = 9'000'000,
                                          .is_tape = true}}};
  EXPECT_NEAR(static_cast<double>(share_memory(needs, 64'000'000)[1]), 1e6 + 2e6, 1e5);
  EXPECT_GT(share_memory(needs, 200'000'000)[1], 40'000'000);
}

TEST(MemoryShares, GiveAllFollowersAQuarterAtMostAndNothingOfAMarketThatFits) {
  const auto share_of_market = [](std::size_t other_bytes) {
    std::vector<MemoryNeed> needs(
        5, {.pages = {{{30'000'000, 4s}, {}}}, .is_tape = true, .ahead_bytes = 16'000'000});
    needs.front() = {.pages = {{{16'000'000, 4s}, {other_bytes, 40s}}}};
    return static_cast<double>(share_memory(needs, 64'000'000).front());
  };
  EXPECT_NEAR(share_of_market(40'000'000), 17e6 + 40e6, 1e5);
  EXPECT_NEAR(share_of_market(400'000'000), 64e6 - 2e6 - 16e6, 2e5);
}

/// In megabytes, of 40, for a quiet channel with these prices, and a small one whose reports could fill it
/// all.
std::array<double, 2> shares_in_burst(std::size_t price_bytes, std::size_t unapplied_bytes = 0) {
  const std::array<MemoryNeed, 2> needs{
      {{.pages = {{{price_bytes, 4s}, {80'000'000, 40s}}}, .log_bytes = 1'000'000},
       {.log_bytes = 39'000'000, .unapplied_bytes = unapplied_bytes}}};
  const std::vector<std::size_t> shares = share_memory(needs, 40'000'000);
  return {static_cast<double>(shares[0]) / 1e6, static_cast<double>(shares[1]) / 1e6};
}

TEST(MemoryShares, KeepAChannelsPricesAndTheirReportsThroughAnothersBurst) {
  EXPECT_NEAR(shares_in_burst(16'000'000)[0], 17 + 1, 0.1);
}

TEST(MemoryShares, LeaveReportsHalfBesidePricesThatCannotFit) {
  EXPECT_NEAR(shares_in_burst(400'000'000)[1], 20 - 1, 0.1);
}

TEST(MemoryShares, GoToUnappliedReportsBeforeAnyPrices) {
  EXPECT_GT(shares_in_burst(16'000'000, 30'000'000)[1], 30);
}

TEST(MemoryShares, HoldEverythingWhenThereIsRoom) {
  EXPECT_GT(shares_of(400)[0], 177);
  EXPECT_GT(shares_of(400)[1], 91);
}

}  // namespace
}  // namespace kestrel::core
