// Whether terminals can keep all that a valuation reads.
#pragma once

#include "format/wire/frames.h"
#include "server/store/channel_stores.h"

namespace kestrel::sizing {

struct ValuationExcess {
  std::size_t cache_bytes = 0;
  std::uint64_t bytes = 0;   ///< Of the keys, and of every group that a valuation reads.
  bool total_waits = false;  ///< Otherwise only the names are missed.
  std::string largest_field;
  std::uint64_t largest_bytes = 0;
};

/// For a terminal that hears these channels, whose disks are `disks`. Gives nothing if it can keep them, or
/// if the feed has no rules of valuation.
std::optional<ValuationExcess> valuation_excess(const store::ChannelStores& stores, ChannelSet channels,
                                                std::span<const wire::DiskPlan> disks,
                                                std::size_t cache_bytes);

}  // namespace kestrel::sizing
