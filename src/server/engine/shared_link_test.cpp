// Admission and the multiplex together: what one channel's traffic does to the others.
#include <gmock/gmock.h>

#include <random>

#include "format/repair/air_receiver.h"
#include "format/wire/last_second.h"
#include "server/broadcast/multiplex.h"
#include "server/sequencer/sequencer.h"
#include "server/store/test_support.h"

namespace kestrel::engine {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

/// Shares have three times the records of options, and bonds have one. Each has a publisher of its own.
class SharedLink : public testing::Test {
 protected:
  enum Kind : ChannelIndex { kShares, kOptions, kBonds, kKinds };
  static constexpr std::uint64_t kRate = 16'000'000;
  static constexpr std::size_t kVersionBytes = kRate / 8 / 40;
  static constexpr std::size_t kNameBytes = 500;
  static constexpr std::array<std::size_t, kKinds> kRecords{18'000, 6000, 1};

  struct Tally {
    double air_bytes = 0;
    std::size_t busiest_second_bytes = 0;
    std::size_t taken = 0;
    std::vector<std::string> refusals;
    Duration longest_queue{};    ///< From a commit until its report had left.
    Duration longest_wait{};     ///< From a batch's arrival to its commit.
    Duration longest_silence{};  ///< Between two blocks of reports.
    std::optional<Instant> last_news;
  };

  void start() {
    Schema schema = store_testing::quote_schema();
    schema.channels = {{"shares", "options", "bonds"}, {{"1", kOptions}, {"2", kBonds}}};
    store::ChannelsBuilder builder(schema);
    for (const ChannelIndex channel : schema.channels.all()) {
      for (std::size_t number = 0; number < kRecords[channel]; ++number)
        builder.add({key(channel, number), 0, 0, noise()});
    }
    stores = std::make_unique<store::ChannelStores>(builder.finish());
    multiplex = std::make_unique<broadcast::Multiplex>(
        1, 1, wire::certify(wire::KeySeed{1}, 1, wire::KeySeed{2}, 1), settings, *stores, at_once);
    for (const ChannelIndex channel : stores->channels()) multiplex->take_over(channel, 1, 0, now);
    for (const ChannelIndex channel : stores->channels())
      receivers_.emplace_back(1, wire::public_key_of(wire::KeySeed{1}), 0, repair::ReceiverMemory{}, channel);
    run(2s);
  }

  /// Each publisher offers so many bytes for each version. The tallies start afresh.
  void run(Duration span, std::array<std::size_t, kKinds> offered = {}) {
    tallies = {};
    for (const Instant end = now + span; now < end;) {
      for (const ChannelIndex channel : stores->channels()) offer(channel, offered[channel]);
      commit();
      for (int step = 0; step < 10; ++step) poll(2500us);
    }
  }

  void offer(ChannelIndex channel, std::size_t bytes) {
    if (bytes == 0) return;
    Batch batch{std::to_string(channel)};
    for (std::size_t count = 0; count < bytes / kNameBytes; ++count)
      batch.commands.push_back(
          {.key = key(channel, random_() % kRecords[channel]), .fields = {{store_testing::kName, noise()}}});
    const std::size_t weight = sequencer::weight_of(batch);
    offers_.emplace_back(channel, now);
    sequencer_.add(
        {.epoch = 1,
         .submissions = {{1, offers_.size(), channel, std::make_shared<Batch>(std::move(batch)), weight}},
         .origin = 1},
        now);
  }

  [[nodiscard]] double share(ChannelIndex channel, Duration span) const {
    return 8 * tallies[channel].air_bytes / seconds(span) / kRate;
  }

  broadcast::AirSettings settings{.rate_bits_per_second = kRate};
  std::unique_ptr<store::ChannelStores> stores;
  std::unique_ptr<broadcast::Multiplex> multiplex;
  std::array<Tally, kKinds> tallies;
  Instant now{1h};
  int polls_for_each_made = 1;

 private:
  static std::string key(ChannelIndex channel, std::size_t number) {
    return fmt::format("{}{:06}", channel, number);
  }
  std::string noise() {
    std::string text(kNameBytes, ' ');
    for (char& letter : text) letter = static_cast<char>(random_());
    return text;
  }

  void commit() {
    const broadcast::LinkRoom air = multiplex->room();
    sequencer::Admission admission{air.link.room, air.link.largest};
    for (const ChannelIndex channel : stores->channels())
      admission.channels[channel] = {air.channels[channel].room, air.channels[channel].largest};
    sequencer::Proposal proposal = sequencer_.proposal(*stores, {}, admission, now);
    for (const sequencer::Decision& decision : proposal.decisions) {
      const auto [channel, arrived] = offers_[decision.ticket - 1];
      Tally& tally = tallies[channel];
      if (!decision.receipt.reason.empty()) {
        tally.refusals.push_back(decision.receipt.reason);
        continue;
      }
      EXPECT_EQ(decision.channels, ChannelSet::only(channel));
      ++tally.taken;
      tally.longest_wait = std::max(tally.longest_wait, now - arrived);
    }
    Commit commit{.version = stores->version() + 1, .time = FeedTime(now.time_since_epoch())};
    for (const ChannelIndex channel : stores->channels()) {
      commit.changes = proposal.changes[channel];
      stores->apply(channel, proposal.decoded[channel]);
      multiplex->committed(channel, commit, proposal.decoded[channel], now);
    }
  }

  void poll(Duration step) {
    std::vector<Bytes> datagrams;
    now += step;
    if (++polls_ % polls_for_each_made == 0) multiplex->poll(now, datagrams);
    for (const Bytes& datagram : datagrams) {
      const ChannelIndex channel = wire::channel_of(datagram).value();
      tallies[channel].air_bytes += static_cast<double>(wire::air_bytes(datagram));
      receivers_[channel].receive(datagram, now, [&, &tally = tallies[channel]](const wire::Block& block) {
        if (block.label.traffic == wire::Traffic::kReport)
          tally.longest_silence =
              std::max(tally.longest_silence, now - std::exchange(tally.last_news, now).value_or(now));
      });
      last_seconds_[channel].add(now, wire::air_bytes(datagram));
    }
    for (const ChannelIndex channel : stores->channels()) {
      Tally& tally = tallies[channel];
      tally.busiest_second_bytes = std::max(tally.busiest_second_bytes, last_seconds_[channel].bytes(now));
      tally.longest_queue =
          std::max(tally.longest_queue, now - std::min(now, (*multiplex)[channel].backlog().since));
    }
  }

  int polls_ = 0;
  sequencer::Sequencer sequencer_;
  std::deque<repair::AirReceiver> receivers_;
  std::vector<std::pair<ChannelIndex, Instant>> offers_;
  std::array<wire::LastSecond, kKinds> last_seconds_;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc*): a test must repeat
};

TEST_F(SharedLink, PagesGetAirByTheirSizeAndAQuietChannelCostsLittle) {
  start();
  run(4s);
  EXPECT_NEAR(share(kShares, 4s), 0.72, 0.04);
  EXPECT_NEAR(share(kOptions, 4s), 0.25, 0.03);
  EXPECT_LT(share(kBonds, 4s), 0.05);
}

TEST_F(SharedLink, AFloodInOneChannelNeitherRefusesNorDelaysNorStarvesAnother) {
  start();
  run(8s, {kVersionBytes / 10, 2 * kVersionBytes});
  ASSERT_FALSE(tallies[kOptions].refusals.empty());
  EXPECT_THAT(tallies[kOptions].refusals.front(), HasSubstr("the air is full on channel options"));
  EXPECT_GT(share(kOptions, 8s), 0.7);
  EXPECT_LT(tallies[kOptions].longest_queue, 1500ms);
  EXPECT_THAT(tallies[kShares].refusals, testing::IsEmpty());
  EXPECT_LE(tallies[kShares].longest_wait, 50ms);
  EXPECT_LE(tallies[kShares].longest_queue, 100ms);
  EXPECT_GT(share(kShares, 8s), 0.15) << "its pages go on turning";
}

TEST_F(SharedLink, TheChannelsTogetherKeepWhatMayBeReplayedAndLittleMore) {
  settings.terminal_cache_bytes = 8'000'000;
  start();
  run(50s, {kVersionBytes * 4 / 10, kVersionBytes * 3 / 10});
  std::uint64_t kept = 0;
  for (const ChannelIndex channel : stores->channels()) kept += (*multiplex)[channel].logged_from(0);
  EXPECT_GT(kept, kReplayableBytes);
  EXPECT_LT(kept, kReplayableBytes + 2'000'000);
}

TEST_F(SharedLink, TwoFloodsGetEqualAir) {
  start();
  run(6s, {kVersionBytes, 4 * kVersionBytes});
  EXPECT_NEAR(share(kShares, 6s), share(kOptions, 6s), 0.15);
  EXPECT_LT(std::max(tallies[kShares].longest_queue, tallies[kOptions].longest_queue), 2s);
}

TEST_F(SharedLink, AStarvedSenderAdmitsNoMoreThanItCanAir) {
  polls_for_each_made = 24;  // It reaches a fifth of the rate.
  start();
  run(10s, {kVersionBytes, kVersionBytes});
  EXPECT_GT(tallies[kShares].taken, 10);
  EXPECT_LT(std::max(tallies[kShares].longest_queue, tallies[kOptions].longest_queue), 2s);
}

TEST_F(SharedLink, ASenderThatIsShortOfTimeSlowsEveryDiskOfAChannelAlike) {
  settings = {.rate_bits_per_second = kRate / 8, .terminal_cache_bytes = 2'000'000, .price_period = 2s};
  start();
  run(20s);
  const std::vector<wire::DiskPlan> calm = (*multiplex)[kShares].status().disks;
  polls_for_each_made = 8;
  run(30s);
  const std::vector<wire::DiskPlan> slowed = (*multiplex)[kShares].status().disks;
  ASSERT_EQ(slowed.size(), calm.size());
  const auto slowness = [&](std::size_t disk) {
    return seconds(slowed.at(disk).period) / seconds(calm.at(disk).period);
  };
  EXPECT_GT(slowness(2), 1.2);
  for (std::size_t disk = 0; disk < calm.size(); ++disk) {
    EXPECT_NEAR(slowness(disk) / slowness(2), 1, 0.1) << disk;
  }
}

TEST_F(SharedLink, NoChannelSeemsSilentOnASlowLinkThatIsFull) {
  settings.rate_bits_per_second = kRate / 12;
  start();
  run(20s, {kVersionBytes / 8, kVersionBytes / 8, kVersionBytes / 8});
  for (const Tally& tally : tallies) EXPECT_LT(tally.longest_silence, 400ms);
}

TEST_F(SharedLink, ACapHoldsInEverySecondAndTheOthersGetWhatItLeaves) {
  settings.channel_caps["shares"] = kRate / 8;
  start();
  run(5s, {kVersionBytes / 4});
  EXPECT_LE(8 * tallies[kShares].busiest_second_bytes, kRate / 8);
  EXPECT_GT(share(kShares, 5s), 0.11);
  EXPECT_GT(share(kOptions, 5s), 0.75);
  EXPECT_LT(tallies[kShares].longest_queue, 2s);
}

TEST_F(SharedLink, ABatchThatItsChannelCanNeverCarryIsToldSoBesideOtherTraffic) {
  settings.channel_caps["options"] = kRate / 40;
  start();
  offer(kOptions, 4 * kVersionBytes);
  run(500ms, {kNameBytes});
  EXPECT_THAT(tallies[kOptions].refusals, testing::ElementsAre(HasSubstr(kTooLargeCode)));
  EXPECT_EQ(tallies[kShares].taken, 20);
}

}  // namespace
}  // namespace kestrel::engine
