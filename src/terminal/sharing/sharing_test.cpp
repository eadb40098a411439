#include <sys/mman.h>

#include <future>
#include <random>

#include "expected_failure.h"
#include "terminal/runtime/test_feed.h"
#include "terminal/sharing/attached_terminal.h"
#include "terminal/sharing/attachment.h"
#include "terminal/sharing/guest_service.h"

namespace kestrel::sharing {
namespace {

using namespace client_testing;

TerminalOptions as_daemon(TestFeed& feed, const char* folder = "state") {
  TerminalOptions options = feed.options();
  options.sharing = Sharing::kMachine;
  options.state_folder = feed.file().parent_path() / folder;
  return options;
}

config::TerminalConfig config_of(const TestFeed& feed) { return config::load_terminal_config(feed.file()); }

void never_give_up(Duration) {}

/// A connection that has joined a session of its own.
Connection joined(const TestFeed& feed) {
  Connection connection = folder_door(config_of(feed)).knock().value();
  connection.send(make_frame(CallKind::kJoin, 0, random_secret()), never_give_up);
  std::ignore = connection.receive_body(connection.receive_head(never_give_up), never_give_up);
  return connection;
}

/// One whose answer of that many keys has begun to come, and is not taken.
Connection stuck_on_answer(const TestFeed& feed, std::size_t keys) {
  Connection stuck = joined(feed);
  const ReadCall large{
      .query = {.keys = std::vector(keys, numbered_key(1)), .fields = std::vector<std::string>(100, "bid")}};
  const Bytes call = make_frame(CallKind::kRead, 0, std::vector<ObjectId>(), Duration(kPatience), large);
  stuck.send(call, never_give_up);
  for (FrameHead head{}; ReplyKind((head = stuck.receive_head(never_give_up)).kind) != ReplyKind::kResult;) {
    std::ignore = stuck.receive_body(head, never_give_up);
    if (ReplyKind(head.kind) == ReplyKind::kUnavailable) stuck.send(call, never_give_up);
  }
  return stuck;
}

struct BoardTest : testing::Test {
  static Answer answer_of(std::int64_t number) {
    Answer answer{.table = {1000, 1}};
    for (std::size_t row = 0; row < 1000; ++row) answer.table.set_number(row, 0, number);
    return answer;
  }
  bool post_on(const Mapping& board, Answer answer, Duration ago = kLasting) const {
    answer.stamp.given = BootClock::now() - ago;
    return write_board(board, {{bulletin.editions.floor, bulletin.editions.revocations}, std::move(answer)});
  }
  void post(Duration ago = {}, std::int64_t number = 1) {
    ASSERT_TRUE(post_on(written, answer_of(number), ago));
  }
  /// Brings `copy` up to date.
  bool read(const Mapping& board) {
    Warrant warrant;
    held = read_board(board, bulletin, held, warrant, copy);
    return held != 0;
  }
  bool read() { return read(mapped); }

  static constexpr Duration kLasting = -1h;
  Bulletin bulletin;
  os::Descriptor file;
  Mapping written{board_bytes_for(answer_of(0)), file};
  Mapping mapped{file};
  Answer copy;
  std::uint64_t held = 0;
};

TEST_F(BoardTest, LapsesAtALaterVersionAtAGapAndWithTime) {
  EXPECT_FALSE(read());
  for (std::atomic<std::uint64_t>* count : {&bulletin.editions.floor, &bulletin.editions.revocations}) {
    post(kLasting);
    EXPECT_TRUE(read());
    ++*count;
    EXPECT_FALSE(read());
  }
  post(kBoardLife + 1ms);
  EXPECT_FALSE(read());
}

TEST_F(BoardTest, NeverGivesAMixOfTwoWrites) {
  const std::jthread writer([this](const std::stop_token& stop) {
    for (std::int64_t number = 0; !stop.stop_requested(); ++number) post(kLasting, number);
  });
  for (int copies = 0; copies < 100'000;) {
    if (copies % 2 == 0) held = 0;
    if (!read()) continue;
    ++copies;
    ASSERT_EQ(copy.table.numbers(0).front(), copy.table.numbers(0).back());
  }
}

TEST_F(BoardTest, ACopyFollowsEveryKindOfChangeThoughItSkipsEditions) {
  std::mt19937 dice(1);  // NOLINT(cert-msc*): a test must repeat
  Answer answer = answer_of(0);
  const auto row = [&] { return dice() % answer.table.rows(); };
  const std::vector<std::function<void()>> rare_changes = {
      [&] {
        answer.table = {1 + dice() % 500, 1 + dice() % 2};
      },
      [&] {
        const std::string key = std::to_string(dice());
        answer.table.set_key(row(), key);
      },
      [&] {
        (answer.table = {1, 1}).set_text(0, 0, std::to_string(dice() % 10));
      },
      [&] { answer.stamp.silent_publishers.assign(dice() % 2, "prices"); },
      [&] { answer.left_out.resize(dice() % 2); },
      [&] { ++answer.stamp.lineage; },
      [&] { empty_board(written); },
      [&] {
        EXPECT_FALSE(post_on(written, {.table = {9000, 1}}) || read());
      }};
  for (int edition = 1; edition < 5000; ++edition) {
    answer.stamp.version = edition;
    answer.table.set_number(row(), 0, edition);
    if (dice() % 4 == 0) rare_changes[dice() % rare_changes.size()]();
    ASSERT_TRUE(post_on(written, answer));
    if (dice() % 2 == 0) continue;
    ASSERT_TRUE(read());
    answer.stamp.given = copy.stamp.given;
    ASSERT_TRUE(make_frame(0, 0, copy) == make_frame(0, 0, answer)) << edition;
  }
}

TEST_F(BoardTest, ACopyOfAnotherBoardIsReplacedWhole) {
  os::Descriptor other_file;
  const Mapping other(written.bytes().size(), other_file);
  ASSERT_TRUE(post_on(written, answer_of(1)) && post_on(other, answer_of(2)));
  for (const int number : {1, 2, 1}) {
    ASSERT_TRUE(read(number == 1 ? mapped : other));
    EXPECT_EQ(copy.table, answer_of(number).table);
  }
}

TEST_F(BoardTest, AReaderCanNeitherWriteNorShrinkIt) {
  EXPECT_EQ(mmap(nullptr, 4096, PROT_WRITE, MAP_SHARED, file.get(), 0), MAP_FAILED);
  EXPECT_NE(mprotect(mapped.bytes().data(), 4096, PROT_READ | PROT_WRITE), 0);
  EXPECT_NE(ftruncate(file.get(), 0), 0);
  EXPECT_EQ(write(file.get(), "x", 1), -1);
}

TEST(Allowance, LeavesHalfToOtherUsers) {
  Allowance allowance(4);
  std::vector<Lease> leases = {allowance.take(1), allowance.take(1)};
  EXPECT_FALSE(allowance.take(1));
  EXPECT_TRUE(leases.emplace_back(allowance.take(2, 2)));
  EXPECT_FALSE(allowance.take(3));
  leases.clear();
  EXPECT_TRUE(allowance.take(1));
}

struct Guests : testing::Test {
  TestFeed feed;
  std::optional<Terminal> host{std::in_place, feed.file(), feed.options()};
  Terminal guest{feed.file()};
};

TEST_F(Guests, NoWatchGoesBackBehindAnotherProgramsAnswer) {
  Request slowly = moving_bids();
  slowly.refresh = 50ms;
  const Watch watch = guest.watch(slowly);
  for (int round = 0; round < 300; ++round) {
    const std::uint64_t given = host->read(moving_bids(), kPatience).stamp.version;
    const Answer answer = watch.read(kPatience);
    ASSERT_GE(answer.stamp.version, given);
    expect_bids_at(answer, answer.stamp.version);
    std::this_thread::sleep_for(3ms);
  }
}

TEST_F(Guests, AGapRevokesWhatIsOnItsWayAndSoDoesAge) {
  Attachment attachment({.doors = [&] { return std::vector{folder_door(config_of(feed))}; }});
  wait_until([&] { return attachment.link().index() == 0; });
  const std::shared_ptr<Link> link = std::get<0>(attachment.link());
  const Warranted first = std::get<0>(link->call(ReadCall{}, kPatience));
  const auto cause_against = [&](Warranted given, Duration transit = {}) {
    given.answer.stamp.given = BootClock::now() - transit;
    const auto outcome = attachment.give({}, [&] { return Fetched{given, link.get()}; });
    return outcome.index() == 0 ? Cause::kNone : std::get<Progress>(outcome).cause;
  };
  EXPECT_EQ(cause_against(first), Cause::kNone);
  Warranted other = first;
  --other.answer.stamp.version;
  EXPECT_EQ(cause_against(other), Cause::kContended);
  other = first;
  other.answer.stamp.age = other.answer.stamp.max_age - 1ms;
  EXPECT_EQ(cause_against(other, 2ms), Cause::kTooOld);
  EventStream events = host->events();
  feed.deaf = true;
  wait_until([&] {
    return std::ranges::count(events.next(1s), TerminalEvent::Kind::kGapOpened, &TerminalEvent::kind) > 0;
  });
  EXPECT_EQ(cause_against(first), Cause::kGap);
}

struct OneAttachment : Guests {
  OneAttachment() {
    wait_until([&] { return attachment->link().index() == 0; });
    link = std::get<0>(attachment->link());
  }
  [[nodiscard]] Warranted fetch() const { return std::get<0>(link->call(ReadCall{}, kPatience)); }

  std::shared_ptr<Attachment> attachment = std::make_shared<Attachment>(
      Hosts{.doors = [this] { return std::vector{folder_door(config_of(feed))}; }});
  std::shared_ptr<Link> link;
};

TEST_F(OneAttachment, ANewSnapshotIsNoOlderThanWhatAnEarlierHostGave) {
  Stamp ahead = fetch().answer.stamp;
  ahead.version += 80;
  ASSERT_TRUE(attachment->order().admit(ahead));
  const std::shared_ptr<Terminal::Inner> terminal = attach_terminal(attachment);
  EXPECT_THROW(terminal->pin({.time = ahead.time + 500ms})->begin({})(kPatience), Aborted);
  EXPECT_GE(terminal->pin({})->begin({})(kPatience).stamp.version, ahead.version);
}

TEST_F(OneAttachment, NoAnswerPassesOneThatIsStillBeingBuilt) {
  const auto give = [&](runtime::AnswerOrder::Lock* leaving) {
    wait_until([&] {
      return attachment
                 ->give(
                     {},
                     [&] {
                       return Fetched{fetch(), link.get()};
                     },
                     leaving)
                 .index() == 0;
    });
  };
  runtime::AnswerOrder::Lock leaving;
  give(&leaving);
  const std::future<void> other = std::async(std::launch::async, give, nullptr);
  EXPECT_EQ(other.wait_for(300ms), std::future_status::timeout);
  leaving = {};
}

TEST_F(OneAttachment, WaitsForItsTurnOnlyUntilItsDeadline) {
  std::jthread([&] { attachment->order().reserve(kPatience); }).join();
  const auto outcome = attachment->give({.deadline = Wait::Clock::now()}, [&] {
    return Fetched{fetch(), link.get()};
  });
  ASSERT_EQ(outcome.index(), 1U);
  EXPECT_EQ(std::get<Progress>(outcome).cause, Cause::kContended);
}

TEST_F(OneAttachment, AGapRevokesOnlyAnswersOfItsOwnChannel) {
  Stamp stamp = fetch().answer.stamp;
  stamp.basis.gaps = link->bulletin().editions.revocations;
  feed.deaf = true;
  stamp.basis.channels = ChannelSet::only(kRestChannel).bits();
  wait_until([&] { return link->standing(stamp).had_gap; });
  stamp.basis.channels = ChannelSet::only(1).bits();
  EXPECT_FALSE(link->standing(stamp).had_gap);
}

TEST_F(Guests, AnAnswerLapsesWithAGapWithAgeAndWithItsTerminal) {
  for (Terminal* terminal : {&*host, &guest}) {
    Stamp stamp;
    wait_until([&] { return !runtime::lapse_of(stamp = terminal->read(moving_bids(), kPatience).stamp); });
    Stamp old = stamp;
    old.basis.born -= 1h;
    EXPECT_TRUE(runtime::lapse_of(old));
    feed.deaf = true;
    wait_until(*terminal, Readiness::kStale);
    feed.deaf = false;
    wait_until(*terminal, Readiness::kLive);
    EXPECT_TRUE(runtime::lapse_of(stamp));
  }
  const Stamp last = guest.read(moving_bids(), kPatience).stamp;
  const Stamp hosts = host->read(moving_bids(), kPatience).stamp;
  host->close();
  EXPECT_TRUE(runtime::lapse_of(hosts));
  host.reset();
  EXPECT_TRUE(runtime::lapse_of(last));
}

TEST_F(Guests, ATransactionIsNoOlderThanAnotherProgramsAnswer) {
  std::uint64_t given = 0;
  const Stamp stamp = guest.transact(
      [&](Transaction& reads) {
        const std::uint64_t version = reads.read(moving_bids()).stamp.version;
        if (given != 0) return;
        wait_for_version(*host, version + 1);
        given = host->read(moving_bids(), kPatience).stamp.version;
      },
      kPatience);
  EXPECT_GE(stamp.version, given);
}

TEST_F(Guests, ASlowTransactionEndsBesideAnotherProgramsPollsAndFailsNone) {
  const std::jthread reader([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); os::pause(stop, 5ms)) {
      try {
        std::ignore = host->read(moving_bids(), 0s);
      } catch (const Unavailable& unavailable) {
        EXPECT_NE(unavailable.progress().cause, Cause::kContended);
      }
    }
  });
  const auto slowly = [](Transaction& reads) {
    std::ignore = reads.read(moving_bids());
    std::this_thread::sleep_for(200ms);
  };
  EXPECT_NO_THROW(guest.transact(slowly, kPatience));
}

TEST_F(Guests, ATransactionThatIsStuckLetsTheOthersGoOn) {
  int runs = 0;
  guest.transact(
      [&](Transaction& reads) {
        const std::uint64_t version = reads.read(moving_bids()).stamp.version;
        if (++runs <= 2)
          wait_until([&] { return host->read(moving_bids(), kPatience).stamp.version > version; });
      },
      kPatience);
  EXPECT_GE(runs, 3);
}

TEST_F(Guests, ATransactionsSecondRunHoldsUpNoOtherProgram) {
  Duration longest{};
  // A gap ends a hold early, so a slow machine may need several tries.
  for (int tries = 0; tries < 20 && longest < 900ms; ++tries) {
    int runs = 0;
    Instant first_ended;
    guest.transact(
        [&](Transaction& reads) {
          const std::uint64_t version = reads.read(moving_bids()).stamp.version;
          if (++runs > 2) return;
          wait_until([&] { return host->read(moving_bids(), kPatience).stamp.version > version; });
          if (runs == 2) {
            longest = std::max(longest, os::local_now() - first_ended);
            return;
          }
          std::this_thread::sleep_for(500ms);  // This earns it the longest hold.
          first_ended = os::local_now();
        },
        kPatience);
  }
  expect_failure("the other program waited",
                 [&] { EXPECT_LT(longest, 900ms) << "the other program waited"; });
}

TEST_F(Guests, OvertakenTransactionsOfTwoProgramsRunAgainTogether) {
  Terminal other(feed.file());
  const auto overtake = [&](std::uint64_t version) {
    wait_until([&] { return host->read(moving_bids(), kPatience).stamp.version > version; });
  };
  // The outer function's second run begins within the inner one's, when the feed has moved on. A hold lasts
  // a second at most, so a slow machine may need several tries.
  wait_until([&] {
    std::atomic<std::uint64_t> held = 0;
    std::atomic<bool> done = false;
    std::jthread holder;
    int inner_runs = 0;
    const auto inner = [&](Transaction& reads) {
      const std::uint64_t version = reads.read(moving_bids()).stamp.version;
      if (++inner_runs == 1) {
        overtake(version);
        std::this_thread::sleep_for(500ms);  // This earns it the longest hold.
      } else if (inner_runs == 2) {
        wait_for_version(*host, version + 1);
        held = version;
        wait_until([&] { return done.load(); });
      }
    };
    const auto outer = [&](Transaction& reads) {
      std::ignore = reads.read(moving_bids());
      if (holder.joinable()) return;
      holder = std::jthread([&] { other.transact(inner, kPatience); });
      wait_until([&] { return held != 0; });
    };
    const Stamp stamp = guest.transact(outer, kPatience);
    done = true;
    holder.join();
    return stamp.version == held;
  });
}

TEST_F(Guests, KeepTheirSnapshotsWhenAProgramThatHostsEnds) {
  const Snapshot snapshot = guest.pin();
  std::ignore = snapshot.read(moving_bids(), kPatience);
  host.reset();
  const Terminal daemon(feed.file(), as_daemon(feed));
  expect_failure("the terminal that held the snapshot has ended",
                 [&] { std::ignore = snapshot.read(moving_bids(), kPatience); });
}

TEST_F(Guests, OneTakesOverWhenAProgramThatHostsEnds) {
  Terminal other(feed.file());
  wait_until([&] { return host->status().reading("attached_programs") == 2; });
  host.reset();
  for (const Terminal* each : {&guest, &other})
    wait_until([&] { return each->status().progress.cause != Cause::kNoTerminal; });
  EXPECT_EQ(guest.status().reading("attached_programs"), 2U) << "both use one terminal";
}

TEST_F(Guests, OnlyADaemonsSocketIsOpenToOtherUsers) {
  const Door door = folder_door(config_of(feed));
  const auto mode = [&] {
    return static_cast<int>(std::filesystem::status(door.folder / door.name).permissions());
  };
  EXPECT_EQ(mode(), 0600);
  EXPECT_FALSE(daemon_door(config_of(feed), geteuid()).knock());
  host.emplace(feed.file(), as_daemon(feed));
  EXPECT_EQ(mode(), 0666);
  EXPECT_TRUE(daemon_door(config_of(feed), geteuid()).knock());
}

TEST_F(Guests, ASocketInAnotherUsersNameIsNotBelieved) {
  const Door door = daemon_door(config_of(feed), geteuid() + 1);
  const os::Descriptor socket = door.listen(true);
  EXPECT_FALSE(door.knock());
}

TEST_F(Guests, ABadOrOversizedCallEndsOnlyItsOwnConnection) {
  const std::vector<ObjectId> none;
  const FrameHead huge{kMostCallBytes + 1, static_cast<std::uint8_t>(CallKind::kRead)};
  const auto huge_bytes = std::bit_cast<std::array<std::uint8_t, sizeof huge>>(huge);
  for (const Bytes& frame :
       {Bytes(huge_bytes.begin(), huge_bytes.end()), make_frame(200, 0, none, Duration()),
        make_frame(CallKind::kRead, 0, none, Duration(), ObjectId(), UINT64_MAX),
        make_frame(CallKind::kRead, 0, none, Duration(), ReadCall{.snapshot = 1}),
        make_frame(CallKind::kLook, 0, none, Duration(), LookCall{1})}) {
    const Snapshot anothers = guest.pin();
    const Connection connection = joined(feed);
    connection.send(frame, never_give_up);
    EXPECT_THROW(connection.receive_head(never_give_up), Broken);
    EXPECT_NO_THROW(std::ignore = anothers.read(moving_bids(), kPatience));
  }
}

TEST_F(Guests, AReaderThatTakesNothingHoldsUpNobody) {
  const Connection stuck = stuck_on_answer(feed, 5000);
  const std::uint64_t version = guest.watch(moving_bids()).read(kPatience).stamp.version;
  wait_until([&] { return guest.read(moving_bids(), kPatience).stamp.version > version; });
  EXPECT_EQ(host->status().reading("attached_programs"), 2U)
      << "the other was served before this one was dropped";
}

TEST_F(Guests, NorDoTwoWithTheLargestAnswers) {
  std::string setback;
  // The host drops a stuck reader after 5 s, so a slow machine may need several tries.
  for (int tries = 0; tries < 10 && !setback.starts_with("too many large calls"); ++tries) {
    const std::array stuck{stuck_on_answer(feed, 45'000), stuck_on_answer(feed, 45'000)};
    try {
      std::ignore = guest.read(moving_bids(250), 0s);
    } catch (const Unavailable& unavailable) {
      setback = unavailable.progress().reason;
    }
  }
  expect_failure("too many large calls", [&] { EXPECT_EQ(setback, ""); });
}

TEST_F(Guests, SnapshotsAreBoundedAndEndWithTheirProgram) {
  wait_until(guest, Readiness::kLive);
  std::vector<Snapshot> held;
  while (held.size() < kMostObjects / 2) held.push_back(guest.pin(os::wall_now() + 1h));
  EXPECT_THROW(std::ignore = guest.pin(), Refused);
  held.pop_back();
  held.push_back(guest.pin());
  guest.close();
  wait_until([&] { return host->status().reading("attached_programs") == 0; });
  EXPECT_NO_THROW(std::ignore = Terminal(feed.file()).pin().read(moving_bids(), kPatience));
}

TEST(Daemon, GuestsAreStaleWhileItRestartsAndThenGoOn) {
  TestFeed feed;
  std::optional<Terminal> daemon(std::in_place, feed.file(), as_daemon(feed));
  Terminal guest(feed.file());
  const Watch watch = guest.watch(moving_bids());
  const Snapshot snapshot = guest.pin();
  std::ignore = snapshot.read(moving_bids(), kPatience);
  const std::uint64_t before = watch.read(kPatience).stamp.version;
  daemon.reset();
  EXPECT_THROW(std::ignore = watch.read(0s), Unavailable);
  EXPECT_EQ(watch.next(kPatience).value().progress.cause, Cause::kNoTerminal);
  EXPECT_EQ(guest.status().progress.readiness, Readiness::kStale);
  daemon.emplace(feed.file(), as_daemon(feed));
  const Answer after = watch.read(kPatience);
  EXPECT_GT(after.stamp.version, before);
  expect_bids_at(after, after.stamp.version);
  EXPECT_THROW(std::ignore = snapshot.read(moving_bids(), kPatience), Aborted);
}

TEST(Daemon, AProgramThatStartsWhileItIsAwayGivesTheFolderBack) {
  TestFeed feed;
  std::optional<Terminal> daemon(std::in_place, feed.file(), as_daemon(feed));
  daemon.reset();
  Terminal program(feed.file());
  const Watch watch = program.watch(moving_bids());
  wait_until([&] { return program.status().progress.cause != Cause::kNoTerminal; });
  daemon.emplace(feed.file(), as_daemon(feed));
  const Answer answer = watch.read(kPatience);  // Only the daemon hears the feed.
  expect_bids_at(answer, answer.stamp.version);
  EXPECT_THROW(Terminal(feed.file(), as_daemon(feed)), Refused);
}

TEST(Daemon, AProgramThatBeganBeforeTheFirstOneGivesItTheFolder) {
  TestFeed feed;
  Terminal program(feed.file());
  ASSERT_FALSE(program.status().attached);
  const Watch watch = program.watch(moving_bids());
  const Snapshot snapshot = program.pin();
  auto waiting = std::async(std::launch::async, [&] { return program.read(moving_bids(), kPatience); });
  const Terminal daemon(feed.file(), as_daemon(feed));  // Only it hears the feed.
  for (const Answer& answer : {waiting.get(), watch.read(kPatience)})
    expect_bids_at(answer, answer.stamp.version);
  EXPECT_THROW(std::ignore = snapshot.read(moving_bids(), kPatience), Aborted);
  program.close();
  EXPECT_THROW(std::ignore = watch.read(kPatience), Cancelled);
}

TEST(DeletedFolder, StaysWithTheProgramThatRunsItsTerminal) {
  TestFeed feed;
  const std::filesystem::path folder = config_of(feed).state_folder;
  feed.deaf = true;
  Terminal first(feed.file(), feed.options());
  std::filesystem::rename(folder, folder.parent_path() / "deleted");
  Terminal second(feed.file());
  ASSERT_TRUE(second.status().attached);
  feed.deaf = false;
  for (Terminal* each : {&first, &second})
    EXPECT_NO_THROW(std::ignore = each->read(moving_bids(), kPatience));
}

TEST(Daemon, KeepsItsFolderFromAProgramThatStartsJustAfterThatWasDeleted) {
  TestFeed feed;
  const std::filesystem::path folder = as_daemon(feed).state_folder.value();
  feed.deaf = true;
  Terminal daemon(feed.file(), as_daemon(feed));
  std::filesystem::rename(folder, folder.parent_path() / "deleted");
  EXPECT_THROW(Terminal(feed.file(), {.state_folder = folder, .sharing = Sharing::kPrivate}), Refused);
  Terminal program(feed.file(), {.state_folder = folder});
  ASSERT_TRUE(program.status().attached);
  feed.deaf = false;
  EXPECT_NO_THROW(std::ignore = program.read(moving_bids(), kPatience));
}

TEST(Daemon, AProgramThatIsSlowOverEachReportOfProgressIsNotToldOfThoseThatPiledUp) {
  TestFeed feed;
  feed.deaf = true;
  const Terminal daemon(feed.file(), as_daemon(feed));
  Terminal program(feed.file());
  int reports = 0;
  Wait wait(2s);
  wait.on_progress = [&](const Progress& progress) {
    if (progress.cause != Cause::kNoTerminal && ++reports == 1) std::this_thread::sleep_for(3s);
  };
  EXPECT_THROW(std::ignore = program.read(moving_bids(), wait), Unavailable);
  EXPECT_LE(reports, 4);
}

TEST(Daemon, WaitsForAUnicastLineThatIsAboutToBeFreed) {
  TestFeed feed;
  std::optional<Terminal> program(std::in_place, feed.file());
  const std::jthread giving_way([&](const std::stop_token& stop) {
    while (!daemon_door(config_of(feed), geteuid()).knock() && !stop.stop_requested()) os::pause(stop, 10ms);
    os::pause(stop, 200ms);
    program.reset();
  });
  EXPECT_NO_THROW(Terminal(feed.file(), as_daemon(feed, "daemon")));
}

TEST(Daemon, AProgramMayInsistOnAttachingOrOnBeingAlone) {
  TestFeed feed;
  Terminal guest(feed.file(), {.sharing = Sharing::kAttached});
  {
    const Terminal alone(feed.file(), {.sharing = Sharing::kPrivate});
    EXPECT_EQ(guest.status().progress.cause, Cause::kNoTerminal);
    EXPECT_THROW(Terminal{feed.file()}, Refused);
  }
  const Terminal daemon(feed.file(), as_daemon(feed));
  EXPECT_NO_THROW(std::ignore = guest.read(moving_bids(), kPatience));
}

}  // namespace
}  // namespace kestrel::sharing
