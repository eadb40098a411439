#include "terminal/reads/open_reads.h"

#include <fmt/format.h>

#include <ranges>

#include "terminal/reads/current_read.h"

namespace kestrel::core {
namespace {

/// A beacon overtakes the old values that were queued before it, and a new broadcaster may have others.
constexpr Duration kOutlivedGrace = std::chrono::seconds(3);
/// Keeping a record current costs a pass over every report. If its page is cached, that pays only for a
/// caller who asks again this soon.
constexpr Duration kSweepInterval = std::chrono::seconds(2);
/// The cache's count of what watches take is a mean over all records. Weighing each watch costs a pass over
/// its keys, so watches that turn out to fit are left alone for this long.
constexpr Duration kWeighingInterval = std::chrono::milliseconds(500);

}  // namespace

ReadId OpenReads::add(Query query) {
  const std::size_t most = most_bytes_ / TrackedKeys::kRecordBytes;
  // A piece that has to wait for the air must leave room for other reads.
  if (query.piece) query.limit = std::min(query.limit, most / 8);
  const std::size_t count = query.prefix ? query.limit : query.keys.size();
  if (count > most) {
    throw InputError(
        fmt::format("a read of {} records cannot fit this cache, which has room for {}", count, most));
  }
  reads_.emplace(++last_id_, Open{std::make_unique<CurrentRead>(std::move(query))});
  return last_id_;
}

void OpenReads::recount(Open& open) {
  const Read& read = *open.read;
  unwatched_keys_ -= open.unwatched_keys;
  watch_bytes_ -= open.watch_bytes;
  open.unwatched_keys = read.query().watch ? 0 : read.tracked() + (open.before ? open.before->tracked() : 0);
  open.watch_bytes = read.query().watch ? read.memory_bytes() : 0;
  unwatched_keys_ += open.unwatched_keys;
  watch_bytes_ += open.watch_bytes;
}

void OpenReads::let_go(Open& open, LocalCache* cache) {
  open.read->detach(cache);
  if (open.before) std::exchange(open.before, nullptr)->detach(cache);
  recount(open);
  if (cache != nullptr && open.read->query().prefix) protect_scans(*cache);
}

void OpenReads::close(ReadId id, LocalCache* cache) {
  if (auto open = reads_.extract(id)) let_go(open.mapped(), cache);
}

Read& OpenReads::find(ReadId id) {
  const auto found = reads_.find(id);
  if (found == reads_.end()) throw InputError("the read is not open");
  return *found->second.read;
}

bool OpenReads::work(Open& open, LocalCache& cache) {
  const std::optional<PinId> pin_id = open.read->query().pin;
  const Pin* pin = pin_id ? pins_.find(*pin_id) : nullptr;
  if (pin_id && (pin == nullptr || pin->aborted)) return false;
  const ScanNeeds needs = open.read->scan_needs();
  const bool more = open.read->work(cache);
  if (open.before && !more && open.pinned->all_fetched()) std::exchange(open.before, nullptr)->detach(&cache);
  recount(open);
  if (open.read->scan_needs() != needs) protect_scans(cache);
  return more;
}

bool OpenReads::work(ReadId id, LocalCache* cache) {
  const Query& query = find(id).query();
  if (cache == nullptr) return false;
  Open& open = reads_.at(id);
  const Pin* pin = query.pin ? pins_.find(*query.pin) : nullptr;
  if (pin != nullptr && pin->version && open.pinned == nullptr && open.read->refusal().empty()) {
    // Until its pin had a version it collected as any read does.
    auto pinned = std::make_unique<PinnedRead>(query, pin->version->version);
    open.pinned = pinned.get();
    open.before = std::exchange(open.read, std::move(pinned));
  }
  return work(open, *cache);
}

void OpenReads::reached(Version version, LocalCache& cache) {
  if (!pins_.any_at(version)) return;
  for (const auto& [id, open] : reads_) {
    while (open.read->query().pin && work(id, &cache)) continue;
  }
}

void OpenReads::protect_scans(LocalCache& cache) {
  std::set<PageNumber> pages;
  std::vector<std::string> needed;
  for (const auto& [id, open] : reads_) {
    const ScanNeeds& needs = open.read->scan_needs();
    pages.insert(needs.pages.begin(), needs.pages.end());
    if (needs.key) needed.push_back(*needs.key);
  }
  cache.protect(std::move(pages), std::move(needed));
}

bool OpenReads::refuse_some(LocalCache& cache, bool watch, std::size_t excess, std::size_t allowed) {
  if (excess == 0) return false;
  std::vector<std::pair<Open*, std::size_t>> sizes;
  std::size_t total = 0;
  for (auto& [id, open] : reads_) {
    const std::size_t size = open.read->record_bytes() + open.read->memory_bytes();
    if (open.read->query().watch != watch || size == 0) continue;
    sizes.emplace_back(&open, size);
    total += size;
  }
  if (total <= allowed) return false;
  // The newest go first, but ending one that is small beside the others would free next to nothing.
  const std::size_t half_the_mean = total / sizes.size() / 2;
  std::size_t freed = 0;
  for (const auto& [open, size] : std::views::reverse(sizes)) {
    if (size < half_the_mean) continue;
    let_go(*open, &cache);
    open->read->refuse(cache,
                       "the open reads and watches want more records than this terminal's cache can hold");
    freed += size;
    if (freed >= std::min(excess, total - allowed)) break;
  }
  return true;
}

void OpenReads::refuse_excess(LocalCache& cache, Instant now) {
  const auto over = [](std::size_t bytes, std::size_t most) { return bytes - std::min(bytes, most); };
  // A read's records are its caller's for a moment. A watch's stay, and take the place of pages.
  const auto watch_excess = [&] {
    return now < next_weighing_ ? 0 : over(cache.tracked_bytes(unwatched_keys_) + watch_bytes_, most_bytes_);
  };
  const auto excess = [&] {
    std::size_t bytes = cache.tracked().memory_bytes();
    for (const auto& [id, open] : reads_) bytes += open.read->memory_bytes();
    return over(bytes, 2 * most_bytes_);
  };
  for (bool refused = true; refused && watch_excess() + excess() > 0;) {
    cache.tracked().keys().shed(0);
    refused = refuse_some(cache, true, watch_excess(), most_bytes_) ||
              refuse_some(cache, false, excess(), 0) || refuse_some(cache, true, excess(), 0);
    if (!refused && watch_excess() > 0) next_weighing_ = now + kWeighingInterval;
  }
}

void OpenReads::maintain(LocalCache& cache, const wire::BeaconFrame& beacon, Instant now) {
  cache.tracked().catch_up();
  for (auto& [id, open] : reads_) {
    // A scan of the newest version is redone only when it is asked for its answer.
    if (!open.read->query().prefix || open.pinned != nullptr) work(open, cache);
    if (open.read->newly_in_hand(cache)) ++completions_;
    const std::optional<Version> awaited = open.pinned != nullptr ? open.pinned->awaited() : std::nullopt;
    const std::optional<Version> gone = awaited <= beacon.history_after ? awaited : std::nullopt;
    if (std::exchange(open.awaited_in_vain, gone) != gone) open.awaited_since = now;
  }
  refuse_excess(cache, now);
  if (now - swept_ < kSweepInterval || !cache.policy().has_room_for_all()) return;
  swept_ = now;
  cache.tracked().keys().sweep();
}

bool OpenReads::outlived(ReadId id, Instant now) const {
  const Open& open = reads_.at(id);
  return open.awaited_in_vain && now - open.awaited_since > kOutlivedGrace;
}

void OpenReads::forget_cache() {
  for (auto& [id, open] : reads_) let_go(open, nullptr);
  pins_.forget_time();
  pins_.abort_if([](const Commit&) { return true; }, AbortCause::kNewLineage,
                 "the feed has started a new lineage");
}

}  // namespace kestrel::core
