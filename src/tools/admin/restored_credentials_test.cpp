#include "tools/admin/restored_credentials.h"

#include <gmock/gmock.h>

#include "server/sequencer/server_state.h"

namespace kestrel::admin {
namespace {

using publishers::PublisherTable;
using publishers::Rights;

const publishers::CredentialHash kQuotesSecret = publishers::hash_of(0, "secret");

/// What 0.4.0 committed of one publisher.
PublisherTable earlier_table(const Rights& rights) {
  return {.earlier = {{publishers::fingerprint_of(kQuotesSecret), {"quotes", rights}}}};
}

Memory state_with(const PublisherTable& table) {
  Memory memory;
  memory.state.controls.publishers = table;
  return memory;
}

PublisherTable restored_table(const PublisherTable& backup, const std::optional<PublisherTable>& present,
                              const settings::ListedPublishers& listed, const std::string& confirmed) {
  Memory state = state_with(backup);
  if (present) keep_revocations(state_with(*present), state);
  settle_credentials({.publishers = listed}, state.state.controls.publishers, std::vector{confirmed});
  return state.state.controls.publishers;
}

Rights restored_rights(const Rights& backup, const std::optional<Rights>& disk, const Rights& listed) {
  const auto present = disk ? std::optional(earlier_table(*disk)) : std::nullopt;
  return restored_table(earlier_table(backup), present, {{{"quotes", "secret", listed}}}, "quotes")
      .named("quotes")
      .rights;
}

TEST(EarlierBackup, GivesOnlyTheRightsThatItTheDiskAndTheSettingsAllAllow) {
  const Rights narrow{{"US."}, {"bid"}};
  EXPECT_EQ(restored_rights(narrow, std::nullopt, {}), narrow);
  EXPECT_EQ(restored_rights({}, std::nullopt, narrow), narrow);
  EXPECT_EQ(restored_rights({}, narrow, {}), narrow);
  EXPECT_EQ(restored_rights({{"EU.", "US.A"}, {"ask", "bid"}}, std::nullopt, narrow),
            (Rights{{"US.A"}, {"bid"}}));
}

TEST(EarlierBackup, GivesNoRightsThatWereExchangedForOthers) {
  for (const Rights& other : {Rights{{"EU."}, {"bid"}}, Rights{{"US."}, {"ask"}}}) {
    const WriteScope scope{restored_rights({{"US."}, {"bid"}}, std::nullopt, other).key_prefixes};
    EXPECT_FALSE(scope.has_key("US.A") || scope.has_key("EU.A"));
  }
}

TEST(EarlierBackup, NamesAgainAPublisherThatWasForgottenSince) {
  EXPECT_TRUE(
      restored_table(earlier_table({}), PublisherTable{.revision = 3}, {}, "").named("quotes").removed());
  EXPECT_TRUE(restored_table(earlier_table({}), std::nullopt, {.forgotten = {"quotes"}}, "")
                  .named("quotes")
                  .removed());
}

TEST(EarlierBackup, GivesAnUnlistedPublisherTheRightsOfItsGoodCredentialAndADeadline) {
  const Rights narrow{{"US."}, {"bid"}};
  PublisherTable backup = earlier_table(narrow);
  backup.revoked = {0, UINT64_MAX};
  for (const publishers::Fingerprint old : backup.revoked) backup.earlier[old] = {"quotes", {}};
  const publishers::Publisher restored = restored_table(backup, std::nullopt, {}, "").named("quotes");
  EXPECT_EQ(restored.rights, narrow);
  EXPECT_FALSE(restored.occasional);
}

TEST(EarlierBackup, IsRefusedIfANamedPublishersCredentialIsUnknown) {
  EXPECT_THROW(restored_table(earlier_table({}), std::nullopt, {}, "quotes"), InputError);
}

TEST(RestoredPublishers, MustLogInIfTheOperatorKeepsNone) {
  EXPECT_FALSE(restored_table({}, std::nullopt, {}, "").is_open());
}

TEST(RestoredPublishers, GainNoRightFromAnOlderDiskThatHasStartedSince) {
  const Rights narrow{{"US."}, {"bid"}};
  Memory backup = state_with({.revision = 2});
  backup.state.controls.publishers.add(1, {.name = "quotes", .rights = narrow}, kQuotesSecret);
  Memory started = state_with({.revision = 1});
  started.state.controls.publishers.add(1, {.name = "quotes"}, kQuotesSecret);
  started.lineage = backup.lineage + 1;
  keep_revocations(started, backup);
  EXPECT_EQ(backup.state.controls.publishers.named("quotes").rights, narrow);
}

TEST(RestoredPublishers, IncludeAForgottenOneWhoseNameAnotherHasTaken) {
  PublisherTable backup{.revision = 1};
  backup.add(1, {.name = "quotes"}, kQuotesSecret);
  PublisherTable present{.revision = 4};
  present.add(2, {.name = "quotes"}, publishers::hash_of(0, "another"));
  PublisherTable table = restored_table(backup, present, {}, "quotes");
  EXPECT_TRUE(table.named("quotes.former1").removed());
  EXPECT_EQ(table.named("quotes"), present.named("quotes"));
}

}  // namespace
}  // namespace kestrel::admin
