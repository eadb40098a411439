// How the work of a large version is divided among threads.
#pragma once

#include "base/record/by_channel.h"
#include "base/record/cells.h"
#include "base/record/for_each.h"

namespace kestrel::store {

/// Of a report, for judging how many records it updates.
inline constexpr std::size_t kUsualBytesInUpdate = 8;

/// As share_out, with a task for each channel.
inline void share_channels(const ForEach& for_each, std::size_t records, ChannelSet channels,
                           const std::function<void(ChannelIndex)>& task) {
  ByChannel<ChannelIndex> listed{};
  std::size_t count = 0;
  for (const ChannelIndex channel : channels) listed[count++] = channel;
  share_out(for_each, records, count, [&](std::size_t index) { task(listed[index]); });
}

/// Likewise for each run of cells.
inline void share_runs(const ForEach& for_each, FlatChanges& changes,
                       const std::function<void(CellList&)>& task) {
  share_out(for_each, changes.cell_count() / kUsualEditsInRecord, changes.runs.size(),
            [&](std::size_t run) { task(changes.runs[run]); });
}

}  // namespace kestrel::store
