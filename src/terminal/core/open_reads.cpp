#include "terminal/core/open_reads.h"

#include <fmt/format.h>

namespace kestrel::core {

ReadId OpenReads::add(Query query) {
  if (query.prefix && query.pin) throw InputError("a pinned snapshot cannot scan by prefix");
  const std::size_t count = query.prefix ? query.limit : query.keys.size();
  const std::size_t most = most_bytes_ / (TrackedRecords::kEntryBytes + 64);
  if (count > most) {
    throw InputError(
        fmt::format("a read of {} records cannot fit this cache, which has room for {}", count, most));
  }
  reads_.emplace(++last_id_, Read(std::move(query)));
  return last_id_;
}

void OpenReads::close(ReadId id, LocalCache* cache) {
  auto read = reads_.extract(id);
  if (!read || cache == nullptr) return;
  read.mapped().detach(*cache);
  if (read.mapped().query().prefix) protect_scans(*cache);
}

Read& OpenReads::refresh(ReadId id, LocalCache* cache) {
  const auto found = reads_.find(id);
  if (found == reads_.end()) throw InputError("the read is not open");
  Read& read = found->second;
  if (cache == nullptr) return read;
  read.attach(*cache);
  read.decode_slice(*cache);
  follow_pin(read, *cache);
  if (read.query().prefix) protect_scans(*cache);
  return read;
}

void OpenReads::follow_pin(Read& read, LocalCache& cache) {
  const Pin* pin = read.query().pin ? pins_.find(*read.query().pin) : nullptr;
  if (pin == nullptr || !pin->mark || !pin->aborted.empty() || !read.refusal().empty()) return;
  if (!read.pinned()) read.pin_to(pin->mark->version);
  read.capture(cache);
}

void OpenReads::protect_scans(LocalCache& cache) {
  std::set<PageNumber> pages;
  std::vector<std::string> needed;
  for (const auto& [id, read] : reads_) {
    pages.insert(read.scanned_pages().begin(), read.scanned_pages().end());
    if (read.scan_needs()) needed.push_back(*read.scan_needs());
  }
  cache.protect(std::move(pages), std::move(needed));
}

void OpenReads::maintain(LocalCache& cache) {
  for (auto& [id, read] : reads_) {
    // A scan is redone only when it is asked for its answer.
    if (!read.query().prefix) refresh(id, &cache);
    if (read.newly_in_hand(cache)) ++completions_;
  }
  for (auto read = reads_.end(); read != reads_.begin();) {
    if (cache.tracked().memory_bytes() + memory_bytes() <= most_bytes_) return;
    cache.tracked().shed(0);
    if (cache.tracked().memory_bytes() + memory_bytes() <= most_bytes_) return;
    (--read)->second.refuse(
        cache, "the open reads and watches want more records than this terminal's cache can hold");
  }
}

void OpenReads::committed(LocalCache& cache, bool answerable) {
  if (!cache.head().mark) return;
  pins_.pass_mark(cache.head(), [&](PinId pin) {
    bool has_read = false;
    for (auto& [id, read] : reads_) {
      if (read.query().pin != pin) continue;
      if (!refresh(id, &cache).in_hand(cache)) return false;
      has_read = true;
    }
    return has_read && answerable;
  });
  maintain(cache);
}

void OpenReads::take(LocalCache& cache, const wire::HistoryFrame& frame) {
  for (auto& [id, read] : reads_) {
    if (read.pinned() && !read.pinned()->complete()) read.pinned()->take(*cache.schema(), frame);
  }
}

void OpenReads::forget_cache() {
  for (auto& [id, read] : reads_) read.forget_cache();
  pins_.abort_marked("the feed has started a new lineage");
}

std::size_t OpenReads::memory_bytes() const {
  std::size_t bytes = 0;
  for (const auto& [id, read] : reads_) bytes += read.memory_bytes();
  return bytes;
}

}  // namespace kestrel::core
