// The committed seats, their air and their terminals' keyrings together, in simulated time.
#include <gtest/gtest.h>

#include <random>

#include "expected_failure.h"
#include "format/cipher/keyring.h"
#include "format/wire/last_second.h"
#include "server/seats/air_cipher.h"

namespace kestrel::seats {
namespace {

using namespace std::chrono_literals;

constexpr ChannelSet kNone;
constexpr ChannelSet kCheap = ChannelSet::first(1);
constexpr ChannelSet kBoth = ChannelSet::first(2);

class Seats : public testing::Test {
 protected:
  static constexpr FeedId kFeed = 5;
  static constexpr wire::KeySeed kRoot{1};

  struct Dish {
    Bytes file;
    cipher::Keyring keyring{kFeed, wire::public_key_of(kRoot), file};
    double loss = 0.01;
    Bytes saved;
  };

  Seats() { take_over(); }

  /// By a server that has loaded a checkpoint.
  void take_over() {
    Bytes bytes;
    Writer out(bytes);
    write_seat_state(out, state_);
    Reader in(bytes);
    state_ = read_seat_state(in);
    sender_ = std::make_unique<AirCipher>(
        kFeed, wire::certify(signing_root_, kFeed, wire::KeySeed{2, signing_root_[0]}, 1), packet_bytes_);
    sender_->follow(state_);
  }

  void commit(ByteView change = {}) {
    const std::uint64_t before = state_.revision;
    ++commit_.version;
    if (on_air_) heard_ = commit_.version;
    const bool is_renewing =
        state_.renewal && !state_.coming.empty() && state_.coming.front().key.week == state_.renewal->week;
    state_.apply(commit_, change, heard_,
                 {.holds_key = is_renewing && !hears_renewal_,
                  .doubts_time = doubts_time_,
                  .day_follows_clock = day_follows_clock_});
    if (state_.revision != before) sender_->follow(state_);
  }

  void grant(std::vector<Grant> grants) {
    commit(encode_seat_change({.number = state_.changes + 1, .grants = std::move(grants)}));
  }

  void confirm_returns() {
    commit(encode_seat_change({.number = state_.changes + 1, .back_to = day_of(commit_.time)}));
  }

  Dish& install(Seat seat) {
    return dishes_.insert_or_assign(seat, Dish{state_.issue(seat, {lineage_, lineage_})}).first->second;
  }

  void hear(Seat seat, const cipher::KeyFrame& frame) {
    const wire::SealWriter seals(kFeed, wire::certify(kRoot, kFeed, wire::KeySeed{2, 1}, 1), packet_bytes_);
    dishes_.at(seat).keyring.open(
        seals.write_keys({.lineage = lineage_, .with_certificate = true}, 0, write_key_frame(frame)));
  }

  void step() {
    constexpr Duration kStep = 25ms;
    now_ += kStep;
    commit_.time += kStep;
    commit();
    std::vector<Bytes> datagrams;
    if (on_air_) sender_->add_keys({.lineage = lineage_}, {0, 40'000'000}, now_, datagrams);
    for (const Bytes& datagram : datagrams) {
      EXPECT_LE(wire::air_bytes(datagram), packet_bytes_);
      last_second_.add(now_, wire::air_bytes(datagram));
      EXPECT_LE(last_second_.bytes(now_), 50'000U);
      recording_.push_back(datagram);
      for (auto& [seat, dish] : dishes_) {
        if (!std::bernoulli_distribution(dish.loss)(random_)) dish.keyring.open(datagram);
        if (std::optional<Bytes> news = dish.keyring.take_news()) dish.saved = *news;
      }
    }
  }

  /// All the while, those seats must read just those channels.
  void run(Duration span, const std::map<Seat, ChannelSet>& steady = {}) {
    for (const Instant end = now_ + span; now_ < end; step()) {
      for (const auto& [seat, channels] : steady) ASSERT_EQ(reads(seat).bits(), channels.bits()) << seat;
    }
  }

  /// As if nothing had changed, and no dish had listened, meanwhile.
  void skip(Duration span) {
    commit_.time += span;
    state_.week_age += span;
  }

  ChannelSet reads(const std::function<std::optional<ByteView>(ByteView)>& open) {
    ChannelSet channels;
    for (const ChannelIndex channel : kBoth) {
      const Bytes plain = wire::write_packet({{}, Bytes(20), channel});
      Bytes datagram = plain;
      sender_->encipher({&datagram, 1});
      if (std::ranges::equal(open(datagram).value_or(ByteView()), plain)) channels.add(channel);
    }
    return channels;
  }
  ChannelSet reads(Seat seat) {
    return reads([&](ByteView datagram) { return dishes_.at(seat).keyring.open(datagram); });
  }

  /// With every secret that those seats have learnt, whatever they have been told of their packages.
  ChannelSet could_read(auto... together) {
    cipher::LearntSecrets learnt;
    for (const Seat seat : {together...}) {
      Reader in(ByteView(dishes_.at(seat).saved).subspan(sizeof(cipher::Name)));
      learnt.add(cipher::LearntSecrets::read(in));
    }
    learnt.package = ChannelSet::every();
    cipher::PacketCipher cipher(learnt.channel_keys());
    return reads([&](ByteView datagram) { return cipher.decipher(datagram); });
  }

  Instant now_{1000s};
  Commit commit_{.time = FeedTime(480'000h)};
  SeatState state_ = first_seat_state({.master = Secret{3}, .encrypts = true}, commit_.time);
  Lineage lineage_ = 1;
  wire::KeySeed signing_root_ = kRoot;
  std::size_t packet_bytes_ = 1500;
  bool on_air_ = true;
  bool hears_renewal_ = true;
  bool doubts_time_ = false;
  bool day_follows_clock_ = false;
  Version heard_ = 0;
  std::unique_ptr<AirCipher> sender_;
  std::map<Seat, Dish> dishes_;
  std::vector<Bytes> recording_;
  wire::LastSecond last_second_;
  std::mt19937 random_{1};  // NOLINT(cert-*): tests must repeat
};

TEST_F(Seats, ReadTheirOwnChannelsAlone) {
  packet_bytes_ = 576;
  take_over();
  for (const Seat seat : {1U, 2U, 3U, cipher::kLastSeat}) install(seat);
  grant({{1, kCheap}, {2, kBoth}, {cipher::kLastSeat, ChannelSet::every()}});
  run(5s);
  run(1s, {{1, kCheap}, {2, kBoth}, {3, kNone}, {cipher::kLastSeat, kBoth}});
  EXPECT_EQ(could_read(1), kCheap);
  EXPECT_EQ(could_read(3), kNone);
}

TEST_F(Seats, LoseOneChannelOrAllWithinThirtySecondsThroughATakeover) {
  grant({{1, kBoth}, {2, kBoth}, {3, kBoth}});
  for (const Seat seat : {1, 2, 3}) install(seat);
  run(3s);
  grant({{1, kNone}, {2, kCheap}});
  run(15s, {{3, kBoth}});
  take_over();
  run(10s, {{2, kCheap}, {3, kBoth}});
  EXPECT_EQ(could_read(1), kNone);
  EXPECT_EQ(could_read(2), kCheap);

  grant({{1, kBoth}});
  run(3s);
  EXPECT_EQ(reads(1), kBoth);
}

TEST_F(Seats, ThatAreCutOffEverySecondEachGoWithinThirty) {
  constexpr Seat kCutOffs = 30;
  for (Seat seat = 1; seat <= kCutOffs + 1; ++seat) {
    grant({{seat, kBoth}});
    if (seat % 3 == 1) install(seat);
  }
  run(3s);
  for (Seat second = 1; second < kCutOffs + 29; ++second) {
    if (second <= kCutOffs) grant({{second, kNone}});
    run(1s, {{kCutOffs + 1, kBoth}});
    if (dishes_.contains(second - 28)) {
      EXPECT_EQ(could_read(second - 28), kNone) << second;
    }
  }
}

TEST_F(Seats, StayCutOffWhenTheirBarEnds) {
  grant({{1, kBoth}, {2, kBoth}, {3, kBoth}});
  for (const Seat seat : {1, 2, 3}) install(seat);
  skip(kWeek);
  run(3s);  // The next week's key is already coming.
  grant({{1, kNone}, {2, kCheap}});
  run(2s);
  for (int week = 2; week < 5; ++week, skip(kWeek)) {
    const std::uint32_t before = state_.week.number;
    run(27s, {{2, kCheap}, {3, kBoth}});
    EXPECT_GT(state_.week.number, before);
    if (week > 2) {
      EXPECT_EQ(state_.week.number, before + 1);
      EXPECT_FALSE(state_.renewal);
    }
    EXPECT_EQ(could_read(1), kNone);
    EXPECT_EQ(could_read(2), kCheap);
  }
  EXPECT_EQ(Carousel::of_key(state_, state_.current.value()).size(), 1U);
}

TEST_F(Seats, EndWithTheirLastDayAndReturnOnceTheOperatorConfirmsThatTheClockWasWrong) {
  grant({{1, kBoth, state_.today + 1}});
  install(1);
  skip(47h);
  run(25s);
  EXPECT_EQ(reads(1), kBoth);
  commit_.time += 1000h;
  run(1s);
  EXPECT_LT(state_.week_age, 48h);
  run(24s);
  EXPECT_EQ(could_read(1), kNone);
  commit_.time -= 1000h;
  run(3s);
  EXPECT_EQ(could_read(1), kNone);
  confirm_returns();
  run(3s);
  EXPECT_EQ(reads(1), kBoth);
}

TEST_F(Seats, ThatEndedOverADayAgoStayEndedUnderASlowClock) {
  grant({{1, kBoth, state_.today + 1}});
  commit_.time += 1000h;
  for (const FeedTime end = commit_.time + 49h; commit_.time < end; commit_.time += 500ms) commit();
  commit_.time -= 2000h;
  run(1s);
  EXPECT_EQ(state_.package_of(1), kNone);
}

TEST_F(Seats, ThatAFastClockHasEndedAllHaveTheirTurnWithinTwoMinutesOfItsSetting) {
  std::vector<Grant> grants;
  for (Seat seat = 1; seat <= 300'000; ++seat) grants.push_back({seat * 3, kBoth, state_.today + 1});
  grant(grants);
  for (const Duration jump : {1000h, -1000h}) {
    commit_.time += jump;
    commit();
  }
  confirm_returns();
  ASSERT_TRUE(state_.stranding);
  expect_failure("longer", [&] { EXPECT_LE(turn_of_all_seats(state_), 2min) << "publishing waits longer"; });
}

struct EndedSeat : Seats {
  /// It ends while the servers are off.
  EndedSeat() {
    grant({ended});
    commit_.time += 1000h;
    run(1s);
  }
  bool returns_after(Duration step_back) {
    commit_.time -= step_back;
    run(1s);
    return !state_.package_of(1).empty();
  }

  const Grant ended{1, kBoth, state_.today + 1};
};

TEST_F(EndedSeat, DoesNotReturnByAClockThatIsKnownToBeSlow) { EXPECT_FALSE(returns_after(1100h)); }

TEST_F(EndedSeat, NorByOneThatIsInDoubt) {
  doubts_time_ = true;
  EXPECT_FALSE(returns_after(990h));
}

TEST_F(EndedSeat, NorByTheClockOfTheServerThatRestores) {
  for (const Duration behind : {990h, 2000h}) {
    state_ = first_seat_state({.master = state_.master, .encrypts = true, .grants = {ended}},
                              commit_.time - behind, state_);
    EXPECT_EQ(state_.package_of(1), kNone);
  }
  EXPECT_FALSE(returns_after(2000h));
}

TEST_F(EndedSeat, NorByClocksThatAllGoBackIntoTheOutage) { EXPECT_FALSE(returns_after(990h)); }

TEST_F(EndedSeat, NorByAChangeThatConfirmsNoReturnOrThatComesInDoubt) {
  commit_.time -= 990h;
  grant({{2, kBoth}});
  EXPECT_EQ(state_.package_of(1), kNone);
  doubts_time_ = true;
  confirm_returns();
  EXPECT_EQ(state_.package_of(1), kNone);
}

TEST_F(EndedSeat, NorByAClockThatIsBehindTheDayThatWasConfirmed) {
  const Day confirmed = state_.today - 1;
  commit_.time -= 990h;
  commit(encode_seat_change({.number = state_.changes + 1, .back_to = confirmed}));
  EXPECT_EQ(state_.today, confirmed);
}

TEST_F(Seats, FollowTheClockBackToTheirSureTimeAtTheEntriesOfTheReleaseBefore) {
  day_follows_clock_ = true;
  const Day first = state_.today;
  grant({{1, kBoth, first + 1}});
  const auto day_after = [&](Duration jump) {
    commit_.time += jump;
    commit();
    return state_.today - first;
  };
  EXPECT_EQ(day_after(960h), 40U);
  EXPECT_EQ(day_after(-1200h), 40U);
  EXPECT_EQ(day_after(240h), 0U);
  EXPECT_TRUE(state_.stranding);
}

TEST_F(Seats, TakeNoStepAndNoRenewalAtTheEntriesOfAnEarlierRelease) {
  for (const ChannelSet package : {kBoth, kNone})
    state_.apply(commit_, encode_seat_change({.number = state_.changes + 1, .grants = {{1, package}}}), 0,
                 {.is_outdated = true, .day_follows_clock = true});
  EXPECT_EQ(state_.week.step, 0U);
  EXPECT_FALSE(state_.renewal);
  commit();
  EXPECT_TRUE(state_.renewal);
}

TEST_F(Seats, LoseNoNoticeToAnOutage) {
  grant({{1, kBoth}, {2, kBoth}});
  install(2);
  run(2s);
  on_air_ = false;
  grant({{1, kNone}});
  run(40s, {{2, kBoth}});
  on_air_ = true;
  run(22s, {{2, kBoth}});
  EXPECT_TRUE(state_.is_settled());
}

TEST_F(Seats, OfAWholeVendorKeepEveryDeadline) {
  std::vector<Grant> grants;
  for (Seat seat = 1; seat <= 300'000; ++seat) grants.push_back({seat * 3, seat % 2 == 0 ? kBoth : kCheap});
  grant(grants);
  constexpr Seat kPaying = 600;
  constexpr Seat kSleeper = 450'000;
  std::vector<Grant> cut_off;
  std::ranges::sample(grants, std::back_inserter(cut_off), 1400, random_);
  for (Grant& each : cut_off) each.channels = kNone;
  for (const Seat seat : {kPaying, kSleeper, cut_off[700].seat}) install(seat);
  run(2s);
  dishes_.at(kPaying).loss = 0.2;
  dishes_.at(kSleeper).loss = 1;
  grant(cut_off);
  run(25s, {{kPaying, kBoth}});
  EXPECT_EQ(could_read(cut_off[700].seat), kNone);

  install(7);
  grant({{7, kCheap}});
  run(8s);
  EXPECT_EQ(reads(7), kCheap);

  skip(kWeek);
  run(22s, {{kPaying, kBoth}, {7, kCheap}});
  EXPECT_EQ(reads(kSleeper), kNone);
  dishes_.at(kSleeper).loss = 0;
  run(3s);
  EXPECT_EQ(reads(kSleeper), kBoth);
}

TEST_F(Seats, RecallAfterARestartWhatTheirFileIsTooOldFor) {
  Dish& dish = install(1);
  grant({{1, kBoth}});
  run(3s);
  dish.keyring = {kFeed, wire::public_key_of(kRoot), dish.file};
  EXPECT_EQ(reads(1), kNone);
  dish.keyring.recall(dish.saved);
  EXPECT_EQ(reads(1), kBoth);
  install(2).keyring.recall(dish.saved);
  EXPECT_EQ(reads(2), kNone);
}

TEST_F(Seats, BelieveANewFileOverAllThatTheyHaveSaved) {
  grant({{1, kCheap}});
  install(1);
  for (int week = 0; week < 10; ++week, skip(kWeek)) run(23s);
  const Bytes saved = dishes_.at(1).saved;

  std::vector<Grant> grants;
  for (Seat seat = 1; seat < 100'000; seat += 2) grants.push_back({seat, kBoth});
  state_ = first_seat_state({.master = state_.master, .encrypts = true, .grants = grants}, commit_.time);
  ++lineage_;
  now_ += 500ms;  // The turn of all seats then begins half way.
  take_over();
  install(1).keyring.recall(saved);
  run(2s);
  EXPECT_EQ(reads(1), kBoth);
}

TEST_F(Seats, ThatAreGrantedInAMassGetTheirKeysInTheForecastTime) {
  std::vector<Grant> grants;
  for (Seat seat = 1; seat <= 10'000; ++seat) grants.push_back({seat * 3, kBoth});
  for (Seat seat = 3; seat <= 30'000; seat += 3000) install(seat).loss = 0;
  grant(grants);
  run(turn_of_all_seats(state_) * 5 / 4);
  for (const auto& [seat, dish] : dishes_) EXPECT_EQ(reads(seat), kBoth) << seat;
}

TEST_F(Seats, TakeNoNoticeOfReplayedOrForgedFrames) {
  Dish& dish = install(1);
  run(2s);
  grant({{1, kBoth}});
  run(3s);
  for (const Bytes& datagram : recording_) {
    dish.keyring.open(datagram);
    ASSERT_EQ(reads(1), kBoth);
  }
  signing_root_ = {9};
  take_over();
  grant({{1, kNone}});
  run(3s, {{1, kBoth}});
}

TEST_F(Seats, AreNotNamedToADishWithNoFile) {
  constexpr Seat kSeat = 123'457;
  grant({{kSeat, kCheap}});
  run(3s);
  const auto names_it = [&](const Bytes& datagram) {
    const wire::Seal seal = wire::read_seal(kFeed, wire::peek_packet(datagram).value()).value();
    return std::ranges::any_of(
        cipher::read_key_frame(seal.payload).value().wraps, [&](const cipher::Wrap& wrap) {
          return wrap.place == cipher::Subtree{kSeat}.place() && wrap.detail == kCheap.bits();
        });
  };
  const bool is_named = std::ranges::any_of(recording_, names_it);
  expect_failure("in clear", [&] { EXPECT_FALSE(is_named) << "its number and channels are in clear"; });
}

TEST_F(Seats, ReadNothingFromBeforeTheirGrant) {
  grant({{1, kBoth}, {3, kCheap}, {4, kBoth}});
  run(25s);
  grant({{4, kCheap}});
  run(21s);
  grant({{1, kCheap}});
  run(5s);
  Bytes earlier = wire::write_packet({{}, Bytes(20), 1});
  sender_->encipher({&earlier, 1});
  const Secret key = state_.current.value().of_channel(1);
  const Secret weekly = state_.week.channels[1];
  grant({{2, kBoth}, {3, kBoth}, {4, kBoth}});
  for (const Seat seat : {2, 3, 4}) install(seat);
  run(25s, {{2, kBoth}, {3, kBoth}, {4, kBoth}});
  for (auto& [seat, dish] : dishes_) {
    for (const Bytes& datagram : recording_) {
      dish.keyring.open(datagram);
      ASSERT_FALSE(dish.keyring.open(earlier)) << seat;
      const Bytes known = dish.keyring.take_news().value_or(dish.file);
      for (const Secret& secret : {key, weekly})
        ASSERT_TRUE(std::ranges::search(known, secret).empty()) << seat;
    }
  }
}

TEST_F(Seats, FollowOtherSeatsGrantsWithoutHearingOfThem) {
  grant({{1, kBoth}, {2, kBoth}});
  for (const Seat seat : {1, 2}) install(seat);
  grant({{2, kCheap}});
  run(30s);
  for (auto& [seat, dish] : dishes_) dish.loss = 1;
  for (Seat seat = 3; state_.can_grant(); ++seat) {
    grant({{seat, kBoth}});
    run(100ms, {{1, kBoth}, {2, kCheap}});
  }
}

TEST_F(Seats, KeepUpWithHundredsOfGrantsAwakeOrAsleep) {
  grant({{1, kBoth}, {2, kBoth}});
  install(1);
  install(2).loss = 1;
  for (Seat seat = 3; seat < 200; ++seat) {
    while (!state_.can_grant()) run(1s, {{1, kBoth}});
    grant({{seat, kBoth}});
    run(300ms, {{1, kBoth}});
  }
  EXPECT_LT(dishes_.at(1).saved.size(), 3000U);
  hear(2, Carousel::of_key(state_, state_.current.value()).frame_at(0, 1000));
  EXPECT_EQ(reads(2), kBoth);
}

TEST_F(Seats, ThatLackAChannelCannotHelpOneThatHasLostIt) {
  grant({{1, kBoth}, {2, kBoth}, {3, kCheap}, {4, kBoth}});
  for (const Seat seat : {1, 2, 3, 4, 7}) install(seat);
  run(3s);
  grant({{2, kNone}});
  run(10s, {{1, kBoth}, {3, kCheap}});
  grant({{4, kCheap}});  // It has heard the weeks that shut the first out.
  run(11s, {{1, kBoth}, {3, kCheap}});
  EXPECT_EQ(could_read(2, 7), kNone);
  EXPECT_EQ(could_read(2, 3, 7), kCheap);
  run(21s, {{1, kBoth}, {3, kCheap}, {4, kCheap}});
  EXPECT_EQ(could_read(2, 3, 4, 7), kCheap);
}

TEST_F(Seats, OfALargeListAreRenewedWithNoGapUnderLoss) {
  std::vector<Grant> grants;
  for (Seat seat = 1; seat <= 10'000; ++seat) grants.push_back({seat * 3, seat % 2 == 0 ? kBoth : kCheap});
  grant(grants);
  std::map<Seat, ChannelSet> paying{{3, kCheap}};
  for (const Seat seat : {3, 6}) install(seat);
  for (Seat seat = 12; seat < 30'000; seat += 6000) {
    install(seat).loss = 0.2;
    paying[seat] = kBoth;
  }
  run(3s);
  grant({{6, kNone}});
  run(21s, paying);
  EXPECT_EQ(could_read(6), kNone);
  take_over();
  install(1);
  grant({{1, kBoth}});
  run(5s, paying);
  paying[1] = kBoth;
  run(110s, paying);
  EXPECT_EQ(could_read(3, 6), kCheap);
}

TEST_F(Seats, OfALongListCannotHelpOneThatHasJustLostAChannel) {
  std::vector<Grant> grants;
  for (Seat seat = 1; seat <= 10'000; ++seat) grants.push_back({seat * 3, seat % 2 == 0 ? kBoth : kCheap});
  grant(grants);
  for (const Seat seat : {3, 6}) install(seat);
  run(3s);
  grant({{6, kNone}});
  run(30s);
  expect_failure("together", [&] { EXPECT_EQ(could_read(3, 6), kCheap) << "they read it together"; });
}

TEST_F(Seats, NorCanNumbersWithNoChannelIfTheListIsInRuns) {
  std::vector<Grant> grants{{1, kNone}};
  for (Seat seat = 2; seat <= 10'000; ++seat) grants.push_back({seat, seat % 2 == 0 ? kBoth : kCheap});
  grant(grants);
  for (const Seat seat : {1, 3, 4, 6, 10'001}) install(seat);
  run(3s);
  grant({{6, kNone}});
  run(21s, {{3, kCheap}, {4, kBoth}});
  EXPECT_EQ(could_read(1, 6, 10'001), kNone);
  grant({{10'001, kBoth}});
  run(5s, {{4, kBoth}});
  run(25s, {{4, kBoth}, {10'001, kBoth}});
}

struct SleepingSeats : Seats {
  /// Of so many scattered seats, ten are off while another is cut off.
  void sleep_through_cut_off(Seat count) {
    grant(scattered(1, count));
    for (Seat seat = count; seat > 2; seat -= count / 10) install(3 * seat).loss = 1;
    install(3).loss = 0.2;
    run(3s);
    grant({{6, kNone}});
    run(150s, {{3, kBoth}});
  }
  bool start_within(Duration wait) {
    for (auto& [seat, dish] : dishes_) dish.loss = 0;
    run(wait);
    return std::ranges::all_of(dishes_, [&](const auto& each) { return reads(each.first) == kBoth; });
  }
  static std::vector<Grant> scattered(Seat first, Seat last) {
    std::vector<Grant> grants;
    for (Seat seat = first; seat <= last; ++seat) grants.push_back({seat * 3, kBoth});
    return grants;
  }
};

TEST_F(SleepingSeats, OfAShortListStartInTime) {
  sleep_through_cut_off(830);
  EXPECT_GT(state_.week.number, state_.barred_through);
  EXPECT_TRUE(start_within(3s));
}

TEST_F(SleepingSeats, SoDoThoseOfALongOne) {
  sleep_through_cut_off(10'000);
  const bool are_in_time = start_within(3s);
  expect_failure("late", [&] { EXPECT_TRUE(are_in_time) << "they start late"; });
  EXPECT_TRUE(start_within(27s));
}

TEST_F(SleepingSeats, SoDoThoseOfOneThatHasGrownLongSinceItWasRenewed) {
  sleep_through_cut_off(800);
  grant(scattered(801, 30'000));
  grant(scattered(30'001, 31'500));
  run(25s);
  expect_failure("late", [&] { EXPECT_TRUE(start_within(3s)) << "they start late"; });
}

TEST_F(Seats, GoOnAtOnceAfterAFadeThatHidAKeysNotice) {
  grant({{1, kBoth}});
  Dish& dish = install(1);
  run(25s);
  dish.loss = 1;
  grant({{2, kBoth}});
  run(21s);
  expect_failure("lacks", [&] { EXPECT_EQ(reads(1), kBoth) << "it lacks the key"; });
}

TEST_F(Seats, ThatAreCutOffInARowAfterThousandsEachGoWithinThirty) {
  std::vector<Grant> grants;
  for (Seat seat = 1; seat <= 100'000; ++seat) grants.push_back({seat, seat % 2 == 0 ? kBoth : kCheap});
  grant(std::exchange(grants, {}));
  for (Seat seat = 40; seat <= 100'000; seat += 40) grants.push_back({seat, kNone});
  grant(grants);
  install(4);
  run(21s);
  for (Seat seat = 1; seat <= 4; ++seat) {
    grant({{seat, kNone}});
    run(8s);
  }
  run(21s);
  EXPECT_EQ(could_read(4), kNone);
}

TEST_F(Seats, OfOneGrantAreNotPushedOutByTheNext) {
  std::array<std::vector<Grant>, 3> lists;
  for (Seat seat = 1; seat <= 120'000; ++seat) lists[std::min(seat % 100, 2U)].push_back({seat * 2, kBoth});
  for (const Seat seat : {60'002, 180'002}) install(seat);
  for (const std::size_t list : {2, 1, 0}) grant(lists[list]);
  run(15s);
  for (const auto& [seat, dish] : dishes_) EXPECT_EQ(reads(seat), kBoth) << seat;
}

TEST_F(Seats, OfAFastCarrierDoNotWaitForASlowOne) {
  std::vector<Grant> grants;
  for (Seat seat = 1; seat <= 1000; ++seat) grants.push_back({seat * 2, kBoth});
  install(2000).loss = 0;
  commit(encode_seat_change({.number = state_.changes + 1, .key_rate = 400, .grants = grants}));
  run(8s);
  EXPECT_EQ(reads(2000), kBoth);
}

TEST_F(Seats, AreCutOffThoughNoMonitorHearsTheRenewal) {
  grant({{1, kBoth}, {2, kBoth}});
  for (const Seat seat : {1, 2}) install(seat);
  run(3s);
  hears_renewal_ = false;
  grant({{2, kNone}});
  run(50s, {{1, kBoth}});
  EXPECT_EQ(could_read(2), kNone);
  EXPECT_TRUE(state_.renewal);
  hears_renewal_ = true;
  run(30s, {{1, kBoth}});
  EXPECT_FALSE(state_.renewal);
}

TEST_F(Seats, NeedTheirPackageOnlyOnceThoughGrantsFollow) {
  install(1).loss = 1;
  grant({{1, kBoth}});
  hear(1, Carousel::of_all_seats(state_).frame_at(0, 1000));
  grant({{3, kBoth}});
  run(28s);
  const Carousel recent = Carousel::of_recent_grants(state_);
  for (int turn = 0; turn < 2; ++turn) hear(1, recent.frame_at(2, 1000));
  hear(1, Carousel::of_key(state_, state_.current.value()).frame_at(0, 1000));
  EXPECT_EQ(reads(1), kBoth);
}

TEST_F(Seats, OfTwoForksGetDifferentKeys) {
  grant({{1, kBoth}, {2, kBoth}});
  run(21s);
  SeatState fork = state_;
  grant({{1, kNone}});
  commit_.time += 1ns;
  fork.apply(commit_, encode_seat_change({.number = state_.changes, .grants = {{2, kNone}}}), heard_);
  EXPECT_NE(fork.coming.at(0).key.common, state_.coming.at(0).key.common);
}

TEST_F(Seats, IgnoreAChangeThatWasMadeFromOlderOnes) {
  grant({{1, kCheap}});
  commit(encode_seat_change({.number = state_.changes, .grants = {{1, kBoth}}}));
  EXPECT_EQ(state_.package_of(1), kCheap);
}

}  // namespace
}  // namespace kestrel::seats
