#include "lab/measure/codecs/shuffled_load.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "base/record/limits.h"
#include "format/report_codec/change_codec.h"
#include "server/store/placement.h"

namespace kestrel::lab::codecs {

store::Store load_shuffled(const Schema& schema, const importer::RecordSet& records, std::size_t batch) {
  std::vector<std::size_t> order(records.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, std::mt19937_64());
  store::Store store(schema);
  double listings = 0;
  double bytes = 0;
  for (std::size_t at = 0; at < order.size();) {
    store::Placement placement(store, kMaxReportBytes, store::Effort(SIZE_MAX),
                               [&](RecordId id) { return store.row(id); });
    for (const std::size_t end = std::min(order.size(), at + batch); at < end; ++at)
      placement.list(records.row(order[at]));
    const Changes changes = placement.finish();
    listings += static_cast<double>(changes.listings.size());
    bytes += static_cast<double>(report_codec::encode_changes(schema, changes).size());
    store.apply(changes);
  }
  const auto count = static_cast<double>(order.size());
  fmt::print("Loading aired each record {:.2f} times, in {:.0f} bytes. A page has {:.0f} records.\n\n",
             listings / count, bytes / count, count / store.page_count());
  return store;
}

}  // namespace kestrel::lab::codecs
