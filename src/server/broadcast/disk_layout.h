// Divides the pages among disks, given the periods.
#pragma once

#include "server/broadcast/page_ledger.h"
#include "server/broadcast/periods.h"

namespace kestrel::broadcast {

/// Keys and the first group, then the groups that change least for their size. Those cost the least air and
/// the least memory to keep current. Groups keep their places in `previous` unless they are clearly wrong.
std::vector<GroupIndex> cache_order(const std::vector<GroupLoad>& groups, std::vector<GroupIndex> previous);

struct DiskLayout {
  std::vector<wire::DiskPlan> disks;
  double fringe_air = 0;  ///< What the fringe takes beyond its groups' own periods, in bytes a second.
};

/// The last pages to be cached form a fringe that turns faster the nearer it is to the edge. So a terminal
/// that is a little short of memory waits a little. Groups that are not cacheable get no disk of pages.
DiskLayout lay_out_disks(const PageLedger& ledger, const Demand& demand, const Periods& periods);

}  // namespace kestrel::broadcast
