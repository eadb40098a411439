#include "terminal/cache/tracked_records.h"

namespace kestrel::core {
namespace {

/// Each pass over the ring costs much the same, so copies wait for one until they take too much memory.
constexpr std::size_t kMostStaged = 2048;
/// A few milliseconds of decoding.
constexpr std::size_t kRetriedAtOnce = 256;

}  // namespace

void TrackedRecords::fetch(std::vector<ItemPlace> places) {
  std::ranges::sort(places);
  places.erase(std::unique(places.begin(), places.end()), places.end());
  std::vector<ItemCopy> copies = lookup_.copy_items(places);
  // The reports that have been cut serve a copy only for as long as its page stays cached.
  for (const Section section : kSections) {
    const ReportRing& ring = rings_[section];
    const auto early = std::ranges::partition(copies, [&](const ItemCopy& copy) {
      return section_of(copy.group) != section || copy.version >= ring.tail();
    });
    if (!early.empty()) roll_forward(layout_, ring, early, ring.tail());
  }
  items_.stage(std::move(copies));
  if (items_.staged() >= kMostStaged && !items_.catch_up()) retry();
}

void TrackedRecords::catch_up_keys(std::vector<ItemPlace> lacking) {
  if (!keys_.catch_up(lacking)) retry();
  if (!lacking.empty()) fetch(std::move(lacking));
}

void TrackedRecords::fetch(std::span<TrackedKeys::Entry* const> entries) {
  std::vector<std::string_view> unknown;
  std::vector<ItemPlace> lacking;
  for (const TrackedKeys::Entry* entry : entries) {
    if (entry->second.state == TrackedKey::State::kUnknown) unknown.emplace_back(entry->first);
    if (entry->second.state == TrackedKey::State::kListed) items_.add_lacking(entry->second.id, lacking);
  }
  keys_.stage(lookup_.copy_keys(unknown));
  catch_up_keys(std::move(lacking));
}

void TrackedRecords::retry_some() {
  if (retry_.key) {
    std::vector<std::string_view> keys = keys_.unknown({*retry_.key});
    retry_.key = keys.size() > 4 * kRetriedAtOnce ? std::optional<std::string>(keys[4 * kRetriedAtOnce])
                                                  : std::nullopt;
    keys.resize(std::min(keys.size(), 4 * kRetriedAtOnce));
    keys_.stage(lookup_.copy_keys(keys));
  }
  if (!retry_.id) return;
  std::vector<ItemPlace> places;
  auto id = items_.lacking_ids().lower_bound(*retry_.id);
  for (; id != items_.lacking_ids().end() && places.size() < kRetriedAtOnce; ++id)
    items_.add_lacking(*id, places);
  retry_.id = id != items_.lacking_ids().end() ? std::optional(*id) : std::nullopt;
  fetch(std::move(places));
}

void TrackedRecords::catch_up() {
  retry_some();
  catch_up_keys();
  if (!items_.catch_up()) retry();
}

bool TrackedRecords::take(const wire::PageFrame& frame) {
  const std::vector<std::string_view> keys =
      frame.group == kKeyGroup ? keys_.unknown(frame.range) : std::vector<std::string_view>();
  const RecordId first = record_id(frame.page, 0);
  const std::vector<ItemPlace> places =
      items_.lacking(frame.group, first + frame.first_slot, first + frame.end_slot);
  if (keys.empty() && places.empty()) return true;
  const PageImage image{frame.group, reader_.number_of(frame.group, frame.model), frame.first_slot,
                        frame.coded};
  if (!reader_.knows(image.model)) return false;
  if (!keys.empty()) keys_.stage(copy_keys(reader_, image, frame.page, frame.version, keys));
  if (!places.empty()) items_.stage(copy_items(reader_, image, frame.version, places));
  return true;
}

PageImage TrackedRecords::image_of(const wire::RowsFrame::Part& part) {
  return {part.group, reader_.number_of(part.group, part.model), 0, part.coded};
}

std::vector<ItemCopy> TrackedRecords::copy_rows(const wire::RowsFrame& frame,
                                                const wire::RowsFrame::Part& part,
                                                const std::function<bool(RecordId)>& wants) {
  std::vector<std::size_t> rows;
  for (std::size_t row = 0; row < frame.ids.size(); ++row) {
    if (wants(frame.ids[row])) rows.push_back(row);
  }
  std::vector<ItemCopy> copies;
  if (rows.empty()) return copies;
  for (std::vector<Value>& values : reader_.items_at(image_of(part), rows))
    copies.push_back({frame.ids[rows[copies.size()]], part.group, frame.version, std::move(values)});
  return copies;
}

bool TrackedRecords::take(const wire::RowsFrame& frame) {
  const auto is_lacking = [&](RecordId id) { return items_.lacking_ids().contains(id); };
  const bool may_name_keys =
      keys_.any_unknown() && !frame.parts.empty() && frame.parts.front().group == kKeyGroup;
  if (!may_name_keys && (items_.lacking_ids().empty() || std::ranges::none_of(frame.ids, is_lacking)))
    return true;
  for (const wire::RowsFrame::Part& part : frame.parts) {
    if (part.group >= layout_.group_count()) return true;
    if (!reader_.knows(image_of(part).model)) return false;
  }
  if (may_name_keys) {
    const Column& column = reader_.columns(image_of(frame.parts.front())).front();
    std::vector<KeyCopy> copies;
    for (std::size_t row = 0; row < std::min(column.size(), frame.ids.size()); ++row) {
      if (column.present[row] != 0 && keys_.is_unknown(column.text(row)))
        copies.push_back({std::string(column.text(row)), frame.version, frame.ids[row]});
    }
    keys_.stage(std::move(copies));
    catch_up_keys();
  }
  for (const wire::RowsFrame::Part& part : frame.parts) {
    items_.stage(
        copy_rows(frame, part, [&](RecordId id) { return !items_.lacking(part.group, id, id + 1).empty(); }));
  }
  return true;
}

}  // namespace kestrel::core
