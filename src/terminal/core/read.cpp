#include "terminal/core/read.h"

#include <numeric>

#include "base/record/text.h"

namespace kestrel::core {

void Read::refuse(LocalCache& cache, std::string reason) {
  detach(cache);
  refusal_ = std::move(reason);
}

void Read::choose_fields(const LocalCache& cache) {
  schema_ = cache.schema();
  fields_.clear();
  if (!query_.fields) {
    fields_.resize(schema_->fields.size());
    std::iota(fields_.begin(), fields_.end(), 0);
  }
  for (const std::string& name : query_.fields.value_or(std::vector<std::string>())) {
    if (const std::optional<FieldIndex> field = schema_->find(name)) {
      fields_.push_back(*field);
    } else {
      refusal_ = "the feed has no field " + in_quotes(name);
    }
  }
  groups_ = only(kKeyGroup);
  for (const FieldIndex field : fields_) groups_ |= only(cache.layout().group_of(field));
}

void Read::hold(LocalCache& cache, const std::vector<std::string>& keys) {
  std::vector<LocalCache::Entry*> held;
  held.reserve(keys.size());
  for (const std::string& key : keys) held.push_back(&cache.tracked().acquire(key, groups_));
  for (LocalCache::Entry* entry : std::exchange(entries_, std::move(held))) cache.tracked().release(*entry);
  in_hand_at_ = 0;
  undecoded_.clear();
  std::ranges::copy_if(entries_, std::back_inserter(undecoded_),
                       [&](const LocalCache::Entry* entry) { return !entry->second.has(groups_); });
  // In key order, neighbours share pages and each search starts where the last one left the processor's
  // cache.
  std::ranges::sort(undecoded_, std::greater(),
                    [](const LocalCache::Entry* entry) { return std::string_view(entry->first); });
}

void Read::decode_slice(LocalCache& cache) {
  if (undecoded_.empty()) return;
  // A few milliseconds, so that a large read does not keep the receiver or a watch waiting.
  const bool quick = (groups_ & ~(only(kKeyGroup) | only(kFirstGroup))) == 0;
  const std::size_t slice = quick ? 512 : 128;
  const std::size_t rest = undecoded_.size() - std::min(undecoded_.size(), slice);
  cache.complete(std::span(undecoded_).subspan(rest));
  undecoded_.resize(rest);
  if (rest == 0) undecoded_.shrink_to_fit();
}

void Read::rescan(LocalCache& cache) {
  if (scanned_at_ == cache.head().version) return;
  scanned_at_ = cache.head().version;
  scanned_pages_.clear();
  std::string needed;
  std::optional<std::vector<std::string>> keys =
      cache.scan(*query_.prefix, query_.after, query_.limit + 1, needed, scanned_pages_);
  scan_needs_ = keys ? std::nullopt : std::optional(needed);
  if (!keys) return;
  more_ = keys->size() > query_.limit;
  if (more_) keys->pop_back();
  hold(cache, *keys);
}

void Read::attach(LocalCache& cache) {
  // A pinned read keeps the fields that there were at its mark.
  if (!refusal_.empty() || pinned_) return;
  if (schema_ != cache.schema()) {
    choose_fields(cache);
    if (!refusal_.empty()) return;
    scanned_at_.reset();
    if (!query_.prefix) hold(cache, query_.keys);
  }
  if (query_.prefix) rescan(cache);
}

void Read::detach(LocalCache& cache) {
  for (LocalCache::Entry* entry : entries_) cache.tracked().release(*entry);
  forget_cache();
}

void Read::forget_cache() {
  pinned_.reset();
  entries_.clear();
  undecoded_.clear();
  schema_.reset();
  scanned_pages_.clear();
  scan_needs_.reset();
}

bool Read::in_hand(LocalCache& cache) {
  if (!schema_ || scan_needs_) return false;
  if (in_hand_at_ == cache.tracked().generation()) return true;
  // This is asked at every version, and the record that was lacking last time usually still is.
  for (std::size_t left = entries_.size(); left > 0; --left, ++lacking_) {
    if (lacking_ >= entries_.size()) lacking_ = 0;
    if (!entries_[lacking_]->second.has(groups_)) return false;
  }
  in_hand_at_ = cache.tracked().generation();
  return true;
}

bool Read::newly_in_hand(LocalCache& cache) { return std::exchange(awaited_, !in_hand(cache)) && !awaited_; }

void Read::capture(LocalCache& cache) {
  if (pinned_ && std::exchange(captured_at_, cache.tracked().generation()) != cache.tracked().generation()) {
    pinned_->capture(groups_, cache.head().version);
  }
}

Pending Read::progress(const LocalCache& cache, const wire::BeaconFrame& beacon) const {
  const auto held = static_cast<std::size_t>(std::ranges::count_if(
      entries_, [&](const LocalCache::Entry* entry) { return entry->second.has(groups_); }));
  Pending pending{
      .reason = pinned_ ? "collecting old versions from the air" : "collecting records from the air",
      .records_held = pinned_ ? pinned_->rows_settled() : held,
      .records_wanted = entries_.size()};
  // What is still missing may be anywhere on its disk, and a few records stand for all.
  constexpr std::size_t kSample = 32;
  std::size_t sampled = 0;
  for (auto entry = entries_.begin(); entry != entries_.end() && sampled < kSample; ++entry) {
    const Tracked& record = (*entry)->second;
    if (record.has(groups_)) continue;
    ++sampled;
    const bool located = record.state == Tracked::State::kListed;
    for (const wire::DiskPlan& disk : beacon.disks) {
      const bool on_disk =
          !located || (page_of(record.id) >= disk.first_page && page_of(record.id) < disk.end_page);
      if (disk.kind == wire::DiskPlan::Kind::kHotRecords || disk.group >= cache.layout().group_count())
        continue;
      if (on_disk && (groups_ & ~record.valid & only(disk.group)) != 0) {
        pending.expected_wait = std::max(pending.expected_wait, disk.period);
      }
    }
  }
  if (sampled == 0) {
    pending.expected_wait = beacon.cycle / 2;
  } else {
    // Of n records spread over a turn, the last comes after about the share of them that is still missing.
    const auto wanted = static_cast<double>(entries_.size());
    pending.expected_wait =
        from_seconds(seconds(pending.expected_wait) * (wanted - static_cast<double>(held)) / (wanted + 1));
  }
  return pending;
}

void Read::write_records(const LocalCache& cache, CoreAnswer& answer) const {
  answer.schema = schema_;
  answer.fields = fields_;
  answer.more = more_;
  answer.keys.reserve(entries_.size());
  answer.records.reserve(entries_.size());
  Row row;
  for (const LocalCache::Entry* entry : entries_) {
    const auto& [key, record] = *entry;
    answer.keys.push_back(key);
    const PackedRow* listed = record.state == Tracked::State::kListed ? &record.values : nullptr;
    const PackedRow* packed = pinned_ ? pinned_->values(key) : listed;
    std::optional<std::vector<Value>>& values = answer.records.emplace_back();
    if (packed == nullptr) continue;
    packed->unpack(row, cache.layout().field_count());
    row[kKeyField] = key;
    values.emplace().reserve(fields_.size());
    for (const FieldIndex field : fields_) values->push_back(row[field]);
  }
}

std::size_t Read::memory_bytes() const {
  return entries_.size() * (sizeof(LocalCache::Entry*) + sizeof(std::string)) +
         (pinned_ ? pinned_->memory_bytes() : 0);
}

}  // namespace kestrel::core
