#include "server/broadcast/row_disks.h"

#include <utility>

namespace kestrel::broadcast {

using namespace std::chrono_literals;

void RowDisks::committed(const Layout& layout, const FlatChanges& changes) {
  rates_.resize(layout.group_count());
  for (auto& [group, order] : orders_) {
    for (const RecordId id : changes.keys.removals) order.remove(id);
    for (const Listing& listing : changes.keys.listings) order.aired(listing.id, clock_.on_leaving());
  }
  // By group: how many of one record's fields have changed, and how many of those were stated outright.
  struct Tally {
    RecordId id = UINT32_MAX;
    std::uint32_t changed = 0;
    std::uint32_t stated = 0;
    std::uint32_t fields = 0;
  };
  std::array<Tally, kMaxGroups> tallies;
  for (std::size_t group = 0; group < layout.group_count(); ++group)
    tallies[group].fields = static_cast<std::uint32_t>(layout.fields(static_cast<GroupIndex>(group)).size());
  for (const CellList& run : changes.runs) {
    for (const EditCell& cell : run.cells) {
      const GroupIndex group = layout.group_of(cell.field);
      Tally& tally = tallies[group];
      const auto goes_on = static_cast<std::uint32_t>(std::exchange(tally.id, cell.id) == cell.id);
      tally.changed = tally.changed * goes_on + 1;
      tally.stated = tally.stated * goes_on + (cell.is_relative() ? 0 : 1);
      if (tally.changed != tally.fields) continue;
      rates_[group].rewritten.add(1);
      if (tally.stated != tally.fields) continue;
      rates_[group].restated.add(1);
      if (const auto found = orders_.find(group); found != orders_.end())
        found->second.aired(cell.id, clock_.on_leaving());
    }
  }
}

void RowDisks::overheard(const wire::RowsFrame& frame) {
  for (const wire::RowsFrame::Part& part : frame.parts) {
    const auto found = orders_.find(part.group);
    if (found == orders_.end()) continue;
    for (const RecordId id : frame.ids) found->second.aired(id, clock_.at_most());
  }
}

void RowDisks::settle(Duration elapsed) {
  for (Rates& rates : rates_) {
    rates.rewritten.settle(elapsed);
    rates.restated.settle(elapsed);
  }
}

std::optional<double> RowDisks::share_to_air(GroupIndex group, double bytes, double turn_seconds,
                                             double cache_bytes) {
  if (group >= rates_.size()) return std::nullopt;
  const auto per_turn = [&](const Meter& meter) {
    return meter.per_second() * turn_seconds / static_cast<double>(store_.record_count() + 1);
  };
  // Rows cannot be cached as pages can, so they pay only where most of the group would not be cached anyway.
  // Only pages are measured, so a group whose pages were last seen nearly empty must air as pages again.
  const auto pays = [&](const Meter& meter, bool has_paid) {
    return has_paid ? per_turn(meter) >= 0.2 && bytes >= cache_bytes
                    : per_turn(meter) >= 1 && bytes >= 2 * cache_bytes;
  };
  const bool wanted = pays(rates_[group].rewritten, (wanted_whole_ & only(group)) != 0);
  wanted_whole_ = wanted ? wanted_whole_ | only(group) : wanted_whole_ & ~only(group);
  if (!pays(rates_[group].restated, carries(group))) {
    orders_.erase(group);
    return std::nullopt;
  }
  if (!carries(group)) {
    AiringOrder& order = orders_[group];
    for (PageNumber number = 0; number < store_.page_count(); ++number) {
      const store::Page* page = store_.peek(number);
      for (std::size_t slot = 0; page != nullptr && slot < page->slot_count(); ++slot) {
        if (page->holds(slot)) order.aired(record_id(number, slot), clock_.at_most());
      }
    }
  }
  // Exact if rewrites fall on records at random. They seldom do, so a part is taken never to be rewritten.
  const double rewrites = std::min(per_turn(rates_[group].restated), 2.5);
  return rewrites / std::expm1(rewrites);
}

Duration RowDisks::longest_wait() const {
  if (empty()) return {};
  // Rows are timed in whole seconds.
  const Duration by_order = orders_.at(most_overdue()).longest_wait(clock_.on_air()) - 1s;
  return std::max(std::min(by_order, clock_.on_air() - waiting_since_), Duration::zero());
}

Duration RowDisks::latest_airing() const {
  Duration latest{};
  for (const auto& [group, order] : orders_) latest = std::max(latest, order.latest_airing());
  return latest;
}

bool RowDisks::aired_since(Duration time) const {
  return std::ranges::all_of(orders_, [&](const auto& entry) { return entry.second.aired_since(time); });
}

GroupIndex RowDisks::most_overdue() const {
  return std::ranges::max_element(
             orders_, {}, [&](const auto& entry) { return entry.second.longest_wait(clock_.on_air()); })
      ->first;
}

std::vector<RecordId> RowDisks::take(GroupIndex group, std::size_t count, Instant now) {
  AiringOrder& order = orders_.at(group);
  std::vector<RecordId> ids;
  for (std::size_t left = std::min(count, order.size()); left > 0; --left) {
    const RecordId id = order.oldest();
    if (store_.peek(page_of(id)) == nullptr) {
      order.remove(id);
      continue;
    }
    ids.push_back(id);
    order.aired(id, clock_.on_leaving());
  }
  sent_.push_back({now, group, ids});
  while (now - sent_.front().at > 1min) sent_.pop_front();
  return ids;
}

void RowDisks::retract_since(Instant time) {
  for (; !sent_.empty() && sent_.back().at >= time; sent_.pop_back()) {
    const auto order = orders_.find(sent_.back().group);
    if (order == orders_.end()) continue;
    for (const RecordId id : sent_.back().ids) order->second.unaired(id);
  }
}

}  // namespace kestrel::broadcast
