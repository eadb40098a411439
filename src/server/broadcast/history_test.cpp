#include "server/broadcast/history.h"

#include <gmock/gmock.h>

#include <random>

#include "format/report_codec/undo_codec.h"
#include "format/wire/frames.h"
#include "server/store/test_support.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;
using namespace store_testing;

constexpr GroupIndex kNames = 2;
constexpr std::size_t kKeys = 400;
constexpr Duration kInterval = 25ms;
constexpr Duration kLife = 10s;

/// What a listener has gathered of one group's old values.
struct Heard {
  std::map<std::pair<Version, std::uint32_t>, Bytes> parts;
  std::map<Version, int> airings;  ///< How often each version has been covered whole, in the last pages.
  std::map<Version, int> first_page_airings;
};

class OldValues : public testing::Test {
 public:
  /// Each version moves a price and gives `renamed` records new names. Some list or remove runs of keys.
  void run(Duration span, std::size_t renamed = 1) {
    for (const Instant end = now + span; now < end; now += kInterval) {
      history.replan(now, kLife, air, disks, true);
      commit(commands(renamed));
      credit_ = std::min(credit_, 0.0) + air * seconds(kInterval);
      while (const std::optional<Bytes> frame = credit_ > 0 ? history.next(now, 4000) : std::nullopt) {
        credit_ -= static_cast<double>(frame->size());
        hear(*frame);
      }
    }
  }

  /// Takes every key from a later version back to `version`, by what has been heard alone.
  void expect_to_undo(Version later, Version version) {
    std::map<std::string, std::optional<RecordId>> ids;
    std::map<std::pair<RecordId, FieldIndex>, Value> values;
    for (GroupIndex group = 0; group <= kNames; ++group) {
      for (Version at = version + 1; at <= later; ++at) ASSERT_GT(heard[group].airings[at], 0) << at;
      for (const auto& [place, part] : heard[group].parts) {
        if (place.first <= version || place.first > later) continue;
        const report_codec::Undo undo = report_codec::decode_undo(store.schema(), group, part, nullptr);
        for (const auto& [key, id] : undo.keys) ids.try_emplace(key, id);
        for (const Edit& edit : undo.edits) values.try_emplace({edit.id, edit.field}, edit.value);
      }
    }
    for (std::size_t number = 0; number < kKeys; ++number) {
      const std::string key = numbered_key(number);
      const std::optional<RecordId> id = ids.try_emplace(key, states.at(later).find(key)).first->second;
      ASSERT_EQ(id, states.at(version).find(key)) << key;
      for (FieldIndex field = kBid; id && field <= kName; ++field) {
        const auto old = values.find({*id, field});
        ASSERT_EQ(old != values.end() ? old->second : states.at(later).row(*id).at(field),
                  states.at(version).row(*id).at(field))
            << key;
      }
    }
  }

  /// By group, for the pages that are not cached.
  [[nodiscard]] std::vector<Version> kept_after() const {
    std::vector<Version> versions;
    for (const wire::HistoryPlan& plan : history.plans()) versions.push_back(plan.after[1]);
    return versions;
  }

  store::Store store = loaded_store(kKeys / 2, 2);
  std::map<Version, store::Store> states;
  History history{[](const auto& job) { job(); }};
  std::array<Heard, 3> heard;
  Instant now{1h};
  double air = 2e6;
  std::vector<wire::DiskPlan> disks;
  bool reshaping = true;  ///< Otherwise no key comes or goes, and a fifth of the records are past page 0.

 private:
  std::vector<Command> commands(std::size_t renamed) {
    const auto any_key = [this] { return numbered_key(random_() % kKeys & ~(reshaping ? 0U : 1U)); };
    const std::int64_t bid = random_() % 1000;
    std::vector<Command> made{set_bid(any_key(), bid)};
    while (made.size() <= renamed) {
      std::string name(500, ' ');
      for (char& character : name) character = static_cast<char>(random_());
      made.push_back({Command::Kind::kSet, any_key(), {{kName, name}}});
    }
    for (std::size_t number = 50; reshaping && number < 350 && store.version() % 30 == 9; ++number)
      made.push_back(store.version() % 60 == 9 ? set_bid(numbered_key(number), 1)
                                               : delete_key(numbered_key(number)));
    return made;
  }

  void commit(std::vector<Command> made) {
    store::Planner planner(store);
    planner.add({.commands = std::move(made)});
    const Changes changes = planner.plan().changes;
    const Replaced replaced = store.apply(changes);
    history.committed(store.schema(), Layout(store.schema()), store.version(), changes, replaced, now);
    states.emplace(store.version(), store);
  }

  void hear(ByteView bytes) {
    ASSERT_LE(bytes.size(), kMaxFrameBytes);
    Reader in(bytes);
    const auto frame = std::get<wire::HistoryFrame>(wire::read_frame(in).value());
    for (const auto& [version, undo] : frame.entries)
      heard.at(frame.group).parts[{version, frame.part}].assign(undo.begin(), undo.end());
    for (Version version = frame.after + 1; version <= frame.through && frame.part + 1 == frame.parts;
         ++version) {
      heard.at(frame.group).airings[version] += frame.end_page == kMaxPages ? 1 : 0;
      heard.at(frame.group).first_page_airings[version] += frame.first_page == 0 ? 1 : 0;
    }
  }

  std::mt19937 random_{5};  // NOLINT(cert-*): tests must repeat
  double credit_ = 0;
};

TEST_F(OldValues, TakeEveryRecordBackThroughSplitsMergesAndLargeVersions) {
  run(1s);
  run(3 * kInterval, 300);
  run(2s);
  const Version later = store.version();
  run(2s);
  ASSERT_TRUE(
      std::ranges::any_of(heard[kNames].parts, [](const auto& part) { return part.first.second > 1; }));
  for (Version version = states.begin()->first; version < later; version += 7) expect_to_undo(later, version);
}

TEST_F(OldValues, AirAgainForTheirLifeAndNoLonger) {
  run(kLife / 2);
  const Version version = store.version();
  run(kLife - 1s);
  EXPECT_THAT(kept_after(), testing::Each(testing::Lt(version)));
  EXPECT_GT(heard[kNames].airings[version], 2);
  run(2s);
  EXPECT_GE(kept_after()[kNames], version);
  const int airings = heard[kNames].airings[version];
  run(3s);
  EXPECT_EQ(heard[kNames].airings[version], airings);
}

TEST_F(OldValues, ThatComeTooFastStillServeSomeSnapshotsAndSpareOtherGroups) {
  air = 100'000;
  run(4 * kLife, 20);
  const Version last = store.version() - 2s / kInterval;
  const Version recent = last - 2 * kLife / kInterval;
  const auto covered = [&](GroupIndex group) {
    return std::ranges::count_if(heard[group].airings, [&](const auto& airing) {
      return airing.first > recent && airing.first <= last && airing.second > 0;
    });
  };
  EXPECT_EQ(covered(kKeyGroup), last - recent);
  EXPECT_GT(covered(kNames), (last - recent) / 10);
  EXPECT_LT(covered(kNames), last - recent);
}

TEST_F(OldValues, AirAfterAMomentAndAgainAfterADelayWhenThereIsNoAirForALoop) {
  air = 500'000;
  run(2 * kLife, 10);
  const Version version = store.version();
  run(500ms, 10);
  EXPECT_EQ(heard[kNames].airings[version], 0) << "a second step may not have opened yet";
  run(500ms, 10);
  EXPECT_EQ(heard[kNames].airings[version], 1);
  run(kLife / 3 - 1500ms, 10);
  EXPECT_LT(kept_after()[kNames], version);
  run(kLife / 2, 10);
  EXPECT_EQ(heard[kNames].airings[version], 2);
  EXPECT_GE(kept_after()[kNames], version);
}

TEST_F(OldValues, LeaveNoHoleWhenTheirAirFailsForAMoment) {
  for (const auto& [span, bytes] : {std::pair(3s, 280'000), {1s, 1000}, {2s, 500'000}}) {
    air = bytes;
    run(span, 10);
  }
  for (Version version = 3s / kInterval; version < Version{4s / kInterval}; ++version)
    ASSERT_GT(heard[kNames].airings[version], 0) << version;
}

TEST_F(OldValues, AirAgainIfTheSenderWasInterrupted) {
  air = 500'000;
  run(2s, 10);
  const Version version = store.version();
  run(1s, 10);
  history.retract_since(now - 1s);
  run(1500ms, 10);
  EXPECT_EQ(heard[kNames].airings[version], 2);
}

TEST_F(OldValues, OfPagesThatTerminalsCacheGiveWayToTheRest) {
  using enum wire::DiskPlan::Kind;
  disks = {{kCachedPages, kNames, 0, 1}, {kUncachedPages, kNames, 1, kMaxPages}};
  // Names change by 120 KB a second. The air has room for those that are not cached, and few of the others.
  reshaping = false;
  air = 75'000;
  run(3 * kLife, 6);
  ASSERT_EQ(history.plans()[kNames].divide, 1);
  const Version last = store.version() - 2s / kInterval;
  int cached = 0;
  for (Version version = last - kLife / kInterval; version < last; ++version) {
    ASSERT_GT(heard[kNames].airings[version], 0) << version;
    cached += heard[kNames].first_page_airings[version];
  }
  EXPECT_LT(cached, kLife / kInterval / 2);
}

TEST_F(OldValues, AreSaidToBeGoneAsSoonAsTheyHaveNoAir) {
  run(1s + 3 * kInterval);
  air = 0;
  run(4 * kInterval);
  EXPECT_THAT(kept_after(), testing::Each(testing::Ge(store.version() - 1)));
}

}  // namespace
}  // namespace kestrel::broadcast
