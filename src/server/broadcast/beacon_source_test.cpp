#include "server/broadcast/beacon_source.h"

#include <gtest/gtest.h>

#include "server/store/test_support.h"

namespace kestrel::broadcast {
namespace {

wire::BeaconFrame next_beacon(BeaconSource& source) {
  Bytes payload;
  source.write({.report_interval = std::chrono::milliseconds(25)}, 1e6, {}, payload);
  Reader in(payload);
  return std::get<wire::BeaconFrame>(wire::read_frame(in).value());
}

TEST(BeaconSource, AStandbyThatStartedLaterLearnsTheCountsOfEarlierFields) {
  Schema schema = store_testing::quote_schema();
  BeaconSource sender;
  sender.change_schema(schema);
  for (const char* name : {"volume", "turnover"}) {
    ++schema.version;
    schema.groups.push_back({static_cast<FieldIndex>(schema.fields.size())});
    schema.fields.push_back({name, FieldType::kInt});
    sender.change_schema(schema);
  }
  BeaconSource standby;
  standby.change_schema(schema);
  const wire::BeaconFrame sent = next_beacon(sender);
  ASSERT_EQ(sent.field_counts.size(), 3U);
  const wire::BeaconFrame uninformed = next_beacon(standby);
  standby.overheard(sent);
  standby.overheard(uninformed);
  EXPECT_EQ(next_beacon(standby).field_counts, sent.field_counts);
}

}  // namespace
}  // namespace kestrel::broadcast
