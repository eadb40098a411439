// The cycle goes on turning, and is announced truly, through outages and changes of sender.
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "format/repair/air_receiver.h"
#include "format/report_codec/change_codec.h"
#include "server/broadcast/broadcaster.h"
#include "server/store/test_support.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;
using namespace store_testing;

constexpr FeedId kSharedFeed = 7;
constexpr std::size_t kRecords = 100'000;
constexpr wire::KeySeed kSharedRoot{1};

std::string noisy_name(std::mt19937_64& random) {
  std::string text;
  for (int part = 0; part < 5; ++part) text.insert(0, fmt::format("{:x}", random()));
  return text;
}

store::Store noisy_names() {
  store::StoreBuilder builder(quote_schema());
  std::mt19937_64 random(1);  // NOLINT(cert-*): tests must repeat
  for (std::size_t number = 0; number < kRecords; ++number) {
    builder.add(
        {numbered_key(number), static_cast<std::int64_t>(random() % 10'000), Value(), noisy_name(random)});
  }
  return builder.finish();
}

struct Server {
  Server(store::Store checkpoint, const Executor& executor)
      : store(std::move(checkpoint)),
        broadcaster(kSharedFeed, 1, wire::certify(kSharedRoot, kSharedFeed, wire::KeySeed{2}, 1),
                    {.rate_bits_per_second = 4'000'000, .terminal_cache_bytes = 8'000'000}, store, executor) {
  }

  void apply(const Commit& commit, ByteView bookmark, Instant now) {
    Changes changes;
    report_codec::decode_changes(store.schema(), commit.changes, changes);
    broadcaster.committed(commit, changes, store.apply(changes), now);
    broadcaster.keep_bookmark(bookmark);
  }

  store::Store store;
  Broadcaster broadcaster;
};

class Takeovers : public testing::Test {
 public:
  Takeovers() {
    replace_sender(0s);
    run(40s);
    forget_waits();
    run(40s);
    quiet_cycle = longest_wait;
    forget_waits();
  }

  /// The new sender has overheard nothing. It loads a checkpoint, and replays the log at ten times its pace.
  void replace_sender(Duration silence) {
    now_ += silence;
    sender_ = std::make_unique<Server>(checkpoint_, [this](std::function<void()> job) {
      jobs_.push_back(std::move(job));
      run_jobs();
    });
    Instant replay = now_ - (log_.empty() ? 0s : log_.back().first.time - log_.front().first.time) / 10;
    std::vector<Bytes> none;
    for (std::size_t at = 0; at < log_.size(); ++at) {
      if (at > 0) replay += (log_[at].first.time - log_[at - 1].first.time) / 10;
      sender_->apply(log_[at].first, log_[at].second, replay);
      sender_->broadcaster.poll(replay, none);
    }
    take_over_again();
  }

  void run(Duration span, bool heard = true) {
    for (const Instant end = now_ + span; now_ < end;) {
      now_ += 5ms;
      run_jobs();
      if (now_ - committed_ >= sender_->broadcaster.report_interval()) commit();
      std::vector<Bytes> datagrams;
      sender_->broadcaster.poll(now_, datagrams);
      if (!heard) continue;
      on_air_ += 5ms;
      for (const Bytes& datagram : datagrams) listen(datagram);
    }
  }

  /// No training or coding finishes within this span.
  void hold_jobs(Duration span) { jobs_held_until_ = now_ + span; }
  /// The air goes out and terminals have it, but the sender's monitors are deaf.
  void deafen_monitors(Duration span) { monitors_deaf_until_ = now_ + span; }
  /// The next version renames so many records. The report of 8,000 takes about a second of air.
  void rename(std::size_t records) { renames_ = records; }
  void stall(Duration span) { now_ += span; }
  /// The sender runs, but has no quorum to commit with. Then it begins another epoch.
  void lose_quorum(Duration span) {
    std::vector<Bytes> lost;
    for (const Instant end = now_ + span; now_ < end;) sender_->broadcaster.poll(now_ += 5ms, lost);
    take_over_again();
  }
  void take_over_again() {
    commit();
    sender_->broadcaster.take_over(++epoch_, heard_, now_);
  }
  void set_rate(std::uint64_t bits_per_second) {
    sender_->broadcaster.change_settings(
        {.rate_bits_per_second = bits_per_second, .terminal_cache_bytes = 8'000'000});
  }
  /// The market is far beyond the cache and takes long to turn, so prices have their declared period.
  void slow_down() {
    sender_->broadcaster.change_settings(
        {.rate_bits_per_second = 800'000, .terminal_cache_bytes = 1'000'000});
  }
  /// So much of the link goes to other packets.
  void lend(Duration span) {
    sender_->broadcaster.lend_air(static_cast<std::size_t>(seconds(span) * 800'000 / 8));
    stall(span);
  }
  [[nodiscard]] std::vector<wire::DiskPlan> disks() const { return sender_->broadcaster.status().disks; }
  void forget_waits() {
    longest_wait = longest_announced = {};
    announcements_.clear();
  }

  /// The most by which a beacon overstated the real cycle: the longest time on air between two airings of a
  /// page, of those that the beacon fell between. It runs on until they have all ended.
  double worst_overstatement() {
    const auto announcements = announcements_;
    run(2 * quiet_cycle);
    double worst = 0;
    for (const auto& [at, announced] : announcements) {
      Duration real = kMinCycle;
      for (const auto& [from, to] : turns_) {
        if (from <= at && at <= to) real = std::max(real, to - from);
      }
      worst = std::max(worst, seconds(announced) / seconds(real));
    }
    return worst;
  }
  [[nodiscard]] Duration announced() const { return announcements_.back().second; }

  Duration quiet_cycle{};
  Duration longest_wait{};  ///< Between two airings of a page.
  Duration longest_announced{};

 private:
  void run_jobs() {
    if (now_ < jobs_held_until_) return;
    for (const auto& job : std::exchange(jobs_, {})) job();
  }

  void commit() {
    store::Planner planner(sender_->store);
    Batch batch;
    for (std::size_t left = std::exchange(renames_, 0); left > 0; --left) {
      batch.commands.push_back(
          {Command::Kind::kSet, numbered_key(random_() % kRecords), {{kName, noisy_name(random_)}}});
    }
    while (batch.commands.size() < 200) {
      const auto bid = static_cast<std::int64_t>(random_() % 10'000);
      batch.commands.push_back(set_bid(numbered_key(random_() % kRecords), bid));
    }
    planner.add(batch);
    const store::Plan plan = planner.plan();
    const Schema& schema = sender_->store.schema();
    sender_->broadcaster.heard(heard_);
    const auto& [commit, bookmark] = log_.emplace_back(
        Commit{.version = sender_->store.version() + 1,
               .time = FeedTime(now_.time_since_epoch()),
               .schema_version = schema.version,
               .changes = report_codec::encode_changes(schema, plan.changes, plan.previous)},
        sender_->broadcaster.bookmark());
    sender_->apply(commit, bookmark, now_);
    committed_ = now_;
    if (log_.size() <= kMostEntries) return;
    Changes changes;
    report_codec::decode_changes(schema, log_.front().first.changes, changes);
    checkpoint_.apply(changes);
    log_.pop_front();
  }

  void listen(ByteView datagram) {
    receiver_.receive(datagram, now_, [this](const wire::Block& block) { note(block); });
  }

  void note(const wire::Block& block) {
    for (Reader payload(block.payload); !payload.done();) {
      const wire::Frame frame = wire::read_frame(payload).value();
      const auto* report = std::get_if<wire::ReportFrame>(&frame);
      if (report != nullptr && now_ >= monitors_deaf_until_ && report->section == kOtherSection &&
          report->at + report->bytes.size() + report->rows.bytes == report->size)
        heard_ = report->version;
      if (const auto* beacon = std::get_if<wire::BeaconFrame>(&frame)) {
        longest_announced = std::max(longest_announced, beacon->cycle);
        announcements_.emplace_back(on_air_, beacon->cycle);
      }
      if (const auto* page = std::get_if<wire::PageFrame>(&frame)) {
        Instant& aired = aired_.try_emplace({page->group, page->page}, now_).first->second;
        longest_wait = std::max(longest_wait, now_ - std::exchange(aired, now_));
        turns_.emplace_back(std::exchange(turn_began_[{page->group, page->page}], on_air_), on_air_);
      }
    }
  }

  static constexpr std::size_t kMostEntries = 100;

  store::Store checkpoint_ = noisy_names();
  std::deque<std::pair<Commit, Bytes>> log_;
  std::vector<std::function<void()>> jobs_;
  Instant jobs_held_until_;
  Instant monitors_deaf_until_;
  std::unique_ptr<Server> sender_;
  repair::AirReceiver receiver_{kSharedFeed, wire::public_key_of(kSharedRoot)};
  std::map<std::pair<GroupIndex, PageNumber>, Instant> aired_;
  Duration on_air_{};  ///< A clock that stands still while nothing is heard. The next three are by it.
  std::map<std::pair<GroupIndex, PageNumber>, Duration> turn_began_;
  std::vector<std::pair<Duration, Duration>> turns_;
  std::vector<std::pair<Duration, Duration>> announcements_;  ///< When, and what.
  std::mt19937_64 random_{2};                                 // NOLINT(cert-*): tests must repeat
  Instant now_{1000s};
  Instant committed_;
  std::size_t renames_ = 0;
  Epoch epoch_ = 0;
  Version heard_ = 0;
};

TEST_F(Takeovers, ServersThatHaveJustStartedKeepTheCycleTurning) {
  for (int takeover = 0; takeover < 6; ++takeover) {
    replace_sender(300ms);
    run(quiet_cycle * 3 / 4);
  }
  run(2 * quiet_cycle);
  EXPECT_LT(seconds(longest_wait), 1.25 * seconds(quiet_cycle));
  EXPECT_NEAR(seconds(longest_announced) / seconds(longest_wait), 1, 0.2);
}

TEST_F(Takeovers, PagesThatAStallingSenderNeverFinishedAreSentAgainFirst) {
  for (int stalls = 0; stalls < 4; ++stalls) {
    stall(600ms);
    run(20ms);
  }
  replace_sender(0s);
  run(3 * quiet_cycle);
  EXPECT_LT(seconds(longest_wait - 4 * 600ms), 1.25 * seconds(quiet_cycle));
}

TEST_F(Takeovers, PagesThatNobodyHeardAreSentAgainFirst) {
  constexpr Duration kUnheard = 3s;
  run(kUnheard, false);
  replace_sender(0s);
  run(3 * quiet_cycle);
  EXPECT_LT(seconds(longest_wait - kUnheard), 1.25 * seconds(quiet_cycle));
}

TEST_F(Takeovers, ASenderThatStallsSlowsEveryDiskAlikeThoughFilesSlowNoPrices) {
  slow_down();
  const auto disks_with = [&](const std::function<void()>& interruption) {
    for (int round = 0; round < 60; ++round) {
      run(600ms);
      interruption();
    }
    return disks();
  };
  const std::vector<wire::DiskPlan> calm = disks_with([] {});
  const std::vector<wire::DiskPlan> stalled = disks_with([&] { stall(200ms); });
  const auto slowness = [&](const std::vector<wire::DiskPlan>& now, std::size_t disk) {
    return seconds(now.at(disk).period) / seconds(calm.at(disk).period);
  };
  ASSERT_GE(calm.size(), 3);
  ASSERT_GT(calm[2].period, 3 * calm[0].period);
  EXPECT_GT(slowness(stalled, 2), 1.2);
  for (std::size_t disk = 0; disk < calm.size(); ++disk)
    EXPECT_NEAR(slowness(stalled, disk), slowness(stalled, 2), 0.05) << disk;
  EXPECT_NEAR(slowness(disks_with([&] { lend(200ms); }), 0), 1, 0.05);
}

class AnnouncedCycle : public Takeovers {
 public:
  void expect_true_from_now() {
    run(2 * quiet_cycle);
    EXPECT_GE(announced(), quiet_cycle * 9 / 10);
    EXPECT_LE(worst_overstatement(), 1.25);
  }
};

TEST_F(AnnouncedCycle, CoversTheRealOneOnASteadyFeed) {
  expect_true_from_now();
  EXPECT_GE(longest_announced, longest_wait);
}

TEST_F(AnnouncedCycle, IsNotLengthenedByALossOfQuorum) {
  lose_quorum(60s);
  expect_true_from_now();
}

TEST_F(AnnouncedCycle, IsNotLengthenedByASenderThatKeepsPausing) {
  for (int pause = 0; pause < 10; ++pause) {
    stall(4s);
    run(1s);
  }
  expect_true_from_now();
}

TEST_F(AnnouncedCycle, IsNotLengthenedByTwoNightsOffTheAirInOneTurn) {
  stall(14h);
  run(1s);
  stall(14h);
  expect_true_from_now();
}

TEST_F(AnnouncedCycle, IsNotLengthenedByALinkThatNobodyHears) {
  run(20s, false);
  take_over_again();
  expect_true_from_now();
}

TEST_F(AnnouncedCycle, IsNotLengthenedByAnOutageThatTheNextSenderNeverSaw) {
  lose_quorum(60s);
  run(1s);
  run(2s, false);
  replace_sender(30s);
  expect_true_from_now();
}

TEST_F(AnnouncedCycle, IsNotLengthenedByAReplayAfterTheMonitorsWereDeaf) {
  // The backlog of the replay is longer than the silence, so that the silence could pass for its air time.
  deafen_monitors(3 * quiet_cycle);
  run(3 * quiet_cycle);
  set_rate(300'000);
  take_over_again();
  run(3s);
  set_rate(4'000'000);
  expect_true_from_now();
}

TEST_F(AnnouncedCycle, IsNotLengthenedByPausesWhileReportsAreQueued) {
  for (int report = 0; report < 110; ++report) {
    rename(1500);
    run(report < 20 ? 100ms : 150ms);
    if (report >= 20 && report % 3 == 0) stall(1s);
  }
  EXPECT_LE(worst_overstatement(), 1.25);
}

TEST_F(AnnouncedCycle, CountsTheTimeThatLargeReportsTake) {
  for (int report = 0; report < 40; ++report) {
    rename(8000);
    run(2s);
  }
  EXPECT_GT(longest_wait, quiet_cycle * 3 / 2);
  EXPECT_GE(longest_announced, longest_wait);
  EXPECT_LE(worst_overstatement(), 1.25);
}

TEST_F(AnnouncedCycle, DoesNotFallWhileASenderThatHasJustStartedLearnsItsModels) {
  hold_jobs(1s);
  replace_sender(0s);
  run(3s);
  EXPECT_GE(announced(), quiet_cycle * 9 / 10);
  expect_true_from_now();
}

TEST_F(AnnouncedCycle, FollowsTheRealOneUpAndDown) {
  set_rate(1'500'000);
  run(6 * quiet_cycle);
  EXPECT_GT(announced(), 2 * quiet_cycle);
  set_rate(4'000'000);
  expect_true_from_now();
}

}  // namespace
}  // namespace kestrel::broadcast
