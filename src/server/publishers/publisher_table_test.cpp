#include "server/publishers/publisher_table.h"

#include <gmock/gmock.h>

namespace kestrel::publishers {
namespace {

struct Table : testing::Test {
  Table() { table.add(1, {.name = "quotes"}, first); }

  CredentialHash first = hash_of(0, "first");
  CredentialHash second = hash_of(0, "second");
  PublisherTable table{.revision = 1};
};

TEST_F(Table, NeverTakesARevokedCredentialAgain) {
  table.revoke_credentials("quotes");
  EXPECT_THROW(table.give_credential("quotes", first), InputError);
  table.forget("quotes");
  EXPECT_THROW(table.add(2, {.name = "quotes"}, first), InputError);
  EXPECT_FALSE(table.is_open());
}

TEST_F(Table, GivesNoTwoPublishersOneNameOrCredential) {
  EXPECT_THROW(table.add(2, {.name = "quotes"}, second), InputError);
  EXPECT_THROW(table.add(2, {.name = "other"}, first), InputError);
  table.add(2, {.name = "other"}, second);
  table.revoke_credentials("other");
  EXPECT_THROW(table.rename("quotes", "other"), InputError);
}

TEST_F(Table, ForgetsOnlyARemovedPublisher) { EXPECT_THROW(table.forget("quotes"), InputError); }

TEST_F(Table, KeepsTheNewestCredentialWhenARotationEnds) {
  table.give_credential("quotes", second);
  table.revoke_credentials("quotes", 1);
  EXPECT_THAT(table.named("quotes").credentials, testing::ElementsAre(second));
  EXPECT_THAT(table.revoked, testing::ElementsAre(fingerprint_of(first)));
}

TEST_F(Table, TakesAsAnHeirOnlyAnotherPublisherThatCanLogIn) {
  table.add(2, {"gone"}, second);
  table.revoke_credentials("gone");
  for (const char* heir : {"nobody", "gone", "quotes"})
    EXPECT_THROW(table.name_heirs("quotes", {heir}), InputError) << heir;
}

TEST_F(Table, IsReadAsWritten) {
  table.add(2, {"files", {}, {{"A", "B"}, {"bid"}, false}, std::nullopt, true}, second);
  table.named("quotes").silence_deadline = std::chrono::milliseconds(kMostDeadlineMs);
  table.name_heirs("quotes", {"files"});
  table.revoked = {3};
  table.earlier = {{4, {"old", {{"C"}}}}};
  Bytes bytes;
  Writer out(bytes);
  write_table(out, table);
  Reader in(bytes);
  EXPECT_EQ(read_table(in), table);
}

}  // namespace
}  // namespace kestrel::publishers
