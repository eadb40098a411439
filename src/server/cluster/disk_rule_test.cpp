#include "server/cluster/disk_rule.h"

#include <gmock/gmock.h>

#include "base/os/scratch_folder.h"
#include "expected_failure.h"
#include "server/cluster/own_status.h"

namespace kestrel::cluster {
namespace {

using enum Decision::Action;
using testing::HasSubstr;

constexpr Instant kStart;
constexpr Instant kMuchLater = kStart + std::chrono::hours(1);
constexpr std::nullopt_t kSilent = std::nullopt;

MemberStatus writing() { return {.phase = Phase::kVoting, .writes = true, .lineage = 1}; }
MemberStatus following() { return {.phase = Phase::kVoting, .writes = true, .lineage = 1, .follows = true}; }
MemberStatus failing() { return {.phase = Phase::kVoting, .lineage = 1}; }
MemberStatus stopped() { return {}; }
MemberStatus emptied() { return {.phase = Phase::kSurveyed}; }
MemberStatus holding(Generation generation, std::uint64_t term, std::uint64_t index, Lineage lineage = 1) {
  return {.phase = Phase::kSurveyed,
          .lineage = lineage,
          .position = LogPosition{lineage, generation, term, index},
          .reached = lineage};
}
MemberStatus permitted(Lineage lineage = 1) {
  MemberStatus status = holding(0, 0, 0, lineage);
  status.position->branch = lineage;
  status.restored = lineage != kFirstLineage;
  return status;
}
/// Server a is the lowest bit.
MemberStatus among(ServerSet voters, ServerSet promoted = {}) {
  MemberStatus status = holding(1, 2, 3);
  status.voters = {voters, voters & ~promoted};
  return status;
}

DiskRule rule_for(std::size_t self) { return {{"a", "b", "c", "d", "e"}, self}; }
Decision at_once(const MemberStatuses& statuses, std::size_t self = 0) {
  return rule_for(self).decide(statuses, kStart);
}
Decision in_the_end(const MemberStatuses& statuses, std::size_t self = 0) {
  DiskRule rule = rule_for(self);
  rule.decide(statuses, kStart);
  return rule.decide(statuses, kMuchLater);
}

TEST(DiskRule, APermitBeginsNoLogThatAMajorityMayHaveBegunAndLost) {
  const auto shared_by = [](ServerSet recipients) {
    MemberStatus status = permitted();
    status.traces.permitted = recipients;
    return status;
  };
  EXPECT_THAT(at_once({shared_by(0b111), emptied(), emptied()}).reason,
              HasSubstr("b and c have lost their logs"));
  EXPECT_EQ(at_once({shared_by(0b011), emptied(), emptied()}).action, kWait) << "c may have joined b";
  EXPECT_EQ(at_once({shared_by(0b001), emptied(), emptied()}).action, kSeed);
  EXPECT_EQ(at_once({shared_by(0b111), shared_by(0b111), emptied()}).action, kSeed);
  MemberStatus founder = emptied();
  founder.promise = {1, 1};
  EXPECT_EQ(at_once({shared_by(0b111), founder, emptied()}).action, kSeed);
  const MemberStatus unspent = shared_by(0b11111);
  EXPECT_EQ(at_once({unspent, unspent, unspent, emptied(), emptied()}).action, kSeed);
  EXPECT_EQ(at_once({unspent, unspent, emptied(), emptied(), emptied()}).action, kWait);
}

TEST(DiskRule, APermitFromWhichAnotherServerSeededDoesNotHideADoubleLoss) {
  MemberStatus holder = permitted(7);
  holder.traces.permitted = 0b001;
  holder.promise = {1, 7};
  EXPECT_THAT(at_once({holder, emptied(), emptied()}).reason, HasSubstr("b and c have lost their logs"));
  MemberStatus founder = emptied();
  founder.promise = holder.promise;
  EXPECT_EQ(at_once({holder, founder, emptied()}).action, kSeed) << "no majority has voted";
}

// The third may be a copy from just before it voted with the two that are empty.
TEST(DiskRule, ThreeOfFiveWaitBesideTwoEmptyDisksOnceTheirPermitMayHaveBeenSpent) {
  MemberStatus founder = permitted();
  founder.traces.permitted = 0b11111;
  founder.promise = {1, 1};
  EXPECT_THAT(at_once({founder, founder, founder, emptied(), emptied()}).reason,
              HasSubstr("`kestrel replace d e --confirm-off`"));
  EXPECT_EQ(at_once({founder, founder, founder, founder, emptied()}).action, kSeed);
}

TEST(DiskRule, TwoStartsFromTheSameCopiesAreTwoHistories) {
  const auto named = [](LineageName name) {
    MemberStatus status = holding(4, 2, 3);
    status.position->name = name;
    return status;
  };
  EXPECT_EQ(at_once({named(11), named(11), named(0)}).action, kSeed);
  EXPECT_THAT(at_once({named(11), named(11), named(12)}).reason,
              HasSubstr("two histories: a and b against c"));
}

TEST(DiskRule, AServerWithASlowLinkJoinsLast) {
  MemberStatus leader = writing();
  EXPECT_EQ(at_once({MemberStatus{.slow_link = true}, stopped(), leader}).action, kWait);
  leader.clogged = true;
  EXPECT_EQ(
      at_once({MemberStatus{.phase = Phase::kStarting, .slow_link = true}, stopped(), leader}, 1).action,
      kJoin);
}

TEST(DiskRule, ALogThatAnotherServerHoldsTooIsNotCopiedThroughASlowLink) {
  MemberStatus slow = among(0b111);
  slow.slow_link = true;
  const Decision decision = at_once({slow, among(0b111), among(0b111)}, 1);
  ASSERT_EQ(decision.action, kSeed);
  EXPECT_EQ(decision.sponsor, 1);
  EXPECT_EQ(at_once({slow, holding(1, 2, 2), among(0b111)}, 1).sponsor, 2);
}

MemberStatus with_three_lineages(MemberStatus status) {
  status.history = {{20, 100, 2}, {40, 200, 4}, {50, UINT64_MAX, 5}};
  return status;
}

MemberStatus having_served(Lineage lineage, Version version, LineageName name) {
  MemberStatus status = among(0b111);
  status.traces.served = {{1, lineage}, version, name};
  status.served_name = name;
  return status;
}

TEST(DiskRule, ADiskOfAnotherStartFromTheSameCopiesDoesNotJoinUnasked) {
  const MemberStatus running = with_three_lineages(writing());
  for (const MemberStatus& other : {having_served(60, 210, 6), having_served(50, 210, 9),
                                    having_served(30, 110, 3), having_served(40, 201, 4)}) {
    EXPECT_THAT(at_once({other, running, running}).reason, HasSubstr("two histories: a against b and c"));
    const MemberStatus later = with_three_lineages(holding(9, 2, 3));
    EXPECT_THAT(at_once({later, later, other}).reason, HasSubstr("two histories: a and b against c"));
  }
  for (const MemberStatus& own : {having_served(50, 999, 5), having_served(40, 200, 4)})
    EXPECT_EQ(at_once({own, running, running}).action, kJoin);
}

TEST(DiskRule, ADiskFromBeforeTheLogsNotedHistoryDoesNotJoinUnasked) {
  const MemberStatus ancient = having_served(10, 5, 1);
  const MemberStatus running = with_three_lineages(writing());
  EXPECT_THAT(at_once({ancient, running, running}).reason, HasSubstr("two histories: a against b and c"));
  MemberStatus later = with_three_lineages(holding(9, 2, 3));
  EXPECT_THAT(at_once({later, later, ancient}).reason, HasSubstr("two histories: a and b against c"));
  later.traces.served = ancient.traces.served;
  EXPECT_EQ(at_once({later}).action, kSeed) << "a lone server's time has started afresh";
}

TEST(DiskRule, AJoinerReadsItsDiskOnlyIfItHasMissedAGeneration) {
  const MemberStatus running = with_three_lineages(writing());
  EXPECT_EQ(at_once({MemberStatus{.lineage = 1, .served_name = 5}, running, running}).action, kJoin);
  EXPECT_EQ(at_once({MemberStatus{.lineage = 1, .served_name = 4}, running, running}).action, kSurvey);
}

TEST(DiskRule, ADiskThatHoldsLessThanTheLogNotedCountsAsLost) {
  MemberStatus best = among(0b111);
  best.position->head = 50;
  MemberStatus behind = among(0b111);
  behind.position->head = 40;
  best.traces.held = {49, 40, 49};
  EXPECT_EQ(at_once({best, behind, emptied()}).action, kSeed);
  best.traces.held = {49, 41, 49};
  EXPECT_THAT(at_once({best, behind, emptied()}).reason,
              HasSubstr("b and c have lost their logs or hold old"));
  EXPECT_EQ(at_once({best, behind, behind}).action, kWait);
  EXPECT_EQ(at_once({best, behind, best}).action, kSeed);
}

TEST(DiskRule, NoLogGoesOnThatLacksAVersionWhichHasAired) {
  MemberStatus listener = among(0b111);
  listener.position->branch = 50;
  listener.position->head = 7;
  listener.aired = {{1, 50}, 7};
  EXPECT_EQ(at_once({listener, among(0b111), emptied()}).action, kSeed);
  listener.aired.version = 8;
  EXPECT_THAT(at_once({listener, among(0b111), emptied()}).reason, HasSubstr("a heard later versions"));
}

// It may be a copy that was taken while b was off. A power cut that spoils one disk looks the same.
TEST(DiskRule, OneRestartedVoterOfTwoIsNotTrustedBesideAnEmptyOne) {
  MemberStatus copy = among(0b101);
  copy.position->head = 9;
  EXPECT_THAT(at_once({copy, among(0b111), emptied()}).reason,
              HasSubstr("disk of a is an old copy. If none is, stop c and run `kestrel replace c"));
  const MemberStatus excused{.phase = Phase::kSurveyed, .excused = true};
  EXPECT_EQ(at_once({copy, among(0b111), excused}).action, kSeed);
  EXPECT_EQ(at_once({copy, emptied(), copy}).action, kSeed) << "b did not vote";
  EXPECT_EQ(at_once({among(0b100), among(0b100), emptied()}).action, kWait) << "either may have joined c";
  copy.unbroken = true;
  EXPECT_EQ(at_once({copy, among(0b111), emptied()}).action, kSeed);
}

TEST(DiskRule, ARestartedSeederIsTrustedOnlyBesideADiskThatWasEmptyBeforeItsSeed) {
  MemberStatus seeder = among(0b001);
  seeder.position->generation = 2;
  MemberStatus empty = emptied();
  EXPECT_THAT(at_once({seeder, among(0b111), empty}).reason, HasSubstr("disk of a is an old copy"));
  empty.promise.generation = 2;
  EXPECT_EQ(at_once({seeder, among(0b111), empty}).action, kSeed);
}

TEST(DiskRule, ThreeOfFiveWaitIfAnOldCopyAmongThemCouldHideAWrite) {
  const MemberStatus restarted = among(0b11111);
  EXPECT_THAT(at_once({restarted, restarted, restarted, emptied(), emptied()}).reason,
              HasSubstr("`kestrel replace d e --confirm-off`"));
  const MemberStatus voter = among(0b00111);
  EXPECT_EQ(at_once({voter, voter, voter, emptied(), emptied()}).action, kSeed);
  EXPECT_THAT(at_once({voter, voter, emptied(), kSilent, kSilent}).reason, HasSubstr("Start d and e"));
}

// The others may have confirmed a and b off, and gone on with the silent server.
TEST(DiskRule, FourVotersOfFiveWithAnEmptyDiskAreToldHowToGoOnWithoutTheFifth) {
  const MemberStatus voter = among(0b01111);
  EXPECT_THAT(at_once({voter, voter, voter, emptied(), kSilent}).reason,
              HasSubstr("start e, or leave it off and run `kestrel replace e --confirm-off`"));
  const MemberStatus excused{.phase = Phase::kSurveyed, .excused = true};
  EXPECT_EQ(at_once({voter, voter, voter, emptied(), excused}).action, kSeed);
}

TEST(DiskRule, FourVotersOfFiveGoOnUnaskedWithAnEmptyDisk) {
  const MemberStatus voter = among(0b01111);
  expect_failure("is an old copy", [&] {
    const Decision decision = at_once({voter, voter, voter, emptied(), kSilent});
    EXPECT_EQ(decision.action, kSeed) << decision.reason;
  });
}

TEST(DiskRule, FiveGoOnUnaskedWithTwoEmptyDisksThatWereNoQuorum) {
  for (const ServerSet voters : {0b11111, 0b11011, 0b01011, 0b01001, 0b00001}) {
    const MemberStatus kept = among(voters);
    expect_failure("is an old copy", [&] {
      const Decision decision = at_once({kept, kept, kept, emptied(), emptied()});
      EXPECT_EQ(decision.action, kSeed) << decision.reason;
    });
  }
}

// The two that are empty may have voted in that generation, with a server whose disk has been put back.
TEST(DiskRule, ThreeVotersOfFiveWaitBesideTwoEmptyDisksIfALaterGenerationWasPromised) {
  const MemberStatus voter = among(0b00111);
  MemberStatus promised = voter;
  promised.promise.generation = 2;
  EXPECT_THAT(at_once({voter, promised, promised, emptied(), emptied()}).reason, HasSubstr("is an old copy"));
  MemberStatus empty_since = emptied();
  empty_since.promise = promised.promise;
  EXPECT_EQ(at_once({promised, promised, promised, empty_since, emptied()}).action, kSeed) << "a seed failed";
  empty_since.damaged = true;
  EXPECT_EQ(at_once({voter, promised, promised, empty_since, emptied()}).action, kWait);
}

TEST(DiskRule, TheFirstTwoVotersOfAFeedThatHasJustGrownGoOnAfterACrash) {
  MemberStatus voter = among(0b011);
  voter.traces.seeded_for = 5;
  expect_failure("is an old copy", [&] {
    const Decision decision = at_once({voter, voter, voter, emptied(), emptied()});
    EXPECT_EQ(decision.action, kSeed) << decision.reason;
  });
}

TEST(DiskRule, TwoServersThatTheSettingsHaveJustGainedHideNoWrite) {
  for (MemberStatus first : {among(0b111), among(0b111, 0b100), among(0b110)}) {
    const auto decide = [&] { return at_once({first, first, first, emptied(), emptied()}).action; };
    first.traces.seeded_for = 3;
    EXPECT_EQ(decide(), kSeed);
    first.promise.generation = 2;
    EXPECT_EQ(decide(), kWait) << "they may have voted since";
  }
  MemberStatus grown = among(0b11111);
  grown.traces.seeded_for = 3;
  grown.logged_list.revision = grown.list.revision = 2;
  grown.list.servers.resize(5);
  EXPECT_EQ(at_once({grown, grown, grown, emptied(), emptied()}).action, kWait) << "they were added live";
}

TEST(DiskRule, APermitIsNotLentByADiskThatCouldNotNoteIt) {
  MemberStatus holder = permitted(7);
  holder.disk = Disk::kUnwritable;
  EXPECT_THAT(at_once({holder, emptied(), emptied()}, 1).reason, HasSubstr("a to get a disk"));
  EXPECT_EQ(at_once({holder, permitted(7), emptied()}, 1).action, kSeed);
}

TEST(DiskRule, OneOfTwoVotersThatHasRunWithoutABreakNeedsNoOtherLog) {
  const auto beside_two_losses = [](const MemberStatus& survivor) {
    return at_once({survivor, emptied(), emptied()}).action;
  };
  const auto unbroken = [](MemberStatus status, Generation promised = 1) {
    status.unbroken = true;
    status.promise.generation = promised;
    return status;
  };
  EXPECT_EQ(beside_two_losses(unbroken(among(0b011))), kSeed);
  EXPECT_EQ(beside_two_losses(among(0b011)), kWait) << "it may be an old copy";
  EXPECT_EQ(beside_two_losses(unbroken(among(0b111))), kWait);
  EXPECT_EQ(beside_two_losses(unbroken(among(0b110))), kWait);
  EXPECT_EQ(beside_two_losses(unbroken(among(0b011, 0b001))), kWait);
  EXPECT_EQ(beside_two_losses(unbroken(among(0b011), 2)), kWait) << "the others may have begun that one";

  MemberStatus long_empty = emptied();
  long_empty.promise.generation = 1;
  EXPECT_EQ(at_once({unbroken(among(0b001)), long_empty, emptied()}).action, kSeed);
  EXPECT_EQ(at_once({among(0b001), long_empty, emptied()}).action, kWait) << "it has restarted";
}

TEST(DiskRule, ASurvivorIsSureOfEveryUpdateOnlyIfTheOtherSiteWasNoQuorum) {
  const auto loss = [](MemberStatus survivor) {
    survivor.list.servers.resize(3);
    return loss_without_the_silent({kSilent, kSilent, survivor}, 0b100);
  };
  MemberStatus unbroken = among(0b101);
  unbroken.unbroken = true;
  EXPECT_EQ(loss(unbroken), Loss::kNone);
  EXPECT_EQ(loss(among(0b101)), Loss::kIfAlone);
  EXPECT_EQ(loss(among(0b111)), Loss::kIfAlone);
  EXPECT_EQ(loss(among(0b101, 0b100)), Loss::kIfAlone);
  EXPECT_EQ(loss(among({})), Loss::kIfAlone);
  EXPECT_EQ(loss(emptied()), Loss::kAny);
  MemberStatus alone = among(0b100);
  alone.traces.seeded_for = 1;
  EXPECT_EQ(loss(alone), Loss::kEarlier);
  MemberStatus permitted = among({});
  permitted.restored = true;
  EXPECT_EQ(loss(permitted), Loss::kEarlier);
  MemberStatus outrun = among(0b101);
  outrun.promise.generation = 2;
  EXPECT_EQ(loss(outrun), Loss::kAny);
  outrun = among(0b101);
  outrun.traces.heard = {1, 9};
  EXPECT_EQ(loss(outrun), Loss::kAny);
}

TEST(DiskRule, AnUpdateThatTwoSitesHeldMayHaveBeenOnASurvivorsMissingLog) {
  for (const auto& other : MemberStatuses{kSilent, emptied()})
    EXPECT_EQ(loss_without_the_silent({kSilent, kSilent, kSilent, among(0b11111), other}, 0b11000),
              Loss::kAny);
}

TEST(DiskRule, NobodyStopsAMemberThatCanWrite) {
  EXPECT_EQ(in_the_end({writing(), emptied(), holding(9, 9, 9)}).action, kWait);
}

TEST(DiskRule, AFailingMemberRunsOnWhileAnybodyIsSilent) {
  const Decision decision = in_the_end({failing(), stopped(), kSilent});
  EXPECT_EQ(decision.action, kWait);
  EXPECT_THAT(decision.reason, HasSubstr("waiting for c to answer"));
}

/// It voted in generation 1, with a member of that number.
MemberStatus proved(std::uint64_t member, MemberStatus status = among(0b111)) {
  status.memory = {.generation = 1, .member = member};
  return status;
}

TEST(DiskRule, AMajorityOfVotersWithProvedDisksGoOn) {
  MemberStatus running = proved(1, failing());
  running.voters = among(0b111).voters;
  EXPECT_EQ(at_once({running, proved(2), kSilent}).action, kStop);
  EXPECT_EQ(in_the_end({running, among(0b111), kSilent}).action, kWait);
  EXPECT_EQ(at_once({proved(1), proved(2), kSilent}).action, kSeed);
  EXPECT_EQ(at_once({proved(1), among(0b111), kSilent}).action, kWait);
  const auto of_five = [](std::uint64_t member) { return proved(member, among(0b11111)); };
  EXPECT_EQ(at_once({of_five(1), of_five(2), of_five(3), kSilent, kSilent}).action, kSeed);
  EXPECT_EQ(at_once({of_five(1), of_five(2), of_five(3), emptied(), emptied()}).action, kSeed);
  EXPECT_EQ(at_once({of_five(1), of_five(2), among(0b11111), kSilent, kSilent}).action, kWait);
}

TEST(DiskRule, NoProvedMajorityGoesOnWithoutACommitThatOneOfThemRemembers) {
  const auto beside_one_told_of = [](std::uint64_t later_terms, Version later_versions) {
    MemberStatus told = proved(2);
    const LogPosition& at = *told.position;
    told.told = {at.lineage, at.generation, at.term + later_terms, at.head + later_versions};
    return at_once({proved(1), told, kSilent}).action;
  };
  EXPECT_EQ(beside_one_told_of(0, 0), kSeed);
  EXPECT_EQ(beside_one_told_of(0, 1), kWait);
  EXPECT_EQ(beside_one_told_of(1, 0), kWait) << "the best log's last version is a deposed leader's";
}

TEST(DiskRule, NoLogGoesOnBelowACommitThatAnyServerRemembers) {
  const LogPosition at = *among(0b111).position;
  const auto waits_beside = [](MemberStatus third, const Commit& told,
                               const MemberStatus& first = among(0b111)) {
    third.told = told;
    return at_once({first, among(0b111), third}).reason.find("c can remember later") != std::string::npos;
  };
  EXPECT_FALSE(waits_beside(emptied(), {at.lineage, at.generation, at.term + 1, at.head}));
  EXPECT_TRUE(waits_beside(emptied(), {at.lineage, at.generation, at.term, at.head + 1}));
  EXPECT_TRUE(waits_beside(among(0b111), {at.lineage, at.generation + 1, 1, at.head}));
  EXPECT_TRUE(waits_beside(among(0b111), {at.lineage + 1, 1, 1, 1})) << "its disk is from before a restore";
  EXPECT_FALSE(waits_beside(emptied(), {at.lineage + 1, 1, 1, 1}))
      << "the operator has given that history up";
  MemberStatus restored = among(0b111);
  restored.restored = true;
  EXPECT_FALSE(waits_beside(among(0b111), {at.lineage + 1, 1, 1, 1}, restored));
}

TEST(DiskRule, ALoneServerGoesOnFromNoDiskThatItsMemoryDisproves) {
  MemberStatus lone = among(0b1);
  EXPECT_EQ(at_once({lone}).action, kSeed);
  lone.disproved = true;
  EXPECT_THAT(at_once({lone}).reason, HasSubstr("run `kestrel recover` on a"));
}

TEST(DiskRule, ADiskThatItsMemoryDisprovesCountsAsLost) {
  MemberStatus old = among(0b111);
  old.disproved = true;
  EXPECT_EQ(at_once({among(0b111), old, among(0b111)}).action, kSeed);
  EXPECT_THAT(at_once({among(0b111), old, emptied()}).reason,
              HasSubstr("b and c have lost their logs or hold old copies"));
}

// The other two could then go on by themselves too, even if the disk of one has forgotten this seed.
TEST(DiskRule, NoProvedServerCountsThatMayHaveLeftTheVoters) {
  EXPECT_EQ(at_once({proved(1, among(0b101)), proved(2), kSilent}).action, kWait);
  EXPECT_EQ(at_once({proved(1), proved(0), kSilent}).action, kWait) << "b has begun to join again";
  MemberStatus warned = proved(1);
  warned.memory->leaving = 2;
  EXPECT_EQ(at_once({warned, proved(2), kSilent}).action, kWait);
  MemberStatus outrun = proved(1);
  outrun.traces.held = {0, 1};
  EXPECT_EQ(at_once({outrun, proved(2), kSilent}).action, kWait) << "b has run on another machine";
}

TEST(DiskRule, ASeedThatFailedBesideASilentServerIsTriedAgain) {
  MemberStatus promised = proved(2);
  promised.promise.generation = promised.memory->trusted[0] = 2;
  EXPECT_EQ(at_once({proved(1), promised, kSilent}).promise.generation, 3);
  promised.promise.generation = 0;
  EXPECT_EQ(at_once({proved(1), promised, kSilent}).promise.generation, 3) << "b's disk has lost the promise";
  MemberStatus seeder = proved(4, among(0b001));
  seeder.position->generation = seeder.memory->generation = 2;
  seeder.memory->trusted = {2, 2};
  EXPECT_EQ(at_once({seeder, promised, kSilent}).action, kSeed);
  seeder.memory->trusted[2] = 2;
  EXPECT_EQ(at_once({seeder, promised, kSilent}).action, kWait) << "c may have joined";
  promised.memory->trusted[2] = 2;
  EXPECT_EQ(at_once({proved(1), promised, kSilent}).action, kWait) << "c may be seeding";
}

// To go on is safe only with proof that the restarted server's disk is no old copy, and a reboot leaves none.
TEST(DiskRule, TwoOfThreeGoOnWhenOneOfThemHasRebooted) {
  const MemberStatuses statuses{failing(), holding(1, 2, 3), kSilent};
  expect_failure("waiting for c to answer", [&] {
    const Decision decision = in_the_end(statuses);
    EXPECT_TRUE(decision.action != kWait || in_the_end(statuses, 1).action != kWait) << decision.reason;
  });
}

// Either of two voters could go on so with the third server, and only that one's disk would show which had.
TEST(DiskRule, TwoOfThreeGoOnWhenOneOfThemHasYetToRejoin) {
  MemberStatus survivor = failing();
  survivor.voters = among(0b011).voters;
  const MemberStatuses statuses{survivor, kSilent, among(0b111)};
  expect_failure("waiting for b to answer", [&] {
    const Decision decision = in_the_end(statuses);
    EXPECT_TRUE(decision.action != kWait || in_the_end(statuses, 2).action != kWait) << decision.reason;
  });
}

// Every quorum has two of the three. No rule yet shows that the silent two began no later generation.
TEST(DiskRule, ThreeOfFourVotersGoOnThoughTheFifthServerIsSilentToo) {
  const MemberStatus restarted = among(0b01111);
  MemberStatus unbroken = restarted;
  unbroken.unbroken = true;
  expect_failure("waiting for d, e to answer", [&] {
    const Decision decision = at_once({unbroken, unbroken, restarted, kSilent, kSilent});
    EXPECT_EQ(decision.action, kSeed) << decision.reason;
  });
}

// a was lost and has been moved, and its new machine has yet to vote.
TEST(DiskRule, TwoOfThreeGoOnWhenOneOfThemHasJustMoved) {
  MemberStatus survivor = failing();
  survivor.voters = among(0b110).voters;
  expect_failure("waiting for b to answer", [&] {
    const Decision decision = in_the_end({emptied(), kSilent, survivor}, 2);
    EXPECT_NE(decision.action, kWait) << decision.reason;
  });
}

TEST(DiskRule, ASeedThatFailedBesideASilentServerIsTriedAgainAfterReboots) {
  MemberStatus promised = among(0b01111);
  promised.promise.generation = 2;
  expect_failure("waiting for e to answer", [&] {
    const Decision decision = at_once({promised, promised, promised, promised, kSilent});
    EXPECT_EQ(decision.action, kSeed) << decision.reason;
  });
}

TEST(DiskRule, ASurvivorGoesOnAfterARestart) {
  expect_failure("waiting for a, b to answer", [] {
    const Decision decision = at_once({kSilent, kSilent, among(0b100)}, 2);
    EXPECT_EQ(decision.action, kSeed) << decision.reason;
  });
}

TEST(DiskRule, AServerFollowsARestoreThoughOneThatItReachedHasANewDisk) {
  MemberStatus renewed = writing();
  renewed.lineage = 9;
  MemberStatus reached = renewed;
  reached.reached = 9;
  expect_failure("two histories", [&] {
    const Decision decision = at_once({among(0b111), reached, renewed});
    EXPECT_EQ(decision.action, kJoin) << decision.reason;
  });
}

TEST(DiskRule, NoLogGoesOnOnceALaterLineageOfItsSiteHasBeenHeard) {
  const auto having_heard = [](LineageRank heard) {
    MemberStatus status = holding(1, 2, 3);
    status.position->branch = 20;
    status.traces.heard = heard;
    return status;
  };
  const MemberStatus old = having_heard({1, 20});
  const MemberStatus excused{.phase = Phase::kSurveyed, .excused = true};
  EXPECT_EQ(at_once({old, old, excused}).action, kSeed);
  EXPECT_EQ(at_once({old, having_heard({500, 600}), old}).action, kSeed)
      << "another site has replaced this one";
  for (const MemberStatuses& statuses :
       {MemberStatuses{old, having_heard({1, 21}), old}, MemberStatuses{old, having_heard({1, 21}), excused},
        MemberStatuses{old, having_heard({500, 600}), excused}}) {
    const Decision decision = in_the_end(statuses);
    EXPECT_EQ(decision.action, kWait);
    EXPECT_THAT(decision.reason, HasSubstr("b heard a later lineage"));
  }
}

TEST(DiskRule, ARestoreDiscardsNoHistoryThatCouldHaveGoneOnWithoutIt) {
  MemberStatus damaged = emptied();
  damaged.lineage = kFirstLineage;
  damaged.damaged = true;
  MemberStatus checkpointed = emptied();
  checkpointed.traces.checkpointed = {3, 100};
  MemberStatus seeded = permitted(9);
  seeded.position->generation = 1;
  for (const MemberStatus& other : {among(0b111), among(0b011), damaged, checkpointed}) {
    for (const MemberStatus& restored : {permitted(9), seeded}) {
      for (const MemberStatus& first :
           {among(0b111), emptied(), MemberStatus{.phase = Phase::kSurveyed, .excused = true}})
        EXPECT_THAT(in_the_end({first, other, restored}, 2).reason, HasSubstr("two histories: c against"));
    }
    EXPECT_EQ(at_once({permitted(9), other, permitted(9)}).action, kSeed) << "it reached a majority";
  }
  EXPECT_EQ(at_once({permitted(9), emptied(), permitted()}).action, kSeed) << "they hold nothing";
}

TEST(DiskRule, NorOneThatTwoOfFiveWereAQuorumOf) {
  MemberStatus running = writing();
  running.lineage = 9;
  const MemberStatus joined_later = running;
  running.reached = 9;
  for (const auto& [voters, goes_on] : {std::pair(0b11111, true), {0b11100, false}}) {
    const MemberStatus old = among(voters);
    EXPECT_EQ(at_once({permitted(9), permitted(9), permitted(9), old, old}).action, goes_on ? kSeed : kWait);
    for (const auto& last : MemberStatuses{kSilent, joined_later})
      EXPECT_EQ(at_once({running, running, running, old, last}, 3).action, goes_on ? kJoin : kWait);
  }
  EXPECT_EQ(at_once({running, running, running, MemberStatus{.lineage = 1}, kSilent}, 3).action, kSurvey);
}

TEST(DiskRule, APermitDoesNotStartAfreshBesideADamagedLogOfItsOwnHistory) {
  MemberStatus damaged = emptied();
  damaged.lineage = 9;
  damaged.damaged = true;
  EXPECT_THAT(at_once({permitted(9), damaged, emptied()}).reason, HasSubstr("`kestrel recover` on b"));
}

TEST(DiskRule, AfterADoubleLossALaterCheckpointIsAdvisedBeforeTheBestLog) {
  MemberStatus checkpointed = emptied();
  checkpointed.traces.checkpointed = {1, 2000};
  EXPECT_THAT(at_once({emptied(), checkpointed, holding(1, 2, 3)}).reason,
              HasSubstr("`kestrel recover` on b"));
}

TEST(DiskRule, ACheckpointOfALaterLineageIsLaterWhateverItsVersion) {
  MemberStatus old = holding(1, 2, 3);
  old.position->head = 600;
  old.position->branch = 20;
  MemberStatus checkpointed = emptied();
  checkpointed.traces.checkpointed = {500, 100};
  EXPECT_THAT(at_once({emptied(), checkpointed, old}).reason, HasSubstr("`kestrel recover` on b"));
  EXPECT_THAT(at_once({old, checkpointed, old}).reason, HasSubstr("`kestrel recover` on b"));
  checkpointed.position = old.position;
  EXPECT_EQ(at_once({old, checkpointed, old}).action, kSeed) << "that lineage never began";
  checkpointed.traces.heard = {500, 500};
  EXPECT_THAT(at_once({old, checkpointed, old}).reason, HasSubstr("`kestrel recover` on b"));
}

TEST(DiskRule, ARestoreBelowTheOthersOriginIsNeverDroppedUnseen) {
  MemberStatus running = writing();
  running.lineage = 9;
  for (const MemberStatus& other : {holding(1, 2, 3, 9), permitted(9), running})
    EXPECT_THAT(in_the_end({permitted(5), other, other}).reason, HasSubstr("two histories"));
  EXPECT_EQ(at_once({permitted(9), running, running}).action, kJoin);
  EXPECT_EQ(at_once({permitted(), running, running}).action, kJoin);
}

TEST(DiskRule, ARestoreBelowTheOthersGenerationIsNotAdvisedAway) {
  MemberStatus other = among(0b111);
  other.position->branch = 20;
  other.position->head = 300;
  other.traces.checkpointed = {20, 300};
  const MemberStatus restored = permitted(5);
  EXPECT_THAT(at_once({restored, restored, other}).reason, HasSubstr("two histories: a and b against c"));
}

TEST(DiskRule, ANumberThatAnEarlierReleaseHeardIsNoLaterSiteIfTheLogHasReachedIt) {
  MemberStatus current = holding(1, 2, 3);
  current.position->branch = 20;
  MemberStatus upgraded = current;
  const MemberStatus excused{.phase = Phase::kSurveyed, .excused = true};
  for (const Lineage heard : {20, 21}) {
    upgraded.traces.heard = {heard, heard};
    EXPECT_EQ(at_once({current, excused, upgraded}).action, heard == 20 ? kSeed : kWait);
  }
}

TEST(DiskRule, VotersThatTheSettingsNoLongerNameCountAsLost) {
  const auto with_unlisted = [](ServerSet listed, std::uint32_t unlisted) {
    MemberStatus status = among(listed);
    status.voters.unlisted = unlisted;
    return status;
  };
  const MemberStatus of_five = with_unlisted(0b111, 2);
  const MemberStatus of_three = with_unlisted(0b100, 2);
  EXPECT_EQ(at_once({of_five, of_five, of_five}).action, kSeed);
  for (const MemberStatuses& statuses :
       {MemberStatuses{with_unlisted(0b1, 4)}, MemberStatuses{of_three, of_three, of_three},
        MemberStatuses{of_five, of_five, emptied()}})
    EXPECT_THAT(at_once(statuses).reason, HasSubstr("put them back"));
}

TEST(DiskRule, ASeedWaitsForAnAddedServerThatWasAQuorumWithAnyOneOther) {
  const auto with_added = [](ServerSet listed) {
    MemberStatus status = among(listed);
    status.voters.unlisted = 1;
    status.list = {0, {{"a"}, {"b"}, {"c"}}};
    status.logged_list = {1, {{"a"}, {"b"}, {"c"}, {"d"}}};
    return at_once(MemberStatuses(3, status));
  };
  EXPECT_EQ(with_added(0b111).action, kSeed);
  EXPECT_THAT(with_added(0b011).reason, HasSubstr("just added or removed"));
}

TEST(DiskRule, AServerThatTheBestLogHasRemovedLeavesTheSeedToAnother) {
  MemberStatus status = among(0b1111);
  status.list = {1, {{"a"}, {"b"}, {"c"}, {"d"}}};
  status.logged_list = {2, {{"b"}, {"c"}, {"d"}}};
  EXPECT_EQ(at_once(MemberStatuses(4, status), 0).action, kWait);
  EXPECT_EQ(at_once(MemberStatuses(4, status), 1).action, kSeed);
}

TEST(DiskRule, FourServersSpareNoVoterAndOnlyOneLog) {
  const MemberStatus voter = among(0b1111);
  EXPECT_EQ(at_once({voter, voter, voter, kSilent}).action, kWait);
  EXPECT_EQ(at_once({voter, voter, voter, emptied()}).action, kSeed);
  EXPECT_EQ(at_once({voter, voter, emptied(), emptied()}).action, kWait);
  EXPECT_EQ(at_once({among(0b111), among(0b111), among(0b111), kSilent}).action, kSeed);
}

TEST(DiskRule, AServerThatHasNotStoredItsListNeitherJoinsNorCountsForAPromise) {
  MemberStatus unstored = among(0b111);
  unstored.list_stored = false;
  EXPECT_EQ(at_once({unstored, writing(), following()}).action, kWait);
  EXPECT_EQ(at_once({among(0b111), unstored, unstored}).action, kWait);
}

TEST(DiskRule, AQuorumIsLostForGoodOnlyByVotersThatSayTheyHaveStopped) {
  MemberStatus own = failing();
  own.voters = {0b111, 0b111};
  EXPECT_EQ(at_once({own, stopped(), emptied()}).action, kStop);
  EXPECT_EQ(at_once({own, stopped(), failing()}).action, kWait);
  EXPECT_FALSE(has_lost_quorum_for_good(own.voters, 1, {own, stopped(), kSilent}));
  EXPECT_FALSE(has_lost_quorum_for_good({}, 1, {failing(), stopped(), stopped()}));
}

TEST(DiskRule, AFailingMemberStopsOnlyAfterUnbrokenTrouble) {
  for (const MemberStatuses& trouble :
       {MemberStatuses{failing(), stopped(), failing()}, MemberStatuses{failing(), writing(), kSilent}}) {
    EXPECT_EQ(at_once(trouble).action, kWait);
    EXPECT_EQ(in_the_end(trouble).action, kStop);
    DiskRule rule = rule_for(0);
    rule.decide(trouble, kStart);
    rule.decide({failing(), kSilent, kSilent}, kStart);
    EXPECT_EQ(rule.decide(trouble, kMuchLater).action, kWait);
  }
}

TEST(DiskRule, EvenTheBestDiskJoinsARunningCluster) {
  const Decision decision = at_once({holding(9, 9, 9), kSilent, writing()});
  EXPECT_EQ(decision.action, kJoin);
  EXPECT_EQ(decision.sponsor, 2);
}

TEST(DiskRule, AnotherSeedsFromTheBestLogIfItsDiskIsFull) {
  MemberStatus full = holding(1, 2, 9);
  full.room = 40'000'000;
  const MemberStatuses statuses{full, holding(1, 2, 3), holding(1, 2, 3)};
  EXPECT_THAT(at_once(statuses, 0).reason, HasSubstr("waiting for b"));
  EXPECT_EQ(at_once(statuses, 1).action, kSeed);
  EXPECT_EQ(at_once(statuses, 1).sponsor, 0);
  EXPECT_EQ(at_once(statuses, 2).action, kWait);
}

TEST(DiskRule, AFullDiskNeitherJoinsNorHoldsUpAJoiner) {
  const MemberStatuses statuses{MemberStatus{.room = 0}, stopped(), writing()};
  EXPECT_THAT(in_the_end(statuses, 0).reason, HasSubstr("free some space"));
  EXPECT_EQ(at_once(statuses, 1).action, kJoin);
}

MemberStatus on(Disk disk, MemberStatus status) {
  status.disk = disk;
  return status;
}

TEST(DiskRule, AnotherSeedsFromTheBestLogIfItsDiskIsSlowOrTakesNoWrites) {
  for (const Disk disk : {Disk::kSlow, Disk::kUnwritable}) {
    const MemberStatuses statuses{on(disk, holding(1, 2, 9)), holding(1, 2, 3), emptied()};
    EXPECT_THAT(at_once(statuses, 0).reason, HasSubstr("waiting for b"));
    EXPECT_EQ(at_once(statuses, 1).action, kSeed);
    EXPECT_EQ(at_once(statuses, 1).sponsor, 0);
  }
  const MemberStatus slow = on(Disk::kSlow, holding(1, 2, 3));
  EXPECT_EQ(at_once({slow, slow, slow}).action, kSeed);
}

TEST(DiskRule, ASeedNeedsAMajorityOfDisksThatKeepItsPromise) {
  const MemberStatus sound = holding(1, 2, 3);
  const MemberStatus unwritable = on(Disk::kUnwritable, sound);
  const MemberStatus excused{.phase = Phase::kSurveyed, .excused = true};
  EXPECT_EQ(at_once({sound, sound, sound, unwritable, unwritable}).action, kSeed);
  for (const MemberStatus& third : {unwritable, excused})
    EXPECT_THAT(at_once({sound, unwritable, third}).reason, HasSubstr("to get a disk that takes writes"));
}

TEST(DiskRule, ASlowDiskJoinsLastAndOneThatTakesNoWritesNever) {
  const MemberStatuses slow{on(Disk::kSlow, stopped()), stopped(), writing()};
  EXPECT_EQ(at_once(slow, 0).action, kWait);
  EXPECT_EQ(at_once(slow, 1).action, kJoin);
  EXPECT_EQ(in_the_end(slow, 0).action, kJoin);
  const MemberStatuses unwritable{on(Disk::kUnwritable, stopped()), stopped(), writing()};
  EXPECT_THAT(in_the_end(unwritable, 0).reason, HasSubstr("takes no writes"));
  EXPECT_EQ(at_once(unwritable, 1).action, kJoin);
}

TEST(DiskRule, JoinersTakeTurnsButNobodyWaitsForEver) {
  EXPECT_EQ(at_once({stopped(), stopped(), writing()}, 1).action, kWait);
  EXPECT_EQ(in_the_end({stopped(), stopped(), writing()}, 1).action, kJoin);
}

TEST(DiskRule, AJoinerWaitsAWhileForCloggedLinks) {
  MemberStatus clogged = writing();
  clogged.clogged = true;
  EXPECT_EQ(at_once({stopped(), writing(), clogged}).action, kWait);
  EXPECT_EQ(in_the_end({stopped(), writing(), clogged}).action, kJoin);
}

TEST(DiskRule, ASeedNeedsEverySupervisorStoppedAndSurveyed) {
  EXPECT_EQ(at_once({stopped(), kSilent, kSilent}).action, kSurvey);
  for (const auto& third :
       MemberStatuses{kSilent, stopped(), failing(), MemberStatus{.phase = Phase::kStarting}}) {
    EXPECT_EQ(in_the_end({holding(1, 2, 9), holding(1, 2, 9), third}).action, kWait);
  }
}

TEST(DiskRule, TheBestLogIsByLineageThenGenerationThenTermThenIndex) {
  const std::vector rising{holding(1, 2, 900), holding(1, 2, 901), holding(1, 3, 5), holding(2, 2, 1),
                           holding(1, 2, 1, 2)};
  for (std::size_t place = 1; place < rising.size(); ++place) {
    const MemberStatuses statuses{rising[place - 1], rising[place], rising[place]};
    EXPECT_EQ(at_once(statuses, 0).action, kWait);
    EXPECT_EQ(at_once(statuses, 1).action, kSeed);
    EXPECT_EQ(at_once(statuses, 2).action, kWait);
  }
}

TEST(DiskRule, ANewGenerationIsAboveEveryPromise) {
  MemberStatus promised = holding(1, 2, 3);
  promised.promise.generation = 8;
  EXPECT_EQ(at_once({holding(2, 2, 2), emptied(), promised}).promise.generation, 9);
}

TEST(DiskRule, OneLostLogIsAllowedForAndTwoAreNot) {
  EXPECT_EQ(at_once({holding(1, 2, 3)}).action, kSeed);
  EXPECT_EQ(at_once({emptied()}).action, kWait);
  EXPECT_EQ(at_once({holding(1, 2, 3), holding(1, 2, 3), emptied()}).action, kSeed);
  EXPECT_THAT(at_once({holding(1, 2, 3), emptied(), emptied()}).reason, HasSubstr("recover` on a"));
  EXPECT_EQ(at_once({holding(1, 2, 3), permitted(), permitted()}).action, kWait) << "bundles copied again";
}

TEST(DiskRule, TwoOfFiveMayBeLostUnlessTheyWereAQuorum) {
  const auto decide = [](const MemberStatus& kept) {
    const MemberStatus excused{.phase = Phase::kSurveyed, .excused = true};
    return at_once({kept, kept, kept, excused, excused}).action;
  };
  for (const ServerSet voters : {0b11111, 0b11011, 0b00111, 0b01011, 0b01001, 0b00001})
    EXPECT_EQ(decide(among(voters)), kSeed) << voters;
  EXPECT_EQ(decide(among(0b11001)), kWait);
  EXPECT_EQ(decide(among(0b11011, 0b00010)), kWait) << "the leader may not have counted b yet";
  MemberStatus removing = among(0b01001);
  removing.voters.earlier = 0b11001;
  EXPECT_EQ(decide(removing), kWait) << "e may still have voted";
  EXPECT_EQ(decide(holding(1, 2, 3)), kWait) << "the voters are unknown";
  EXPECT_EQ(at_once({among(0b00011), among(0b00011), emptied(), emptied(), emptied()}).action, kWait);
}

TEST(DiskRule, ThreeVotersNeedNotWaitForServersThatWereTakenOff) {
  const auto decide = [](const MemberStatus& first, const MemberStatus& others) {
    return in_the_end({first, others, others, kSilent, kSilent}).action;
  };
  EXPECT_EQ(decide(among(0b00111), among(0b00111)), kSeed);
  EXPECT_EQ(decide(among(0b01111), among(0b01111)), kWait);
  EXPECT_EQ(decide(among(0b00011), among(0b00011)), kWait);
  EXPECT_EQ(decide(among(0b00111), emptied()), kWait);
  MemberStatus promised = among(0b00111);
  promised.promise.generation = 2;
  EXPECT_EQ(decide(among(0b00111), promised), kWait) << "a's disk may have forgotten that generation";
  MemberStatus unsure = among(0b00111);
  unsure.voters.pending = true;
  EXPECT_EQ(decide(unsure, unsure), kWait);
  MemberStatus running = failing();
  running.voters.latest = 0b00111;
  EXPECT_EQ(decide(running, stopped()), kStop);
}

TEST(DiskRule, TwoVotersNeedNotWaitForTheThirdServerIfOneHasNeverRestarted) {
  const MemberStatus restarted = among(0b011);
  MemberStatus unbroken = restarted;
  unbroken.unbroken = true;
  EXPECT_EQ(at_once({restarted, unbroken, kSilent}).action, kSeed);
  EXPECT_EQ(at_once({unbroken, emptied(), kSilent}).action, kSeed);
  EXPECT_EQ(at_once({restarted, restarted, kSilent}).action, kWait);
  EXPECT_EQ(at_once({unbroken, kSilent, restarted}).action, kWait) << "b and c may have gone on";
  MemberStatus later = restarted;
  later.position->generation = 2;
  EXPECT_EQ(at_once({later, unbroken, kSilent}).action, kWait) << "b never voted in that generation";
  MemberStatus running = failing();
  running.voters.latest = 0b011;
  EXPECT_EQ(in_the_end({running, stopped(), kSilent}).action, kStop);
}

TEST(DiskRule, AMemberThatCannotNameTheVotersIsStoppedOnAnothersWord) {
  EXPECT_EQ(in_the_end({failing(), among(0b011), kSilent}).action, kStop);
  EXPECT_EQ(in_the_end({failing(), among(0b111), kSilent}).action, kWait);
  MemberStatus knowing = failing();
  knowing.voters = among(0b111).voters;
  EXPECT_EQ(in_the_end({knowing, among(0b011), kSilent}).action, kWait) << "b's disk may be an old one";
}

TEST(DiskRule, FourOrFiveVotersNeedNotWaitForOneOfThem) {
  const auto decide = [](const MemberStatus& most, const std::optional<MemberStatus>& fourth) {
    return at_once({most, most, most, fourth, kSilent}).action;
  };
  const MemberStatus of_five = among(0b11111);
  EXPECT_EQ(decide(of_five, of_five), kSeed);
  EXPECT_EQ(decide(among(0b10111), of_five), kSeed);
  EXPECT_EQ(decide(among(0b10011), of_five), kWait);
  EXPECT_EQ(decide(among(0b10111, 0b00100), of_five), kWait) << "the leader may not have counted c yet";
  EXPECT_EQ(decide(of_five, kSilent), kWait);
  EXPECT_EQ(decide(of_five, emptied()), kWait);
  MemberStatus promised = of_five;
  promised.promise.generation = 2;
  EXPECT_EQ(decide(of_five, promised), kWait);
  MemberStatus running = failing();
  running.voters = of_five.voters;
  EXPECT_EQ(in_the_end({running, running, stopped(), stopped(), kSilent}).action, kStop);
}

TEST(DiskRule, AServerThatCannotReachTheLeaderChangesNothing) {
  EXPECT_EQ(in_the_end({failing(), following(), kSilent}).action, kWait);
  EXPECT_EQ(in_the_end({stopped(), following(), kSilent}).action, kWait);
  EXPECT_EQ(at_once({stopped(), following(), writing()}).sponsor, 2);
}

TEST(DiskRule, AMemberRunsOnWhileAnotherDoes) {
  MemberStatus other = failing();
  other.holds_on = in_the_end({failing(), failing(), kSilent}).holds_on;
  EXPECT_EQ(in_the_end({failing(), other, stopped()}).action, kWait);
  other.holds_on = in_the_end({failing(), other, stopped()}).holds_on;
  EXPECT_EQ(in_the_end({failing(), other, stopped()}).action, kStop);
}

TEST(DiskRule, ServersThatNeverVotedHaveLostNothing) {
  const Decision first = at_once({permitted(), emptied(), emptied()});
  ASSERT_EQ(first.action, kSeed);
  MemberStatus witness = emptied();
  witness.promise = first.promise;
  EXPECT_EQ(at_once({holding(1, 2, 3), witness, witness}).action, kSeed);
}

TEST(DiskRule, ARestoredServerDoesNotJoinTheOldLineage) {
  EXPECT_THAT(in_the_end({permitted(2), writing(), writing()}).reason, HasSubstr("two histories"));
}

TEST(OwnStatus, NotesAStopThoughItsFolderIsGone) {
  const os::ScratchFolder scratch;
  LogFolder folder(scratch.path() / "log");
  PromiseKeeper keeper(folder);
  OwnStatus own({.members = {{"a"}}}, folder, keeper);
  own.core()->begin_joining();
  rename(folder.path(), scratch.path() / "moved");
  own.stopped();
  EXPECT_EQ(own.get().phase, Phase::kStopped);
}

TEST(OwnStatus, APromiseNeedsTheSameStopAndOutlivesTheProcess) {
  const os::ScratchFolder scratch;
  LogFolder folder(scratch.path());
  PromiseKeeper keeper(folder);
  OwnStatus own({.members = {{"a"}}}, folder, keeper);
  own.core()->surveyed({});
  const std::uint64_t earlier = own.get().stop;
  own.stopped();
  own.core()->surveyed({});
  EXPECT_FALSE(own.promise(earlier, {1}, "a"));
  EXPECT_TRUE(own.promise(own.get().stop, {1}, "a"));
  EXPECT_FALSE(own.promise(own.get().stop, {1}, "a"));
  EXPECT_TRUE(own.promise(own.get().stop, {2}, "a"));
  EXPECT_FALSE(own.core()->begin_seeding(1));
  EXPECT_TRUE(own.core()->begin_seeding(2));
  EXPECT_FALSE(own.promise(own.get().stop, {3}, "a"));
  EXPECT_EQ(PromiseKeeper(folder).get().generation, 2);
}

}  // namespace
}  // namespace kestrel::cluster
