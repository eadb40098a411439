// A schema that takes seconds of a slow link.
#include "format/repair/air_receiver.h"
#include "server/broadcast/report_sender.h"
#include "terminal/core/test_rig.h"

namespace kestrel::terminal_testing {
namespace {

constexpr std::uint64_t kSlowestRate = 64'000;

/// Adds one group of fields with the longest names, until there are `count` fields.
Schema widened(Schema schema, std::size_t count) {
  schema.groups.emplace_back();
  while (schema.fields.size() < count) {
    schema.groups.back().push_back(static_cast<FieldIndex>(schema.fields.size()));
    schema.fields.push_back(
        {fmt::format("{:x<{}}", schema.fields.size(), kMaxFieldNameBytes), FieldType::kInt});
  }
  return schema;
}

class LargeSchema : public testing::Test {
 protected:
  LargeSchema() {
    broadcast::AirSettings air{.rate_bits_per_second = kSlowestRate};
    air.fit_packets_to_rate();
    rig.broadcaster.change_settings(air);
    rig.loss = 0;
    rig.run(10s);
    Schema later = widened(rig.store.schema(), kMaxFields);
    ++later.version;
    rig.store.extend_schema(later);
    rig.run(rig.broadcaster.report_interval());
  }

  Rig rig{loaded_store(10), 4'000'000, kSlowestRate};
  const core::Query price{.keys = {numbered_key(1)}, .fields = std::vector<std::string>{"bid"}};
};

TEST_F(LargeSchema, NeverHoldsReportsBackForLongEnoughToOpenAGap) {
  repair::AirReceiver monitor(Rig::kFeed, rig.settings.root_key, 0);
  Instant heard = rig.now;
  Duration longest_silence{};
  rig.tap = [&](ByteView datagram) {
    monitor.receive(datagram, rig.now, [&](const wire::Block& block) {
      if (block.label.traffic == wire::Traffic::kReport)
        longest_silence = std::max(longest_silence, rig.now - std::exchange(heard, rig.now));
    });
  };
  rig.run(2s);  // The monitor has to hear a certificate first.
  longest_silence = {};
  rig.run(60s);
  EXPECT_GT(longest_silence, 0s);
  EXPECT_LT(longest_silence, 2 * broadcast::kLongestHold);
}

TEST_F(LargeSchema, AdmitsNoWriteThatTerminalsCouldNotApplyInTime) {
  EXPECT_EQ(rig.broadcaster.report_room(), 0);
  for (const Instant end = rig.now + 60s; rig.broadcaster.report_room() == 0; rig.run(100ms))
    ASSERT_LT(rig.now, end);
  rig.commit_now({set_bid(numbered_key(1), 77)});
  const Version written = rig.store.version();
  const std::optional<core::CoreAnswer> answer = rig.read(price, kOnAirDeadline / 2);
  ASSERT_TRUE(answer) << rig.pending.reason;
  rig.run(1s);
  EXPECT_GE(rig.status().version, written);
  EXPECT_EQ(answer->schema->fields.size(), kMaxFields);
}

TEST_F(LargeSchema, ReachesATerminalThatStartsLaterAndLosesPackets) {
  rig.run(30s);
  rig.loss = 0.01;
  rig.power_on();
  const std::optional<core::CoreAnswer> answer = rig.read(price, 120s);
  ASSERT_TRUE(answer) << rig.pending.reason;
  EXPECT_EQ(*answer->schema, rig.store.schema());
}

}  // namespace
}  // namespace kestrel::terminal_testing
