// Fills a store as a publisher would that sends its records in no order.
#pragma once

#include "server/store/store.h"
#include "tools/importer/record_set.h"

namespace kestrel::lab::codecs {

/// Lists `batch` records in each version, and prints what that took on air.
store::Store load_shuffled(const Schema& schema, const importer::RecordSet& records, std::size_t batch);

}  // namespace kestrel::lab::codecs
