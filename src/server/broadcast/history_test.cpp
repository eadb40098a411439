#include "server/broadcast/history.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "format/report_codec/plain_piece.h"
#include "format/report_codec/undo_codec.h"
#include "format/wire/frames.h"
#include "server/store/test_support.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;
using namespace store_testing;

constexpr std::size_t kKeys = 400;
constexpr Duration kInterval = 25ms;
constexpr Duration kLife = 10s;

/// What a listener has gathered of one group's old values.
struct Heard {
  std::set<std::pair<Version, Bytes>> parts;
  std::map<Version, int> airings;  ///< How often each version has been covered whole.
};

class OldValues : public testing::Test {
 public:
  /// Each version moves a price and gives `renamed` records new names. Some list or remove runs of keys.
  void run(Duration span, std::size_t renamed = 1) {
    for (const Instant end = now + span; now < end; now += kInterval) {
      history.follow(plan, life, sending, now);
      commit(commands(renamed));
      if (sending) air(History::kFirstAiring, plan.air);
      if (sending) air(History::kRepeat, plan.repeat_air);
    }
  }

  /// Takes every key from a later version back to `version`, by what has been heard. Unless that is complete,
  /// the reports say which slots were emptied.
  void expect_to_undo(Version later, Version version) {
    std::map<std::string, std::optional<RecordId>> ids;
    std::map<std::pair<RecordId, FieldIndex>, std::pair<Version, Value>> values;
    for (GroupIndex group = 0; group <= kNames; ++group) {
      for (Version at = version + 1; at <= later; ++at) ASSERT_GT(heard[group].airings[at], 0) << at;
      for (const auto& [at, part] : heard[group].parts) {
        if (at <= version || at > later) continue;
        const report_codec::Undo undo = report_codec::decode_undo(store.schema(), group, part);
        for (const auto& [key, id] : undo.keys) ids.try_emplace(key, id);
        for (const Edit& edit : undo.edits) values.try_emplace({edit.id, edit.field}, at, edit.value);
      }
    }
    for (std::size_t number = 0; number < kKeys; ++number) {
      const std::string key = numbered_key(number);
      const std::optional<RecordId> id = ids.try_emplace(key, states.at(later).find(key)).first->second;
      ASSERT_EQ(id, states.at(version).find(key)) << key;
      for (FieldIndex field = kBid; id && field <= kName; ++field) {
        const auto removal = emptied.lower_bound({*id, version + 1});
        const Version gone = !hears_only_complete && removal != emptied.end() && removal->first == *id
                                 ? removal->second
                                 : later + 1;
        const auto old = values.find({*id, field});
        Value value;
        if (old != values.end() && old->second.first <= gone) {
          value = old->second.second;
        } else if (gone > later) {
          value = states.at(later).row(*id).at(field);
        }
        ASSERT_EQ(value, states.at(version).row(*id).at(field)) << key;
      }
    }
  }

  store::Store store = loaded_store(kKeys / 2, 2);
  std::map<Version, store::Store> states;
  std::set<std::pair<RecordId, Version>> emptied;
  History history{[](const auto& job) { job(); }};
  std::array<Heard, 3> heard;
  Instant now{1h};
  HistoryPlan plan{.groups = ~GroupSet{0}, .air = 2e6};
  Duration life = kLife;
  report_codec::Forms forms{.whole = ~GroupSet{0}};
  bool hears_only_complete = false;
  bool sending = true;
  std::uint32_t most_parts = 0;

 private:
  void air(History::Pass pass, double rate) {
    double& credit = credit_[pass];
    credit = std::min(credit, 0.0) + rate * seconds(kInterval);
    while (const std::optional<Bytes> frame = credit > 0 ? history.next(pass, now, 4000) : std::nullopt) {
      credit -= static_cast<double>(frame->size());
      hear(*frame);
    }
  }

  std::vector<Command> commands(std::size_t renamed) {
    const auto any_key = [this] { return numbered_key(random_() % kKeys); };
    const std::int64_t bid = random_() % 1000;
    std::vector<Command> made{set_bid(any_key(), bid)};
    while (made.size() <= renamed) {
      std::string name(500, ' ');
      for (char& character : name) character = static_cast<char>(random_());
      made.push_back({Command::Kind::kSet, any_key(), {{kName, name}}});
    }
    for (std::size_t number = 50; number < 350 && store.version() % 30 == 9; ++number)
      made.push_back(store.version() % 60 == 9 ? set_bid(numbered_key(number), 1)
                                               : delete_key(numbered_key(number)));
    return made;
  }

  void commit(std::vector<Command> made) {
    store::Planner planner(store);
    planner.add({.commands = made});
    auto [changes, previous] = planner.plan();
    CellList list(changes.edits, previous);
    report_codec::make_reversible(Layout(store.schema()), forms, list);
    std::ranges::transform(list.cells, changes.edits.begin(), std::bind_front(&CellList::edit_of, &list));
    const Replaced replaced = store.apply(changes);
    history.committed(store.schema(), Layout(store.schema()), store.version(), {changes, replaced},
                      {100, 100}, now);
    for (const RecordId id : changes.removals) emptied.emplace(id, store.version());
    states.emplace(store.version(), store);
  }

  void hear(ByteView bytes) {
    ASSERT_LE(bytes.size(), kMaxFrameBytes);
    Reader in(bytes);
    const auto frame = std::get<wire::HistoryFrame>(wire::read_frame(in).value());
    if (hears_only_complete && !frame.complete) return;
    for (const auto& [version, group, undo] : frame.entries)
      heard.at(group).parts.emplace(version, Bytes(undo.begin(), undo.end()));
    most_parts = std::max(most_parts, frame.parts);
    for (Version version = frame.after + 1; version <= frame.through && frame.part + 1 == frame.parts;
         ++version) {
      for (GroupIndex group = 0; group <= kNames; ++group)
        heard[group].airings[version] += (frame.groups & only(group)) != 0 ? 1 : 0;
    }
  }

  std::mt19937 random_{5};  // NOLINT(cert-*): tests must repeat
  std::array<double, 2> credit_{};
};

TEST_F(OldValues, TakeEveryRecordBackThroughSplitsMergesAndLargeVersions) {
  run(1s);
  run(3 * kInterval, 300);
  run(2s);
  const Version later = store.version();
  run(2s);
  ASSERT_GT(most_parts, 3);
  for (Version version = states.begin()->first; version < later; version += 7) expect_to_undo(later, version);
}

TEST_F(OldValues, AirOnceAndAtOnceAndAreThenSaidToBeGone) {
  run(2s);
  const Version version = store.version();
  run(250ms);
  EXPECT_EQ(heard[kNames].airings[version], 1);
  EXPECT_GE(history.airs_after(), version);
  run(kLife);
  for (Version at = 1; at <= version; ++at) ASSERT_EQ(heard[kNames].airings[at], 1) << at;
}

TEST_F(OldValues, AirAgainAfterAnyShortFadeWhereThereIsRoom) {
  plan.repeat_air = 400'000;
  run(kLife, 10);
  for (int fade = 0; fade < 20; ++fade) {
    const Version first = store.version();
    run(1500ms, 10);
    const Version last = store.version();
    heard = {};
    run(kLife / 2, 10);
    for (Version at = first; at <= last; ++at) ASSERT_GT(heard[kNames].airings[at], 0) << fade << ", " << at;
  }
}

TEST_F(OldValues, OfAShortBurstAirAgainOnceItHasPassed) {
  plan.repeat_air = 400'000;
  run(kLife, 10);
  const Version first = store.version();
  const double usual = std::exchange(plan.repeat_air, 0);
  run(3800ms, 10);
  const Version last = store.version();
  EXPECT_LT(history.airs_after(), first);
  heard = {};
  plan.repeat_air = usual;
  run(kLife, 10);
  for (Version at = first; at <= last; ++at) ASSERT_GT(heard[kNames].airings[at], 0) << at - first;
}

TEST_F(OldValues, OfDifferencesAirOnlyInARepeatThatIsCalledComplete) {
  forms = {};
  plan.repeat_air = 2e6;
  plan.complete = hears_only_complete = true;
  run(2s, 10);
  const Version later = store.version();
  EXPECT_TRUE(heard[kFirstGroup].parts.empty());
  run(kLife / 2, 10);
  for (Version version = states.begin()->first; version < later; version += 7) expect_to_undo(later, version);
  EXPECT_GT(history.implied_weight(kOtherSection), 0);
}

TEST_F(OldValues, NeverAirOnceTheyAreSaidToBeGone) {
  plan.repeat_air = 400'000;
  for (int round = 0; round < 10; ++round) {
    const Version gone = history.airs_after();
    heard = {};
    run(2s, 10);
    ASSERT_GT(heard[kNames].airings.begin()->first, gone);
  }
}

TEST_F(OldValues, AirOnlyInTheGroupsThatThePlanHasRoomFor) {
  plan.groups = groups_of(kFirstSection);
  run(kLife);
  EXPECT_EQ(heard[kFirstGroup].airings[40], 1);
  EXPECT_EQ(heard[kNames].airings[40], 0);
  EXPECT_TRUE(heard[kNames].parts.empty());
  EXPECT_GT(history.weight(kOtherSection), 2) << "what they would take is still measured";
}

TEST_F(OldValues, LeaveNoHoleWhenTheirAirFailsForAMoment) {
  for (const auto& [span, bytes] : {std::pair(3s, 280'000), {1s, 1000}, {2s, 500'000}}) {
    plan.air = bytes;
    run(span, 10);
  }
  for (Version version = 3s / kInterval; version < Version{4s / kInterval}; ++version)
    ASSERT_GT(heard[kNames].airings[version], 0) << version;
}

TEST_F(OldValues, OfABurstAllAirInTheirShareIfAnySnapshotCanStillUseThem) {
  plan.air = 200'000;
  life = 3 * kLife;
  run(1s);
  const Version version = store.version();
  run(2s, 45);
  const Version later = store.version();
  run(kLife * 2 / 5);
  ASSERT_LT(history.airs_after(), later - 10) << "they take more than that";
  run(kLife * 3 / 5);
  expect_to_undo(later, version);
}

TEST_F(OldValues, AreGivenUpOnceTooManyWaitButForThoseOfKeysAndPrices) {
  plan.air = 100'000;
  while (!history.gave_up()) {
    ASSERT_LT(store.version(), Version{kLife / 2 / kInterval});
    run(kInterval, 40);
  }
  const Version version = store.version();
  run(1s);
  EXPECT_EQ(heard[kNames].airings[version - 1], 0);
  for (Version at = 1; at <= version; ++at) ASSERT_GT(heard[kFirstGroup].airings[at], 0) << at;
}

TEST_F(OldValues, SkipAheadOnceTheyAreTooLateForAnySnapshot) {
  plan.air = 100'000;
  run(1s, 300);
  run(kLife);
  EXPECT_GT(history.airs_after(), store.version() - 1s / kInterval);
}

TEST_F(OldValues, AirAgainIfTheSenderWasInterrupted) {
  run(2s, 10);
  const Version version = store.version() + 1;
  run(1s, 10);
  history.resume_after(history.aired_by(now - 1s));
  run(1500ms, 10);
  EXPECT_EQ(heard[kNames].airings[version], 2);
}

TEST_F(OldValues, ThatTheLastSenderHadNotAiredAreAiredByItsSuccessor) {
  sending = false;
  run(kLife);
  const Version version = store.version() - 1s / kInterval;
  history.resume_after(version);
  sending = true;
  run(1s);
  EXPECT_EQ(heard[kNames].airings[version], 0);
  expect_to_undo(version + 1500ms / kInterval, version);
}

TEST_F(OldValues, AreRepeatedFromTheFirstPartOfAVersionThatHasSinceBeenCutShort) {
  plan.repeat_air = 2e6;
  run(1s);
  run(2 * kInterval, 300);
  run(2s);
  Version before = 0;
  for (; before == 0; now += kInterval) {
    ASSERT_LT(now, Instant(1h + kLife));
    history.follow(plan, life, sending, now);
    const std::optional<Bytes> bytes = history.next(History::kRepeat, now, 4000);
    if (!bytes) continue;
    Reader in(*bytes);
    const auto frame = std::get<wire::HistoryFrame>(wire::read_frame(in).value());
    if (frame.part + 1 < frame.parts && frame.entries.front().group == kNames) before = frame.after;
  }
  // A replay takes the first airing back, and the queue is then too long for the names.
  history.resume_after(before);
  history.follow({.groups = plan.groups, .air = 10'000, .repeat_air = 2e6}, life, sending, now);
  ASSERT_TRUE(history.gave_up());
  EXPECT_NO_THROW(run(2s));
}

}  // namespace
}  // namespace kestrel::broadcast
