// How the work of a large version is divided among threads.
#pragma once

#include "base/record/by_channel.h"
#include "base/record/changes.h"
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

/// Gives each task the places in `edits` where a run of whole pages begins and ends.
inline void share_edits(const ForEach& for_each, std::span<const Edit> edits,
                        const std::function<void(std::size_t begin, std::size_t end)>& task) {
  constexpr std::size_t kEditsInShare = 2048;
  const std::size_t shares = edits.size() / kEditsInShare + 1;
  const auto start_of = [&](std::size_t share) {
    std::size_t at = edits.size() * share / shares;
    while (at > 0 && at < edits.size() && page_of(edits[at].id) == page_of(edits[at - 1].id)) ++at;
    return at;
  };
  share_out(for_each, edits.size() / kUsualEditsInRecord, shares,
            [&](std::size_t share) { task(start_of(share), start_of(share + 1)); });
}

}  // namespace kestrel::store
