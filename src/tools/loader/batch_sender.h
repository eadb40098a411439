// Publishes the differences between a file and a feed, paced to the air.
#pragma once

#include "tools/loader/differences.h"

namespace kestrel::loader {

/// Sends numbered batches, so each applies once however often it is sent. A record is never split between
/// two, and deletes come last. `on_progress` hears how many writes and deletes have been acknowledged.
void send_differences(FeedLink& link, const Schema& schema, const importer::ImportedFile& file,
                      const Differences& differences, double air_bytes_per_second,
                      const std::function<void(std::size_t)>& on_progress);

/// What `send_differences` paces by.
std::uint64_t air_bytes_of(const Differences& differences);

}  // namespace kestrel::loader
