#include "terminal/core/open_reads.h"

#include <fmt/format.h>

#include "terminal/core/current_read.h"

namespace kestrel::core {
namespace {

/// A beacon overtakes the old values that were queued before it, and a new broadcaster may have others.
constexpr Duration kOutlivedGrace = std::chrono::seconds(3);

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

void OpenReads::close(ReadId id, LocalCache* cache) {
  auto open = reads_.extract(id);
  if (!open || cache == nullptr) return;
  open.mapped().read->detach(cache);
  if (open.mapped().read->query().prefix) protect_scans(*cache);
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
  const bool more = open.read->work(cache);
  if (open.read->query().prefix) protect_scans(cache);
  return more;
}

bool OpenReads::work(ReadId id, LocalCache* cache) {
  const Query& query = find(id).query();
  if (cache == nullptr) return false;
  Open& open = reads_.at(id);
  const Pin* pin = query.pin ? pins_.find(*query.pin) : nullptr;
  if (pin == nullptr || !pin->version || open.pinned != nullptr || !open.read->refusal().empty())
    return work(open, *cache);

  // Until its pin had a version it collected as any read does. The records that it has are not let go until
  // the pinned read has had its chance to take them.
  auto pinned = std::make_unique<PinnedRead>(query, pin->version->version);
  open.pinned = pinned.get();
  const std::unique_ptr<Read> before = std::exchange(open.read, std::move(pinned));
  bool more = work(open, *cache);
  while (more && before->tracked() > 0) more = work(open, *cache);
  before->detach(cache);
  return more;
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

void OpenReads::refuse_excess(LocalCache& cache) {
  const auto too_much = [&] {
    std::size_t bytes = cache.tracked().memory_bytes();
    for (const auto& [id, open] : reads_) bytes += open.read->memory_bytes();
    return bytes > most_bytes_;
  };
  for (auto open = reads_.rbegin(); open != reads_.rend() && too_much(); ++open) {
    cache.tracked().keys().shed(0);
    if (too_much())
      open->second.read->refuse(
          cache, "the open reads and watches want more records than this terminal's cache can hold");
  }
}

void OpenReads::maintain(LocalCache& cache, const wire::BeaconFrame& beacon, Instant now) {
  cache.tracked().catch_up();
  for (auto& [id, open] : reads_) {
    // A scan of the newest version is redone only when it is asked for its answer.
    if (!open.read->query().prefix || open.pinned != nullptr) work(open, cache);
    if (open.read->newly_in_hand(cache)) ++completions_;
    const bool outlived = open.pinned != nullptr && open.pinned->outlived(beacon);
    open.outlived_since = outlived ? std::optional(open.outlived_since.value_or(now)) : std::nullopt;
  }
  refuse_excess(cache);
}

bool OpenReads::outlived(ReadId id, Instant now) const {
  const std::optional<Instant> since = reads_.at(id).outlived_since;
  return since && now - *since > kOutlivedGrace;
}

void OpenReads::take(const LocalCache& cache, const wire::HistoryFrame& frame) {
  for (auto& [id, open] : reads_) {
    if (open.pinned != nullptr) open.pinned->take(cache, frame);
  }
}

void OpenReads::forget_cache() {
  for (auto& [id, open] : reads_) open.read->detach(nullptr);
  pins_.abort_if([](const Commit&) { return true; }, AbortCause::kNewLineage,
                 "the feed has started a new lineage");
}

std::size_t OpenReads::unwatched_keys() const {
  std::size_t keys = 0;
  for (const auto& [id, open] : reads_) keys += open.read->query().watch ? 0 : open.read->tracked();
  return keys;
}

std::size_t OpenReads::memory_bytes() const {
  std::size_t bytes = 0;
  for (const auto& [id, open] : reads_) bytes += open.read->query().watch ? open.read->memory_bytes() : 0;
  return bytes;
}

}  // namespace kestrel::core
