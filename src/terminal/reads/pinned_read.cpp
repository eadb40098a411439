#include "terminal/reads/pinned_read.h"

namespace kestrel::core {
namespace {

std::pair<RecordId, GroupIndex> order_of(const ItemCopy& copy) { return {copy.id, copy.group}; }

/// Items are decoded this many at a time, so that their size is seen before it is far too much.
constexpr std::size_t kItemsAtOnce = 2048;
/// A piece of a scan starts again with fewer keys if their text passes this.
constexpr std::size_t kMostPieceText = 6'000'000;
/// Each rewind visits every late item. While pages are lacking, there is one for this span of versions, or
/// for reports that take this part of the cache.
constexpr Duration kLongestRest = std::chrono::milliseconds(500);
constexpr std::size_t kRestDivisor = 64;

}  // namespace

void PinnedRead::count(const ItemCopy& copy) {
  std::size_t text_bytes = 0;
  for (const Value& value : copy.values) {
    if (const auto* text = std::get_if<std::string>(&value)) text_bytes += text->size();
  }
  text_bytes_ += text_bytes;
  copied_bytes_ += text_bytes + std::span(copy.values).size_bytes();
}

std::optional<std::vector<ItemCopy>> PinnedRead::copy_items(const PageLookup& lookup,
                                                            std::span<const ItemPlace> places,
                                                            Version latest) {
  std::vector<ItemCopy> copies;
  for (std::size_t at = 0; at < places.size(); at += kItemsAtOnce) {
    for (ItemCopy& copy :
         lookup.copy_items(places.subspan(at, std::min(kItemsAtOnce, places.size() - at)), latest)) {
      count(copy);
      copies.push_back(std::move(copy));
    }
    if (query().piece ? text_bytes_ > kMostPieceText : copied_bytes_ > most_bytes_) return std::nullopt;
  }
  return copies;
}

bool PinnedRead::fetch(LocalCache& cache, Section section) {
  std::vector<RecordId> ids = std::exchange(unfetched_[section], {});
  if (!std::ranges::is_sorted(ids)) std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  std::vector<ItemPlace> places;
  for (GroupSet groups = choice()->groups & groups_of(section) & ~only(kKeyGroup); groups != 0;) {
    const GroupIndex group = take_lowest(groups);
    for (const RecordId id : ids) {
      if (std::optional<ItemCopy> copy = cache.tracked().items().copy_at({group, id}, version_)) {
        count(items_.emplace_back(std::move(*copy)));
      } else {
        places.push_back({group, id});
      }
    }
  }
  std::optional<std::vector<ItemCopy>> copied =
      copy_items(cache.lookup(), places, cache.ring(section).head());
  if (!copied) return false;

  std::vector<ItemCopy> copies;
  std::vector<ItemPlace> uncached;
  auto next = copied->begin();
  for (const ItemPlace place : places) {
    ItemCopy* copy = next != copied->end() && ItemPlace{next->group, next->id} == place ? &*next++ : nullptr;
    if (copy != nullptr && copy->version <= version_) {
      copies.push_back(std::move(*copy));
      continue;
    }
    if (late_.contains(place)) continue;
    Late& late =
        late_.emplace(place, Late{{version_, cache.layout().fields(place.group).size()}}).first->second;
    rewound_at_ = {};
    if (copy == nullptr) {
      late.tracked = &cache.hold_item(place);
      uncached.push_back(place);
      continue;
    }
    // It goes back from its page's own version. The old values of the latest edits may not have aired yet.
    late.rewind.capture(std::move(copy->values), copy->version);
    late.is_counted = true;
  }
  roll_forward(cache.layout(), cache.ring(section), copies, version_);
  items_.insert(items_.end(), std::make_move_iterator(copies.begin()), std::make_move_iterator(copies.end()));
  sorted_ = false;
  if (uncached.empty()) return true;
  cache.tracked().fetch(std::move(uncached));
  cache.tracked().catch_up();
  return true;
}

void PinnedRead::follow(const LocalCache& cache, Section section) {
  const ReportRing& ring = cache.ring(section);
  const auto follows = [&](const LateItems::value_type& late) {
    const ItemRewind& rewind = late.second.rewind;
    return section_of(late.first.group) == section && rewind.known() >= ring.tail();
  };
  const Layout& layout = cache.layout();
  EditQuery query{.after = std::vector(layout.group_count(), kNever), .through = ring.head()};
  IdFilter filter(late_.size());
  GroupSet groups = 0;
  for (const auto& item : late_) {
    const auto& [place, late] = item;
    if (!follows(item) || !late.rewind.wants_more()) continue;
    filter.add(place.id);
    groups |= only(place.group);
    query.after[place.group] = std::min(query.after[place.group], late.rewind.known());
  }
  query.ids = &filter;
  query.wants = [](RecordId, Version, GroupSet) { return true; };
  ring.each_edit(query, [&](Version version, const Edit& edit) {
    for (GroupSet touched = layout.touched_by({&edit, 1}) & groups; touched != 0;) {
      const auto late = late_.find({take_lowest(touched), edit.id});
      if (late != late_.end() && follows(*late))
        late->second.rewind.follow(version, edit,
                                   edit.field == kEveryField ? 0 : layout.place_of(edit.field));
    }
  });
  for (auto& late : late_) {
    if (follows(late)) late.second.rewind.followed_to(ring.head());
  }
}

void PinnedRead::take_old_values(const LocalCache& cache, GroupIndex group) {
  const std::ranges::subrange items(late_.lower_bound({group, 0}), late_.upper_bound({group, UINT32_MAX}));
  const Version tail = cache.ring(section_of(group)).tail();
  const auto awaits = [&](const auto& late) { return late.second.rewind.awaited(tail).has_value(); };
  if (std::ranges::none_of(items, awaits)) return;
  const ItemRewind::Sources sources{cache.old_values().coverage(group),
                                    cache.old_values().coverage(group, true), tail};
  std::set<std::pair<Version, Version>> runs;
  IdFilter filter(late_.size());
  for (const auto& [place, late] : items) {
    late.rewind.each_wanted(sources, [&, id = place.id](Version after, Version through) {
      runs.emplace(after, through);
      filter.add(id);
    });
  }
  if (runs.empty()) return;
  Coverage wanted;
  for (const auto& [after, through] : runs) wanted.add(after, through);
  const Layout& layout = cache.layout();
  const report_codec::RecordFilter is_late{&filter, [&](RecordId id) { return late_.contains({group, id}); }};
  cache.old_values().each(group, runs.begin()->first, kNever, [&](Version version, ByteView undo) {
    if (wanted.reach(version - 1) < version) return;
    for (const Edit& edit : report_codec::decode_undo(*cache.schema(), group, undo, is_late).edits) {
      if (layout.group_of(edit.field) != group) throw FormatError("an old value is of another group");
      late_.at({group, edit.id})
          .rewind.take_old_value(sources, version, layout.place_of(edit.field), edit.value);
    }
  });
  for (auto& [place, late] : items) late.rewind.took_old_values(sources);
}

void PinnedRead::capture(LocalCache& cache) {
  awaited_.reset();
  undoing_bytes_ = 0;
  for (auto at = late_.begin(); at != late_.end();) {
    auto& [place, late] = *at;
    if (late.tracked != nullptr && (late.tracked->valid & only(place.group)) != 0) {
      late.rewind.capture(late.tracked->values.unpack(cache.layout(), place.group),
                          cache.ring(section_of(place.group)).head());
      late.tracked = nullptr;
      cache.release_item(place);
    }
    if (!late.rewind.done()) {
      if (const std::optional<Version> version =
              late.rewind.awaited(cache.ring(section_of(place.group)).tail()))
        awaited_ = std::min(*version, awaited_.value_or(kNever));
      undoing_bytes_ += late.rewind.memory_bytes();
      ++at;
      continue;
    }
    // The old values of a record that was removed are all of it.
    if (late.tracked != nullptr) cache.release_item(place);
    route_ = std::max(route_, late.rewind.used_history() ? Route::kHistory : Route::kRing);
    items_.push_back({place.id, place.group, version_, std::move(late.rewind).values()});
    if (!late.is_counted) count(items_.back());
    sorted_ = false;
    at = late_.erase(at);
  }
}

bool PinnedRead::may_rest(const LocalCache& cache) const {
  const auto is_safe = [&](Section section) {
    const ReportRing& ring = cache.ring(section);
    const Version rewound = rewound_at_[section];
    return ring.tail() <= version_ && version_ <= rewound &&
           ring.head() - rewound < cache.disks().versions_in(kLongestRest) &&
           ring.bytes_between(rewound, ring.head()) < cache.policy().share() / kRestDivisor;
  };
  const auto lacks_page = [](const LateItems::value_type& item) {
    const auto& [place, late] = item;
    return late.tracked != nullptr && (late.tracked->valid & only(place.group)) == 0 &&
           late.rewind.wants_more();
  };
  // Pages are evicted before the latest reports or old values are.
  return cache.pages().page_bytes() > cache.policy().share() / 2 && std::ranges::all_of(kSections, is_safe) &&
         std::ranges::any_of(late_, lacks_page);
}

void PinnedRead::rewind(LocalCache& cache) {
  if (may_rest(cache)) return;
  const std::array<std::uint64_t, 4> news{cache.ring(kFirstSection).head(), cache.ring(kOtherSection).head(),
                                          cache.tracked().generation(), cache.old_values().generation()};
  if (std::exchange(rewound_at_, news) == news) return;
  // Old values may lead up to the ring, and the ring may show which others are needed.
  const auto take_all_old_values = [&] {
    for (GroupSet groups = choice()->groups; groups != 0;) take_old_values(cache, take_lowest(groups));
  };
  take_all_old_values();
  for (const Section section : kSections) follow(cache, section);
  take_all_old_values();
  capture(cache);
}

bool PinnedRead::work(LocalCache& cache) {
  if (!refusal().empty() || (complete() && sorted_)) return false;
  if (!has_fields() && !choose_fields(cache)) return false;
  if (!keys_) keys_.emplace(query(), choice()->groups, version_, query().limit);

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
    if (unfetched_[section].empty() || cache.ring(section).head() < version_ || fetch(cache, section))
      continue;
    return shorten(cache);
  }
  if (!late_.empty()) rewind(cache);
  if (complete() && !std::exchange(sorted_, true) && !std::ranges::is_sorted(items_, {}, order_of))
    std::ranges::sort(items_, {}, order_of);
  return more;
}

bool PinnedRead::shorten(LocalCache& cache) {
  if (!keys_ || !lower_limit((keys_->done() ? keys_->places().size() : query().limit) / 4)) return false;
  detach(&cache);
  return true;
}

std::optional<Version> PinnedRead::awaited() const {
  const std::optional<Version> for_keys = keys_ ? keys_->awaited() : std::nullopt;
  return for_keys && awaited_ ? std::min(for_keys, awaited_) : std::max(for_keys, awaited_);
}

std::optional<BySection<Version>> PinnedRead::followed() const {
  if (!keys_ || !keys_->done() || !all_fetched() || late_.empty()) return std::nullopt;
  return BySection<Version>{std::max(version_, rewound_at_[kFirstSection]),
                            std::max(version_, rewound_at_[kOtherSection])};
}

void PinnedRead::detach(LocalCache* cache) {
  if (cache != nullptr) {
    if (keys_) keys_->detach(*cache);
    for (const auto& [place, late] : late_) {
      if (late.tracked != nullptr) cache->release_item(place);
    }
  }
  late_.clear();
  awaited_.reset();
  keys_.reset();
  items_.clear();
  copied_bytes_ = text_bytes_ = undoing_bytes_ = 0;
  unfetched_ = {};
  set_scan_needs({});
}

Shortfall PinnedRead::shortfall() const {
  Shortfall shortfall{.records_wanted = keys_ ? keys_->places().size() : query().keys.size(),
                      .keys_unknown = !keys_ || (!keys_->done() && !keys_->awaited()),
                      .needs_history = awaited().has_value()};
  std::set<RecordId> lacking;
  for (const auto& [place, late] : late_) {
    lacking.insert(place.id);
    if (late.tracked != nullptr && late.rewind.wants_more() && shortfall.sample.size() < Shortfall::kSampled)
      shortfall.sample.push_back(place);
  }
  shortfall.lacks_only_history =
      shortfall.needs_history && !shortfall.keys_unknown && shortfall.sample.empty();
  if (keys_)
    shortfall.records_held =
        shortfall.records_wanted - std::min(shortfall.records_wanted, lacking.size() + keys_->tracked());
  return shortfall;
}

void PinnedRead::write_records(const Layout& layout, AnswerRoom& room, CoreAnswer& answer) const {
  answer.more = keys_->more();
  answer.route = std::max(route_, keys_->route());
  const std::vector<FieldIndex>& fields = choice()->fields;
  RecordTable& table = answer.table = {room.rows_of(keys_->places().size(), fields.size()), fields.size()};
  std::vector<const std::vector<Value>*> items(layout.group_count());
  auto item = items_.begin();
  for (std::size_t row = 0; row < keys_->places().size(); ++row) {
    if (room.is_full()) {
      answer.more = true;
      return table.keep_first(row, fields.size());
    }
    const auto& [key, id] = keys_->places()[row];
    table.set_key(row, key);
    if (!id) {
      room.take(table, row);
      continue;
    }
    // In a scan, one record usually follows another.
    if (item == items_.end() || item->id != *id)
      item = std::ranges::lower_bound(items_, *id, {}, &ItemCopy::id);
    for (; item != items_.end() && item->id == *id; ++item) items[item->group] = &item->values;
    table.set_status(row, KeyStatus::kPresent);
    for (std::size_t column = 0; const FieldIndex field : fields) {
      if (field == kKeyField) {
        table.set_text(row, column++, key);
      } else {
        set_value(table, row, column++, (*items[layout.group_of(field)])[layout.place_of(field)]);
      }
    }
    room.take(table, row);
  }
}

std::size_t PinnedRead::memory_bytes() const {
  const std::size_t fields = choice() ? choice()->fields.size() : 0;
  return late_.size() * (sizeof(LateItems::value_type) + fields * sizeof(Value)) + undoing_bytes_;
}

}  // namespace kestrel::core
