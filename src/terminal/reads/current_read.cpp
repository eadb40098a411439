#include "terminal/reads/current_read.h"

namespace kestrel::core {
namespace {

/// A watch's reserve may take this part of the cache before any removal has called for it.
constexpr std::size_t kSpareDivisor = 8;

/// So much of its reserve is a watch's own. Without room for that, it is refused rather than left to wait for
/// the air after each removal.
std::size_t least_reserve(const Query& query) {
  constexpr std::size_t kKeys = 8;
  return query.watch ? std::min(query.limit, kKeys) : 0;
}

}  // namespace

void CurrentRead::hold(LocalCache& cache, std::vector<Entry*> entries, std::vector<Entry*> reserve) {
  for (Entry* entry : std::exchange(entries_, std::move(entries))) cache.tracked().keys().release(*entry);
  for (Entry* entry : std::exchange(reserve_, std::move(reserve))) cache.tracked().keys().release(*entry);
  in_hand_at_ = 0;
  fetched_ = 0;
  unfetched_.clear();
  const auto lacks = [&](const Entry* entry) { return !entry->second.has(choice()->groups); };
  std::ranges::copy_if(entries_, std::back_inserter(unfetched_), lacks);
  std::ranges::copy_if(reserve_, std::back_inserter(unfetched_), lacks);
  // In key order, neighbours share pages.
  std::ranges::sort(unfetched_, {}, [](const Entry* entry) { return std::string_view(entry->first); });
}

void CurrentRead::subscribe(TrackedKeys& keys, std::optional<KeyRange> range) {
  if (subscription_) keys.unsubscribe(*std::exchange(subscription_, std::nullopt));
  if (range) subscription_ = keys.subscribe(std::move(*range), choice()->groups, query().limit);
}

std::size_t CurrentRead::reserve_size(LocalCache& cache) const {
  if (!query().watch || cache.policy().has_room_for_all()) return reserve_wanted_;
  const std::size_t affordable = cache.capacity() / kSpareDivisor / TrackedKeys::kRecordBytes;
  return std::max(
      {least_reserve(query()), reserve_wanted_, std::min({affordable, kSlotsPerPage, most_spare_})});
}

bool CurrentRead::give_up_spare(const LocalCache& cache) {
  const std::size_t size = std::min(reserve_.size(), most_spare_);
  if (size <= std::max(least_reserve(query()), reserve_wanted_)) return false;
  // Until its records came, it could not tell how large they are.
  const std::size_t key_bytes = std::max(cache.bytes_per_key(), TrackedKeys::kRecordBytes);
  most_spare_ = std::min(size / 2, cache.capacity() / kSpareDivisor / key_bytes);
  scanned_at_.reset();
  return true;
}

bool CurrentRead::halve_reserve() {
  const std::size_t size = std::min(reserve_.size(), most_reserve_);
  if (size <= least_reserve(query())) return false;
  most_reserve_ = std::max(size / 2, least_reserve(query()));
  scanned_at_.reset();
  return true;
}

bool CurrentRead::regain_reserve() {
  if (most_spare_ == SIZE_MAX && most_reserve_ == SIZE_MAX) return false;
  most_spare_ = most_reserve_ = SIZE_MAX;
  scanned_at_.reset();
  return true;
}

bool CurrentRead::shorten(LocalCache& cache) {
  if (!lower_limit((entries_.empty() ? query().limit : entries_.size()) / 2)) return false;
  std::vector<Entry*> kept = entries_;
  kept.resize(std::min(kept.size(), query().limit));
  for (const Entry* entry : kept) cache.tracked().keys().hold(entry->first, choice()->groups);
  hold(cache, std::move(kept));
  more_ = true;
  scanned_at_.reset();
  rescan(cache);
  return true;
}

void CurrentRead::trim_reserve(LocalCache& cache, std::size_t size) {
  if (reserve_.size() <= size) return;
  std::vector<Entry*> reserve(reserve_.begin(), reserve_.begin() + static_cast<std::ptrdiff_t>(size));
  for (const std::vector<Entry*>* kept : {&entries_, &reserve}) {
    for (const Entry* entry : *kept) cache.tracked().keys().hold(entry->first, choice()->groups);
  }
  hold(cache, entries_, std::move(reserve));
}

void CurrentRead::come_after(std::size_t keys) {
  if (keys == earlier_) return;
  if (std::exchange(was_in_hand_, false)) removed_ = 0;
  removed_ += earlier_ - std::min(earlier_, keys);
  earlier_ = keys;
  scanned_at_.reset();
}

void CurrentRead::rescan(LocalCache& cache) {
  TrackedKeys& keys = cache.tracked().keys();
  const Version version = cache.ring(kFirstSection).head();
  const bool same_keys = std::exchange(scanned_key_changes_, keys.key_changes()) == keys.key_changes();
  const bool may_reach_further =
      scan_needs().key || (reserve_from_ && cache.pages().page_for(*reserve_from_));
  if (scanned_at_ == version || (scanned_at_ && same_keys && !may_reach_further)) return;
  scanned_at_ = version;

  // The reserve stays at no less than twice what removals have taken since the read was last in hand.
  const auto own_part = [&](std::size_t count) { return count - std::min(count, earlier_); };
  const std::size_t limit = own_part(query().limit);
  const auto removed = std::ranges::count(entries_, TrackedKey::State::kAbsent,
                                          [](const Entry* entry) { return entry->second.state; });
  removed_ = (std::exchange(was_in_hand_, false) ? 0 : removed_) + static_cast<std::size_t>(removed);
  reserve_wanted_ = std::clamp(2 * removed_, reserve_wanted_, std::max(query().limit, kSlotsPerPage));

  const std::size_t held = own_part(query().limit + std::min(reserve_size(cache), most_reserve_));
  // The next run may need a reserve though this one does not.
  const bool counts_on = query().watch && !query().end.empty();
  const std::size_t counted = std::max(held, counts_on ? own_part(query().limit + kSlotsPerPage) : 0);
  KeyRange range = range_of(query());
  KeyScan scan = cache.scan(range, counted + 1, version);
  more_ = scan.keys.size() > limit;
  const bool falls_short = query().watch && scan.keys.size() <= counted;
  past_.reset();
  if (falls_short && !scan.resume) past_ = scan.keys.size() - std::min(scan.keys.size(), limit);
  reserve_from_ = falls_short ? scan.resume : std::nullopt;
  set_scan_needs({std::move(scan.pages), more_ || earlier_ > query().limit ? std::nullopt : scan.resume});
  // A cache that is short of room is the likeliest to lack the pages of keys.
  if (scan_needs().key) return trim_reserve(cache, held - limit);
  if (scan.keys.size() > held) {
    range.upper = scan.keys[held].first;
    scan.keys.resize(held);
  }
  std::vector<Entry*> entries;
  std::vector<Entry*> reserve;
  for (const auto& [key, id] : scan.keys) {
    Entry& entry = keys.hold(key, choice()->groups);
    if (!entry.second.resolved()) keys.resolve(entry, id);
    (entries.size() < limit ? entries : reserve).push_back(&entry);
  }
  hold(cache, std::move(entries), std::move(reserve));
  subscribe(keys, std::move(range));
}

bool CurrentRead::work(LocalCache& cache) {
  if (!refusal().empty()) return false;
  if (!has_fields() || choice()->schema != cache.schema()) {
    if (!choose_fields(cache)) return false;
    scanned_at_.reset();
    std::vector<Entry*> entries;
    entries.reserve(query().keys.size());
    for (const std::string& key : query().keys)
      entries.push_back(&cache.tracked().keys().hold(key, choice()->groups));
    hold(cache, std::move(entries));
  }
  if (query().prefix) rescan(cache);
  if (unfetched_.empty()) return false;
  const std::size_t count = std::min(records_at_once(), unfetched_.size() - fetched_);
  cache.tracked().fetch(std::span(unfetched_).subspan(std::exchange(fetched_, fetched_ + count), count));
  if (fetched_ < unfetched_.size()) return true;
  unfetched_ = {};
  cache.tracked().catch_up();
  return false;
}

void CurrentRead::detach(LocalCache* cache) {
  if (cache != nullptr) {
    hold(*cache, {});
    subscribe(cache->tracked().keys(), std::nullopt);
  }
  entries_.clear();
  reserve_.clear();
  subscription_.reset();
  unfetched_.clear();
  forget_fields();
  set_scan_needs({});
}

bool CurrentRead::in_hand(LocalCache& cache) {
  if (!has_fields() || !refusal().empty() || scan_needs().key) return false;
  if (in_hand_at_ == cache.tracked().generation()) return true;
  // This is asked at every version, and the record that was lacking last time usually still is.
  for (std::size_t left = entries_.size(); left > 0; --left, ++lacking_) {
    if (lacking_ >= entries_.size()) lacking_ = 0;
    if (!entries_[lacking_]->second.has(choice()->groups)) return false;
  }
  in_hand_at_ = cache.tracked().generation();
  was_in_hand_ = true;
  return true;
}

Shortfall CurrentRead::shortfall() const {
  Shortfall shortfall{.records_wanted = entries_.size(), .keys_unknown = scan_needs().key.has_value()};
  for (const Entry* entry : entries_) {
    const TrackedKey& key = entry->second;
    if (key.has(choice()->groups)) {
      ++shortfall.records_held;
    } else if (!key.resolved()) {
      shortfall.keys_unknown = true;
    } else if (shortfall.sample.size() < Shortfall::kSampled) {
      for (GroupSet left = choice()->groups & key.item->lacking(); left != 0;)
        shortfall.sample.push_back({take_lowest(left), key.id});
    }
  }
  return shortfall;
}

void CurrentRead::write_records(const Layout& layout, AnswerRoom& room, CoreAnswer& answer) const {
  answer.more = more_;
  const std::vector<FieldIndex>& fields = choice()->fields;
  RecordTable& table = answer.table = {room.rows_of(entries_.size(), fields.size()), fields.size()};
  Row values;
  for (std::size_t row = 0; row < entries_.size(); ++row) {
    if (room.is_full()) {
      answer.more = true;
      return table.keep_first(row, fields.size());
    }
    const auto& [key, tracked] = *entries_[row];
    table.set_key(row, key);
    if (tracked.state == TrackedKey::State::kListed) {
      table.set_status(row, KeyStatus::kPresent);
      tracked.item->values.unpack(values, layout.field_count());
      values[kKeyField] = key;
      for (std::size_t column = 0; column < fields.size(); ++column)
        set_value(table, row, column, values[fields[column]]);
    }
    room.take(table, row);
  }
}

std::vector<std::optional<RecordId>> CurrentRead::ids() const {
  std::vector<std::optional<RecordId>> ids(entries_.size());
  for (std::size_t row = 0; row < ids.size(); ++row) {
    if (entries_[row]->second.state == TrackedKey::State::kListed) ids[row] = entries_[row]->second.id;
  }
  return ids;
}

std::size_t CurrentRead::record_bytes() const {
  std::size_t bytes = reserve_.size() * TrackedKeys::kRecordBytes;
  for (const Entry* entry : entries_) bytes += TrackedKeys::bytes_of(*entry);
  return bytes;
}

void CurrentRead::add_needs(TrackedKeys::Needs& needs) const {
  if (!has_fields()) return;
  TrackedKeys::add_needs(needs, entries_, choice()->groups);
  TrackedKeys::add_needs(needs, reserve_, choice()->groups);
}

std::size_t CurrentRead::memory_bytes() const {
  return entries_.size() * (sizeof(Entry*) + sizeof(std::string));
}

}  // namespace kestrel::core
