#include "server/sequencer/batch_gate.h"

#include <gmock/gmock.h>

#include "server/sequencer/repeats.h"
#include "server/store/test_support.h"

namespace kestrel::sequencer {
namespace {

using namespace store_testing;
using testing::StartsWith;

using publishers::digest_of;
using publishers::Rights;

constexpr PublisherId kVendor = 5;
const publishers::CredentialHash kCredential = publishers::hash_of(0, "secret");

struct BatchGateTest : testing::Test {
  /// The first word of the reply, and the reason. The batch comes as another server forwards it.
  std::string verdict(const Batch& batch) {
    const ForwardRequest request{1, {{1, 1, 1, std::make_shared<Batch>(batch)}}};
    passed = decode_forward_request(encode_forward_request(request)).submissions.at(0);
    const std::optional<publishers::Receipt> refused = BatchGate(table, schema, retries, now).check(passed);
    if (!refused) return "OK";
    if (refused->status == publishers::Receipt::Status::kAcknowledged)
      return "version " + std::to_string(refused->version);
    return (refused->status == publishers::Receipt::Status::kTryAgain ? "TRYAGAIN" : refused->code) + " " +
           refused->reason;
  }
  /// From a server that still believes that the publisher may write everything.
  static Batch from_vendor(std::vector<Command> commands) {
    return {.publisher = "vendor",
            .commands = commands,
            .credential = publishers::fingerprint_of(kCredential),
            .rights = digest_of({}),
            .publisher_id = kVendor};
  }

  Schema schema = loaded_store(1).schema();
  publishers::PublisherTable table{1, {{kVendor, {"vendor", {kCredential}}}}};
  Rights& rights = table.named("vendor").rights;
  FeedTime now{std::chrono::years(57)};
  RetryTable retries;
  Submission passed;
};

TEST_F(BatchGateTest, OnlyACredentialThatTheLogHoldsGoodMayWrite) {
  const Batch batch = from_vendor({set_bid("A", 1)});
  EXPECT_EQ(verdict(batch), "OK");
  table.revoke_credentials("vendor");
  EXPECT_EQ(verdict(batch), "NOPERM this credential has been revoked");
  table.give_credential("vendor", publishers::hash_of(0, "its next"));
  EXPECT_EQ(verdict(batch), "NOPERM this credential has been revoked");
}

TEST_F(BatchGateTest, AFeedThatHasHadAPublisherTakesNoAnonymousWrite) {
  table.revoke_credentials("vendor");
  EXPECT_THAT(verdict({.commands = {set_bid("A", 1)}}), StartsWith("NOPERM"));
  table.forget("vendor");
  EXPECT_THAT(verdict({.commands = {set_bid("A", 1)}}), StartsWith("NOPERM"));
  table = {};
  EXPECT_EQ(verdict({.commands = {set_bid("A", 1)}}), "OK");
}

TEST_F(BatchGateTest, TheCommittedRightsBindAServerWithWiderOnes) {
  rights = {{"US:"}, {schema.fields[kBid].name}};
  EXPECT_EQ(verdict(from_vendor({set_bid("DE:A", 1)})),
            "NOPERM publisher 'vendor' may not change the key 'DE:A'");
  EXPECT_THAT(verdict(from_vendor({{Command::Kind::kDelete, "US:A"}})), StartsWith("NOPERM"));
  EXPECT_EQ(verdict(from_vendor({{Command::Kind::kClear, "US:A", {{kBid, Value()}}}})), "OK");
  EXPECT_TRUE(passed.batch->commands.front().keeps_listing);
}

TEST_F(BatchGateTest, ANumberThatHasCommittedIsNeverCalledRefused) {
  Batch batch = from_vendor({set_bid("A", 1)});
  batch.sequence = {"quotes", 1};
  Batch spoilt = batch;
  spoilt.spoilt = true;
  rights = Rights{.key_prefixes = {"B"}};
  EXPECT_THAT(verdict(batch), StartsWith("NOPERM"));
  EXPECT_THAT(verdict(spoilt), StartsWith("TRYAGAIN"));
  spoilt.rights = digest_of(rights);
  EXPECT_THAT(verdict(spoilt), testing::EndsWith("spoilt"));

  retries.remember(retry_key_of(batch).value(),
                   encode_receipt({.status = publishers::Receipt::Status::kAcknowledged, .version = 7}));
  EXPECT_EQ(verdict(batch), "version 7");
  EXPECT_EQ(verdict(spoilt), "version 7");
  spoilt.commands = {};
  EXPECT_THAT(verdict(spoilt), StartsWith("COMMITTED"));
  table.revoke_credentials("vendor");
  EXPECT_EQ(verdict(batch), "version 7");
  batch.commands.push_back({.kind = Command::Kind::kRead, .key = "A"});
  EXPECT_THAT(verdict(batch), StartsWith("COMMITTED"));
}

TEST_F(BatchGateTest, ARefusedBatchDoesNotGetTheReplyOfOtherCommands) {
  Batch batch = from_vendor({set_bid("A", 1)});
  batch.sequence = {"quotes", 1};
  batch.digest = 1;
  retries.remember(retry_key_of(batch).value(),
                   encode_receipt({.status = publishers::Receipt::Status::kAcknowledged, .version = 7}));
  batch.spoilt = true;
  EXPECT_EQ(verdict(batch), "version 7");
  batch.digest = 2;
  EXPECT_THAT(verdict(batch), StartsWith("CONFLICT"));
  batch.commands = {};
  EXPECT_THAT(verdict(batch), StartsWith("CONFLICT"));
}

TEST_F(BatchGateTest, AWriteUnderAFormerNameIsRefusedForNow) {
  table.rename("vendor", "renamed");
  EXPECT_THAT(verdict(from_vendor({set_bid("A", 1)})), StartsWith("TRYAGAIN"));
}

TEST_F(BatchGateTest, ASessionMustReopenWithinAMonth) {
  Batch batch = from_vendor({});
  batch.reopens = now + std::chrono::days(31);
  EXPECT_EQ(verdict(batch), "OK");
  EXPECT_EQ(passed.batch->reopens, batch.reopens);
  batch.reopens = now + std::chrono::years(1);
  EXPECT_THAT(verdict(batch), testing::EndsWith("within 31 days"));
}

TEST_F(BatchGateTest, LoadCommandsMustHaveBeenReadUnderTheCommittedRights) {
  const Rights narrow{{"US:"}};
  rights = narrow;
  Batch batch = from_vendor({});
  batch.claims = {{.source = "main", .keys = {"DE:A"}}};
  EXPECT_THAT(verdict(batch), StartsWith("TRYAGAIN"));
  batch.rights = digest_of(narrow);
  EXPECT_EQ(verdict(batch), "OK");
}

TEST_F(BatchGateTest, ATimeMustHaveBeenReadWithTheFeedsPresentOffset) {
  Batch batch = from_vendor({set_bid("A", 1)});
  batch.utc_offset = "+01:00";
  schema.import = R"({"utc_offset":"+01:00"})";
  EXPECT_EQ(verdict(batch), "OK");
  schema.import = R"({"utc_offset":"+02:00"})";
  EXPECT_THAT(verdict(batch), StartsWith("TRYAGAIN the feed's utc_offset changed"));
}

}  // namespace
}  // namespace kestrel::sequencer
