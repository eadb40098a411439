#include "server/cluster/clogged_links.h"

#include <gtest/gtest.h>

#include <sstream>

namespace kestrel::cluster {
namespace {

bool is_clogged(const std::string& row) {
  std::istringstream table("  sl  local_address rem_address   st tx_queue rx_queue tr tm->when retrnsmt\n" +
                           row);
  return lists_clogged_link(table, 0x1CEB);
}

TEST(CloggedLinks, AreOpenFullAndTimingOutOnTheMembersPort) {
  EXPECT_TRUE(
      is_clogged("  12: 0100007F:1CEB 0200007F:A1B2 01 0003F000:00000000 01:00000140 00000004 0 0 99"));
  EXPECT_FALSE(
      is_clogged("  12: 0100007F:1CEC 0200007F:1CEB 01 0003F000:00000000 01:00000140 00000004 0 0 99"));
  EXPECT_FALSE(
      is_clogged("  12: 0100007F:1CEB 0200007F:A1B2 04 0003F000:00000000 01:00000140 00000004 0 0 99"));
  EXPECT_FALSE(
      is_clogged("  12: 0100007F:1CEB 0200007F:A1B2 01 00000100:0003F000 01:00000140 00000004 0 0 99"));
  EXPECT_FALSE(
      is_clogged("  12: 0100007F:1CEB 0200007F:A1B2 01 0003F000:00000000 01:00000140 00000000 0 0 99"));
}

TEST(CloggedLinks, CanBeFullOfAFewKilobytesOfSmallWrites) {
  EXPECT_TRUE(
      is_clogged("  12: 0100007F:1CEB 0200007F:A1B2 01 000018F6:00000000 01:00000140 00000004 0 0 99"));
}

TEST(CloggedLinks, StayCloggedWhenThePeerHasClosedItsEnd) {
  EXPECT_TRUE(
      is_clogged("  12: 0100007F:1CEB 0200007F:A1B2 08 0000467B:00000001 01:000000BA 00000000 0 0 99"));
  EXPECT_FALSE(
      is_clogged("  12: 0100007F:1CEB 0200007F:A1B2 08 00000000:00000001 00:00000000 00000000 0 0 99"));
}

}  // namespace
}  // namespace kestrel::cluster
