#include "terminal/runtime/translate.h"

#include <gmock/gmock.h>

#include "server/store/test_support.h"

namespace kestrel::runtime {
namespace {

TEST(SearchBesideNamedKeys, NamesTheSilentPublishersThatCouldGiveItAMatch) {
  using store_testing::kAsk;
  using store_testing::kName;
  core::CoreAnswer answer{.silent_publishers = {"asks", "elsewhere", "names"},
                          .silent_scopes = {{"asks", {.fields = {kAsk}}},
                                            {"elsewhere", {.key_prefixes = {"B"}}},
                                            {"names", {.fields = {kName}}}},
                          .schema = std::make_shared<Schema>(store_testing::quote_schema()),
                          .fields = {store_testing::kBid},
                          .searched = {kName},
                          .has_named_keys = true};
  EXPECT_THAT(to_answer(std::move(answer), "A", true).stamp.silent_publishers, testing::ElementsAre("names"));
}

}  // namespace
}  // namespace kestrel::runtime
