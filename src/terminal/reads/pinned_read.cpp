#include "terminal/reads/pinned_read.h"

namespace kestrel::core {
namespace {

std::pair<RecordId, GroupIndex> order_of(const ItemCopy& copy) { return {copy.id, copy.group}; }

}  // namespace

void PinnedRead::fetch(LocalCache& cache, Section section) {
  std::vector<RecordId> ids = std::exchange(unfetched_[section], {});
  if (!std::ranges::is_sorted(ids)) std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  std::vector<ItemPlace> places;
  for (GroupSet groups = choice()->groups & groups_of(section) & ~only(kKeyGroup); groups != 0;) {
    const GroupIndex group = take_lowest(groups);
    for (const RecordId id : ids) places.push_back({group, id});
  }
  std::vector<ItemCopy> copies = cache.lookup().copy_items(places, version_);

  std::vector<ItemPlace> late;
  auto copy = copies.begin();
  for (const ItemPlace place : places) {
    if (copy != copies.end() && ItemPlace{copy->group, copy->id} == place) {
      ++copy;
    } else if (!late_.contains(place)) {
      late_.emplace(place,
                    Late{{version_, cache.layout().fields(place.group).size()}, &cache.hold_item(place)});
      late.push_back(place);
      followed_[section] = 0;
    }
  }
  roll_forward(cache.layout(), cache.ring(section), copies, version_);
  items_.insert(items_.end(), std::make_move_iterator(copies.begin()), std::make_move_iterator(copies.end()));
  sorted_ = false;
  if (late.empty()) return;
  cache.tracked().fetch(std::move(late));
  cache.tracked().catch_up();
  captured_at_ = 0;
}

void PinnedRead::follow(const LocalCache& cache, Section section) {
  const ReportRing& ring = cache.ring(section);
  if (std::exchange(followed_[section], ring.head()) == ring.head()) return;
  const Layout& layout = cache.layout();
  EditQuery query{.after = std::vector(layout.group_count(), kNever), .through = ring.head()};
  IdFilter filter(late_.size());
  GroupSet groups = 0;
  for (auto& [place, late] : late_) {
    if (section_of(place.group) != section) continue;
    if (late.rewind.following() && late.rewind.followed() < ring.tail()) late.rewind.stop_following();
    if (!late.rewind.following()) continue;
    filter.add(place.id);
    groups |= only(place.group);
    query.after[place.group] = std::min(query.after[place.group], late.rewind.followed());
  }
  query.wants = [&](RecordId id, Version, GroupSet) { return filter.may_have(id); };
  ring.each_edit(query, [&](Version version, const Edit& edit) {
    for (GroupSet touched = layout.touched_by({&edit, 1}) & groups; touched != 0;) {
      const auto late = late_.find({take_lowest(touched), edit.id});
      if (late != late_.end() && version > late->second.rewind.followed())
        late->second.rewind.follow(version, edit,
                                   edit.field == kEveryField ? 0 : layout.place_of(edit.field));
    }
  });
  for (auto& [place, late] : late_) {
    if (section_of(place.group) == section) late.rewind.followed_to(ring.head());
  }
}

void PinnedRead::capture(LocalCache& cache) {
  const bool news = std::exchange(captured_at_, cache.tracked().generation()) != cache.tracked().generation();
  Row row;
  for (auto at = late_.begin(); news && at != late_.end();) {
    auto& [place, late] = *at;
    if (late.tracked != nullptr && (late.tracked->valid & only(place.group)) != 0) {
      late.tracked->values.unpack(row, cache.layout().field_count());
      std::vector<Value> values;
      for (const FieldIndex field : cache.layout().fields(place.group))
        values.push_back(std::move(row[field]));
      late.rewind.capture(std::move(values), cache.ring(section_of(place.group)).head());
      late.tracked = nullptr;
      cache.release_item(place);
    }
    if (!late.rewind.done()) {
      ++at;
      continue;
    }
    route_ = std::max(route_, late.rewind.used_history() ? Route::kHistory : Route::kRing);
    items_.push_back({place.id, place.group, version_, std::move(late.rewind).values()});
    sorted_ = false;
    at = late_.erase(at);
  }
}

bool PinnedRead::work(LocalCache& cache) {
  if (!refusal().empty() || (complete() && sorted_)) return false;
  if (!has_fields() && !choose_fields(cache)) return false;
  if (!keys_) keys_.emplace(query(), version_);

  std::vector<std::size_t> found;
  // A scan's keys lie together, so many more take the same time.
  const bool more = keys_->work(cache, records_at_once() * (query().prefix ? 8 : 1), found);
  set_scan_needs(keys_->scan_needs());
  for (const std::size_t place : found) {
    const std::optional<RecordId> id = keys_->places()[place].id;
    if (id) unfetched_[kFirstSection].push_back(*id);
    if (id && choice()->needs_other_section()) unfetched_[kOtherSection].push_back(*id);
  }
  for (const Section section : kSections) {
    if (!unfetched_[section].empty() && cache.ring(section).head() >= version_) fetch(cache, section);
  }
  if (!late_.empty()) {
    for (const Section section : kSections) follow(cache, section);
    capture(cache);
  }
  if (complete() && !std::exchange(sorted_, true) && !std::ranges::is_sorted(items_, {}, order_of))
    std::ranges::sort(items_, {}, order_of);
  return more;
}

void PinnedRead::take(const LocalCache& cache, const wire::HistoryFrame& frame) {
  if (!keys_ || frame.through <= version_) return;
  if (frame.group == kKeyGroup) return keys_->take(*cache.schema(), frame);
  const auto first = late_.lower_bound({frame.group, record_id(frame.first_page, 0)});
  const auto end = late_.lower_bound({frame.group, record_id(frame.end_page, 0)});
  const auto wants_any = [&](const LateItems::value_type& late) {
    return late.second.rewind.wants_history(frame.through);
  };
  if (std::none_of(first, end, wants_any)) return;
  const Layout& layout = cache.layout();
  for (const auto& [version, undo] : frame.entries) {
    const auto wanted = [&, at = version](RecordId id) {
      const auto late = late_.find({frame.group, id});
      return late != late_.end() && late->second.rewind.wants_history(at);
    };
    for (const Edit& edit : report_codec::decode_undo(*cache.schema(), frame.group, undo, wanted).edits) {
      if (layout.group_of(edit.field) != frame.group) throw FormatError("an old value is of another group");
      late_.at({frame.group, edit.id})
          .rewind.take_old_value(version, layout.place_of(edit.field), edit.value);
    }
  }
  for (auto late = first; late != end; ++late) late->second.rewind.cover(frame);
  captured_at_ = 0;
}

std::optional<Version> PinnedRead::awaited_in_vain(const wire::BeaconFrame& beacon) const {
  std::optional<Version> first;
  const auto consider = [&](ItemPlace place, std::optional<Version> awaited) {
    if (!awaited || place.group >= beacon.history.size()) return;
    const wire::HistoryPlan& plan = beacon.history[place.group];
    if (*awaited <= plan.after[plan.zone_of(page_of(place.id))])
      first = std::min(*awaited, first.value_or(kNever));
  };
  if (keys_) consider({kKeyGroup, 0}, keys_->awaited());
  for (const auto& [place, late] : late_) consider(place, late.rewind.awaited());
  return first;
}

void PinnedRead::detach(LocalCache* cache) {
  if (cache != nullptr) {
    if (keys_) keys_->detach(*cache);
    for (const auto& [place, late] : late_) {
      if (late.tracked != nullptr) cache->release_item(place);
    }
  }
  late_.clear();
  keys_.reset();
  items_.clear();
  set_scan_needs({});
}

Shortfall PinnedRead::shortfall() const {
  Shortfall shortfall{.records_wanted = keys_ ? keys_->places().size() : query().keys.size(),
                      .keys_unknown = !keys_ || (!keys_->done() && !keys_->awaited()),
                      .needs_history = keys_ && keys_->awaited()};
  std::set<RecordId> lacking;
  for (const auto& [place, late] : late_) {
    lacking.insert(place.id);
    if (!late.rewind.captured() && shortfall.sample.size() < kSampled) shortfall.sample.push_back(place);
    shortfall.needs_history = shortfall.needs_history || late.rewind.awaited();
  }
  shortfall.lacks_only_history =
      shortfall.needs_history && !shortfall.keys_unknown && shortfall.sample.empty();
  if (keys_)
    shortfall.records_held =
        shortfall.records_wanted - std::min(shortfall.records_wanted, lacking.size() + keys_->tracked());
  return shortfall;
}

void PinnedRead::write_records(const Layout& layout, CoreAnswer& answer) const {
  answer.more = keys_->more();
  answer.route = std::max(route_, keys_->route());
  answer.keys.reserve(keys_->places().size());
  answer.records.reserve(keys_->places().size());
  std::vector<const std::vector<Value>*> items(layout.group_count());
  auto item = items_.begin();
  for (const auto& [key, id] : keys_->places()) {
    answer.keys.push_back(key);
    std::optional<std::vector<Value>>& values = answer.records.emplace_back();
    if (!id) continue;
    // In a scan, one record usually follows another.
    if (item == items_.end() || item->id != *id)
      item = std::ranges::lower_bound(items_, *id, {}, &ItemCopy::id);
    for (; item != items_.end() && item->id == *id; ++item) items[item->group] = &item->values;
    values.emplace().reserve(choice()->fields.size());
    for (const FieldIndex field : choice()->fields)
      values->push_back(field == kKeyField ? Value(key)
                                           : (*items[layout.group_of(field)])[layout.place_of(field)]);
  }
}

std::size_t PinnedRead::memory_bytes() const {
  const std::size_t fields = choice() ? choice()->fields.size() : 0;
  return late_.size() * (sizeof(LateItems::value_type) + fields * sizeof(Value));
}

}  // namespace kestrel::core
