// Keeping the local cache current. replica_supply.cpp has the half that serves reads.
#include "terminal/core/local_cache.h"

#include "format/report_codec/change_codec.h"

namespace kestrel::core {
namespace {

using namespace std::chrono_literals;

// A cold terminal holds rows until their models come, and has the memory to keep reports for that long.
constexpr Duration kColdReportSpan = 6s;
constexpr std::size_t kMostListingsKept = 4096;
constexpr Version kVersionsBetweenSweeps = 1024;

}  // namespace

LocalCache::LocalCache(Schema schema, ForEach for_each)
    : schema_(std::make_shared<const Schema>(std::move(schema))),
      layout_(*schema_),
      for_each_(std::move(for_each)) {
  pages_.set_keep_order({});
}

void LocalCache::hear(const wire::BeaconFrame& beacon) {
  if (beacon.schema.version > schema_->version) {
    const Schema& later = beacon.schema;
    const auto extends = [](const auto& longer, const auto& shorter) {
      return longer.size() >= shorter.size() && std::equal(shorter.begin(), shorter.end(), longer.begin());
    };
    if (!extends(later.fields, schema_->fields) || !extends(later.groups, schema_->groups)) {
      throw FormatError("the schema changed other than by growing");
    }
    schema_ = std::make_shared<const Schema>(later);
    layout_ = Layout(later);
  }
  pages_.set_keep_order(beacon.keep_order);
  disks_ = beacon.disks;
}

void LocalCache::apply(Commit commit) {
  // A split or a merge can bring a key that was waiting for its page into one that is held.
  bool ranges_changed = false;
  report_codec::decode_changes_in_parts(*schema_, commit.changes, changes_, [&](const Changes& part) {
    pages_.apply(commit.version, part);
    tracked_.apply(part);
    for (const RangeChange& range_change : part.range_changes) recent_.add(commit.version, range_change);
    ranges_changed = ranges_changed || !part.range_changes.empty();
  });
  recent_.add(commit, pages_.finish(commit.version));
  if (changes_.listings.capacity() > kMostListingsKept) changes_ = {};
  head_ = std::move(commit);
  head_.changes = Bytes();
  if (ranges_changed) complete_all();
  if (head_.version % kVersionsBetweenSweeps == 0) {
    reader_.forget_models([&](GroupIndex group, wire::ModelId model) { return pages_.uses(group, model); });
  }
}

void LocalCache::skip_to(Version version) {
  pages_.suspect_all(head_.version);
  tracked_.shed(0);  // Nobody is waiting for those that no read holds.
  tracked_.forget_values();
  recent_.restart(version);
  head_ = {.version = version};
  resumed_ = version;
}

bool LocalCache::take(const wire::PageFrame& frame) {
  if (frame.group >= layout_.group_count() || frame.page >= kMaxPages) return true;
  recent_.expect(frame.version);
  const bool for_scan = scan_needs(frame);
  const bool kept = for_scan || pages_.wants(frame);
  const bool needed = reads_need(frame.group, frame.page, frame.range);
  if (!kept && !needed) return true;
  if (frame.version > head_.version || (!kept && !reader_.knows(frame.model))) return false;
  if (!recent_.reaches(frame.version)) return true;

  const RangeChange* range_change = recent_.range_change_after(frame.version, frame.page);
  if (range_change != nullptr && range_change->kind == RangeChange::Kind::kClosed) return true;
  const KeyRange* latest_range = range_change != nullptr ? &range_change->range : &frame.range;
  const KeyRange* range = frame.group == kKeyGroup ? latest_range : nullptr;
  if (!kept) {
    passing_.refill(frame.model, range, frame.coded);
    supply({frame.group, frame.page, &passing_, frame.version});
    return true;
  }
  if (!holds(frame)) ++pages_loaded_;
  const HeldPage& page = pages_.put(frame, range);
  if (needed && reader_.can_read(page)) supply({frame.group, frame.page, &page});
  if (for_scan) {
    scanned_pages_.insert(frame.page);
    pages_.protect(scanned_pages_);
  }
  return true;
}

void LocalCache::take(const wire::WindowFrame& frame) {
  if (frame.group >= layout_.group_count() || frame.version < resumed_) return;
  for (const PageNumber number : pages_.revalidate(frame)) {
    ++pages_revalidated_;
    const HeldPage* page = pages_.readable(frame.group, number);
    if (page == nullptr) continue;
    const bool ranged = frame.group == kKeyGroup && tracked_.any_unresolved();
    if (reads_need(frame.group, number, ranged ? page->range() : KeyRange{}))
      supply({frame.group, number, page});
  }
}

void LocalCache::take(const wire::ModelFrame& frame) {
  if (reader_.learn(*schema_, frame)) complete_all();
}

std::size_t LocalCache::unevictable_bytes() const {
  return reader_.memory_bytes() + pages_.logs().recent_bytes() + tracked_.memory_bytes();
}

void LocalCache::fit(std::size_t bytes, std::size_t cache_bytes) {
  // While the cache has room to spare, reports stay longer, for rows that wait for their models.
  const bool cold = pages_.memory_bytes() < bytes / 2;
  const FeedTime recent = head_.time - (cold ? kColdReportSpan : page_logs::kRecentReportSpan);
  if (const std::optional<Version> old = recent_.trim(recent, cache_bytes)) pages_.settle(*old);
  tracked_.shed(page_logs::read_allowance(cache_bytes) / 2);
  // Losing a page that the schedule counts on makes reads wait for a slow disk, so logs give way before that.
  const std::size_t headroom = page_logs::read_allowance(cache_bytes) / 3;
  if (memory_bytes() + headroom > bytes) {
    const std::size_t short_by = memory_bytes() + headroom - bytes;
    if (pages_.spare_bytes(disks_, short_by).value_or(short_by) < short_by) pages_.fold_some();
  }
  pages_.fit(bytes - std::min(bytes, unevictable_bytes()));
}

}  // namespace kestrel::core
