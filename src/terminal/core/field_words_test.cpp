// A feed whose text has a list of words, which airs apart from the schema.
#include "format/page_training/test_prose.h"
#include "terminal/core/test_rig.h"

namespace kestrel::terminal_testing {
namespace {

using page_training::made_up_prose;

class ListedWords : public testing::Test {
 protected:
  static constexpr std::size_t kRecords = 3000;

  ListedWords() {
    rig.traffic = [this] {
      std::vector<Command> commands;
      for (const std::string& key : rig.some_keys(10, kRecords))
        commands.push_back(set_name(key, made_up_prose(rig.random)));
      return commands;
    };
  }

  static store::Store store_of_prose() {
    Schema schema = quote_schema();
    schema.fields[kName].words = {true, page_training::words_of(page_training::pages_of_prose(40)).list};
    store::StoreBuilder builder(schema);
    std::mt19937_64 random(2);  // NOLINT(cert-*): tests must repeat
    for (std::size_t number = 0; number < kRecords; ++number)
      builder.add({numbered_key(number), std::int64_t{1}, Value(), made_up_prose(random)});
    return builder.finish();
  }

  Rig rig{store_of_prose()};
  core::Query whole{.keys = rig.some_keys(500, kRecords)};
};

TEST_F(ListedWords, ReachATerminalThatStartsAtAnyMoment) {
  rig.loss = 0.05;
  for (int start = 0; start < 12; ++start) {
    rig.run(130ms);
    rig.power_on();
    ASSERT_TRUE(rig.read(whole, 10s)) << rig.pending.reason;
  }
}

TEST_F(ListedWords, AddUpInMoreLossThanTheSumsBear) {
  rig.drops = [&](ByteView datagram) {
    return datagram[6] == static_cast<std::uint8_t>(wire::Flow::kBulk) && rig.random() % 5 < 2;
  };
  EXPECT_TRUE(rig.read(whole, 120s)) << rig.pending.reason;
}

TEST_F(ListedWords, OutlastAChangeOfSchemaAndARestart) {
  ASSERT_TRUE(rig.read(whole, 10s));
  rig.loss = 0;
  rig.add_field("yield");
  for (int read = 0; read < 20; ++read) {
    rig.run(25ms);
    ASSERT_TRUE(rig.read({.keys = rig.some_keys(500, kRecords)}, 1s)) << rig.pending.reason;
  }
  rig.restart_with(rig.save_cache());
  EXPECT_TRUE(rig.read(whole, 10s)) << rig.pending.reason;
}

TEST_F(ListedWords, CodeTheOldValuesOfASnapshot) {
  rig.loss = 0;
  ASSERT_TRUE(rig.read({.keys = {numbered_key(1)}}, 10s));
  whole.pin = rig.pin();
  ASSERT_TRUE(rig.read({.keys = {numbered_key(1)}, .pin = whole.pin}, 2s));
  rig.run(3s);
  const std::optional<core::CoreAnswer> answer = rig.read(whole, 3s);
  ASSERT_TRUE(answer) << rig.pending.reason;
  EXPECT_LT(answer->version + 20, rig.store.version());
}

}  // namespace
}  // namespace kestrel::terminal_testing
