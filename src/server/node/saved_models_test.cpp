#include "server/node/saved_models.h"

#include <gtest/gtest.h>

#include "server/store/test_support.h"

namespace kestrel::node {
namespace {

struct ModelledFeed {
  /// Unless it `trains`, none of its jobs ever runs.
  ModelledFeed(const std::string& second_channel, bool trains, bool has_seats = false)
      : stores(built(second_channel)),
        multiplex(1, 1, wire::certify(wire::KeySeed{1}, 1, wire::KeySeed{2}, 1), {}, stores,
                  [trains](const auto& job) {
                    if (trains) job();
                  }) {
    if (has_seats) {
      seats::SeatChange first{.master = seats::Secret{3}, .encrypts = true};
      first.key_rate = seats::key_rate_on(2'000'000);
      multiplex.follow_seats(seats::first_seat_state(first, {}));
    }
    std::vector<Bytes> datagrams;
    multiplex.poll(Instant(std::chrono::hours(1)), datagrams);
  }

  static store::ChannelStores built(const std::string& second_channel) {
    Schema schema = store_testing::quote_schema();
    schema.channels = {{"shares", second_channel}, {{"1", 1}}};
    store::ChannelsBuilder builder(schema);
    for (int number = 0; number < 4000; ++number)
      builder.add({fmt::format("{:05}", 8000 + number), number, Value(), number < 2000 ? "share" : "option"});
    return builder.finish();
  }

  store::ChannelStores stores;
  broadcast::Multiplex multiplex;
};

TEST(SavedModels, AreReadyInEveryChannelOfAServerThatHasOnlyJustStarted) {
  const Bytes saved = models_to_save(ModelledFeed("options", true).multiplex);
  ASSERT_FALSE(saved.empty());
  ModelledFeed starting("options", false);
  EXPECT_TRUE(models_to_save(starting.multiplex).empty());
  restore_models(starting.multiplex, saved);
  EXPECT_EQ(models_to_save(starting.multiplex), saved);
}

TEST(FirstModels, AreSharedByTheChannelsOnlyOfAFeedWithoutSeats) {
  for (const bool has_seats : {false, true}) {
    const ModelledFeed feed("options", true, has_seats);
    ASSERT_FALSE(models_to_save(feed.multiplex).empty());
    EXPECT_EQ(feed.multiplex[0].models() != feed.multiplex[1].models(), has_seats);
  }
}

TEST(SavedModels, AreLeftAloneIfTheyAreOfAnotherSchemaOrCutShort) {
  const Bytes saved = models_to_save(ModelledFeed("options", true).multiplex);
  ModelledFeed other("bonds", false);
  restore_models(other.multiplex, saved);
  EXPECT_TRUE(other.multiplex[0].models().empty());
  ModelledFeed same("options", false);
  restore_models(same.multiplex, ByteView(saved).first(saved.size() - 1));
  EXPECT_TRUE(same.multiplex[1].models().empty());
}

}  // namespace
}  // namespace kestrel::node
