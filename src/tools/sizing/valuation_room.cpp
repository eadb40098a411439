#include "tools/sizing/valuation_room.h"

#include <bit>

#include "base/record/valued_fields.h"

namespace kestrel::sizing {
namespace {

/// By field, what the changes from one record to the next take in a sample of pages. That is roughly in
/// proportion to what a field takes of its group.
std::vector<double> field_weights(const store::ChannelStores& stores, ChannelSet channels) {
  constexpr PageNumber kSampledPages = 32;
  std::vector<double> weights(stores.schema().fields.size(), 1);
  for (const ChannelIndex channel : channels) {
    const store::Store& store = stores[channel];
    const PageNumber stride = store.page_count() / kSampledPages + 1;
    Row above(weights.size());
    for (RecordId id = 0; id < record_id(store.page_count(), 0); ++id) {
      Row row = page_of(id) % stride == 0 ? store.row(id) : Row();
      for (std::size_t field = 0; field < row.size(); ++field) {
        if (row[field] == above[field]) continue;
        const auto* text = std::get_if<std::string>(&row[field]);
        const auto* number = std::get_if<std::int64_t>(&row[field]);
        const std::size_t bits = text != nullptr     ? 8 * text->size()
                                 : number != nullptr ? std::bit_width(zigzag(*number))
                                                     : 0;
        weights[field] += static_cast<double>(stride * bits);
        above[field] = std::move(row[field]);
      }
    }
  }
  return weights;
}

}  // namespace

std::optional<ValuationExcess> valuation_excess(const store::ChannelStores& stores, ChannelSet channels,
                                                std::span<const wire::DiskPlan> disks,
                                                std::size_t cache_bytes) {
  const Schema& schema = stores.schema();
  if (schema.valuation.empty()) return std::nullopt;
  std::array<double, kMaxGroups> bytes{};
  for (const wire::DiskPlan& disk : disks) {
    for (GroupSet groups = disk.groups; groups != 0;)
      bytes[take_lowest(groups)] += static_cast<double>(disk.bytes) / std::popcount(disk.groups);
  }
  const ValuedGroups valued(schema);
  const double room = ValuedGroups::kMostOfCache * static_cast<double>(cache_bytes);
  const GroupSet missed = valued.all() & ~valued.within(room, bytes);
  const bool prices_fit = bytes[kKeyGroup] + bytes[kFirstGroup] <= room;
  if (prices_fit && missed == 0) return std::nullopt;

  ValuationExcess excess{.cache_bytes = cache_bytes,
                         .total_waits = !prices_fit || (missed & valued.needed()) != 0};
  const std::vector<double> weights = field_weights(stores, channels);
  for (GroupSet groups = (groups_of(kFirstSection) | valued.all()) & Layout(schema).all_groups();
       groups != 0;) {
    const GroupIndex group = take_lowest(groups);
    excess.bytes += static_cast<std::uint64_t>(bytes[group]);
    double whole = 0;
    for (const FieldIndex field : schema.groups[group]) whole += weights[field];
    for (const FieldIndex field : schema.groups[group]) {
      const auto own = static_cast<std::uint64_t>(bytes[group] * weights[field] / whole);
      if (own < excess.largest_bytes) continue;
      excess.largest_field = schema.fields[field].name;
      excess.largest_bytes = own;
    }
  }
  return excess;
}

}  // namespace kestrel::sizing
