// A terminal on an encrypted feed.
#include "terminal/core/test_channel_rig.h"

namespace kestrel::terminal_testing {
namespace {

class SeatedTerminal : public testing::Test, public ChannelRig {
 protected:
  SeatedTerminal() : ChannelRig(20) {
    cipher.emplace(Rig::kFeed, signing_key(1), 1500);
    grant({1, ChannelSet::first(2)});
    settings.seat = seats_.issue(1, {1, 1});
    power_on();
  }

  void grant(const seats::Grant& wanted) {
    seats_.apply({.time = wall()},
                 seats::encode_seat_change({.number = seats_.changes + 1, .grants = {wanted}}), 0);
    cipher.value().follow(seats_);
  }

  void use_coming_key() {
    seats_.coming.at(0) = {seats_.coming.at(0).key, seats::kKeyNotice};
    seats_.apply({.time = wall()}, {}, 0);
    cipher.value().follow(seats_);
  }

  /// A letter for a key of each channel: present, not entitled, or anything else.
  std::string statuses(core::ReadId id, Duration most = 20s) {
    const std::optional<core::CoreAnswer> answer = await(id, most);
    if (!answer) return pending.reason;
    std::string letters;
    for (std::size_t row = 0; row < answer->table.rows(); ++row)
      letters += answer->table.present(row)                             ? 'p'
                 : answer->table.status(row) == KeyStatus::kNotEntitled ? 'n'
                                                                        : '?';
    return letters;
  }

  core::ReadId watch_across() {
    return terminal->open({.keys = {key('A', 0), key('B', 0), key('D', 0)}, .watch = true});
  }

  seats::SeatState seats_ = seats::first_seat_state({.master = seats::Secret{3}, .encrypts = true}, wall());
};

TEST_F(SeatedTerminal, FollowsItsChannelsAsTheyAreGrantedAndTakenAway) {
  const core::ReadId watch = watch_across();
  EXPECT_EQ(statuses(watch), "ppn");
  EXPECT_EQ(read({.prefix = "D:"}).value().left_out.size(), 1U);
  for (const auto& [bits, expected] : {std::pair{6, "npp"}, {1, "pnn"}, {4, "nnp"}, {7, "ppp"}}) {
    grant({1, ChannelSet::from_bits(bits)});
    run(2s);
    EXPECT_EQ(statuses(watch), expected);
    EXPECT_EQ(status().condition, core::Condition::kLive);
  }
  grant({1, {}});
  run(1s);
  EXPECT_FALSE(await(watch, 100ms));
  EXPECT_EQ(pending.condition, core::Condition::kNotEntitled);
  EXPECT_EQ(status().pages_held, 0U);
  grant({1, ChannelSet::only(1)});
  run(1s);
  EXPECT_EQ(statuses(watch), "npn");
}

TEST_F(SeatedTerminal, HasNoGapAtAChangeOfKeyAndRecoversFromAFadeThatHidesOne) {
  const core::ReadId watch = watch_across();
  EXPECT_EQ(statuses(watch), "ppn");
  const std::uint64_t gaps = status().gaps;
  for (const double loss : {0.01, 1.0}) {
    for (Carrier& carrier : carriers) carrier.loss = loss;
    grant({2, ChannelSet::every()});
    grant({2, {}});
    run(2s);
    use_coming_key();
    run(1s);
    EXPECT_EQ(status().gaps > gaps, loss == 1);
  }
  for (Carrier& carrier : carriers) carrier.loss = 0.01;
  EXPECT_EQ(statuses(watch, 6s), "ppn");
}

TEST_F(SeatedTerminal, FindsItsOnlyChannelThoughItsTerminalFileIsOlderThanThat) {
  settings.channels = ChannelSet::first(1);
  settings.hears_all = true;
  grant({1, ChannelSet::only(2)});
  settings.seat = seats_.issue(1, {1, 1});
  power_on();
  EXPECT_EQ(statuses(watch_across()), "nnp");
}

TEST_F(SeatedTerminal, IsNotCalledUnentitledWhileItWaitsForAChannelOfItsOwn) {
  grant({1, ChannelSet::only(2)});
  settings.seat = seats_.issue(1, {1, 1});
  carriers[2].loss = 1;
  power_on();
  const core::ReadId watch = watch_across();
  for (int look = 0; look < 40; ++look) {
    ASSERT_FALSE(await(watch, 50ms));
    ASSERT_NE(pending.condition, core::Condition::kNotEntitled);
    ASSERT_NE(status().condition, core::Condition::kNotEntitled);
  }
}

TEST_F(SeatedTerminal, WithoutItsFileSaysSo) {
  settings.seat.clear();
  power_on();
  EXPECT_FALSE(await(watch_across(), 1s));
  EXPECT_EQ(pending.condition, core::Condition::kNotEntitled);
}

}  // namespace
}  // namespace kestrel::terminal_testing
