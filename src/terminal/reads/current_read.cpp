#include "terminal/reads/current_read.h"

namespace kestrel::core {

void CurrentRead::hold(LocalCache& cache, std::vector<Entry*> entries) {
  for (Entry* entry : std::exchange(entries_, std::move(entries))) cache.tracked().keys().release(*entry);
  in_hand_at_ = 0;
  fetched_ = 0;
  unfetched_.clear();
  std::ranges::copy_if(entries_, std::back_inserter(unfetched_),
                       [&](const Entry* entry) { return !entry->second.has(choice()->groups); });
  // In key order, neighbours share pages.
  std::ranges::sort(unfetched_, {}, [](const Entry* entry) { return std::string_view(entry->first); });
}

void CurrentRead::rescan(LocalCache& cache) {
  const Version version = cache.ring(kFirstSection).head();
  if (std::exchange(scanned_at_, version) == version) return;
  KeyScan scan = cache.lookup().scan(range_of(query()), query().limit + 1, version);
  more_ = scan.keys.size() > query().limit;
  set_scan_needs({std::move(scan.pages), more_ ? std::nullopt : scan.resume});
  if (scan_needs().key) return;
  scan.keys.resize(std::min(scan.keys.size(), query().limit));
  std::vector<Entry*> entries;
  for (const auto& [key, id] : scan.keys) {
    Entry& entry = *entries.emplace_back(&cache.tracked().keys().hold(key, choice()->groups));
    if (!entry.second.resolved()) cache.tracked().keys().resolve(entry, id);
  }
  hold(cache, std::move(entries));
}

bool CurrentRead::work(LocalCache& cache) {
  if (!refusal().empty()) return false;
  if (!choice() || choice()->schema != cache.schema()) {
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
    for (Entry* entry : entries_) cache->tracked().keys().release(*entry);
  }
  entries_.clear();
  unfetched_.clear();
  forget_fields();
  set_scan_needs({});
}

bool CurrentRead::in_hand(LocalCache& cache) {
  if (!choice() || !refusal().empty() || scan_needs().key) return false;
  if (in_hand_at_ == cache.tracked().generation()) return true;
  // This is asked at every version, and the record that was lacking last time usually still is.
  for (std::size_t left = entries_.size(); left > 0; --left, ++lacking_) {
    if (lacking_ >= entries_.size()) lacking_ = 0;
    if (!entries_[lacking_]->second.has(choice()->groups)) return false;
  }
  in_hand_at_ = cache.tracked().generation();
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
    } else if (shortfall.sample.size() < kSampled) {
      for (GroupSet left = choice()->groups & ~key.item->valid & ~only(kKeyGroup); left != 0;)
        shortfall.sample.push_back({take_lowest(left), key.id});
    }
  }
  return shortfall;
}

void CurrentRead::write_records(const Layout& layout, CoreAnswer& answer) const {
  answer.more = more_;
  answer.keys.reserve(entries_.size());
  answer.records.reserve(entries_.size());
  Row row;
  for (const Entry* entry : entries_) {
    const auto& [key, tracked] = *entry;
    answer.keys.push_back(key);
    std::optional<std::vector<Value>>& values = answer.records.emplace_back();
    if (tracked.state != TrackedKey::State::kListed) continue;
    tracked.item->values.unpack(row, layout.field_count());
    row[kKeyField] = key;
    values.emplace().reserve(choice()->fields.size());
    for (const FieldIndex field : choice()->fields) values->push_back(row[field]);
  }
}

std::size_t CurrentRead::memory_bytes() const {
  return entries_.size() * (sizeof(Entry*) + sizeof(std::string));
}

}  // namespace kestrel::core
