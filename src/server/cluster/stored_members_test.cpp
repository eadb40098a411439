#include "server/cluster/stored_members.h"

#include <gtest/gtest.h>

#include "base/record/bytes.h"

namespace kestrel::cluster {
namespace {

TEST(StoredMemberIds, MustBeWholeNumbersOf64Bits) {
  const auto id_in = [](const std::string& text) {
    const std::vector<std::string> records{R"({"peerURLs":[],"id":)" + text + "}"};
    return read_members(records, {}, {}).list.members(0).id();
  };
  EXPECT_EQ(id_in("11161100000000000001"), 11161100000000000001U);
  for (const char* damaged : {"91161100000000000001", "1.16", "1e16", "-116"})
    EXPECT_THROW(id_in(damaged), FormatError) << damaged;
}

}  // namespace
}  // namespace kestrel::cluster
