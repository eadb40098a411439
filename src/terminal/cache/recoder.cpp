#include "terminal/cache/recoder.h"

#include <mutex>

#include "format/bits/search.h"
#include "terminal/cache/page_editor.h"

namespace kestrel::core {
namespace {

/// One is at work and the next is ready, so the executor does not wait for the receiver to wake.
constexpr std::size_t kMostBatches = 2;
// Each batch takes a pass over the ring, which calls for large ones. But its pages or their edits may take
// 3 KB for each field of each, besides the text, which the editor bounds.
constexpr std::size_t kMostBytesInBatch = 768 * 1024;
constexpr std::size_t kMostColumnsInBatch = 2048;
/// A batch that waits is renewed each time that this part of the ring's size has arrived.
constexpr std::size_t kRenewalDivisor = 32;

}  // namespace

/// It has its own copy of all that it reads.
struct Recoder::Work {
  GroupIndex group;
  Layout layout;
  PageReader reader;
  RingExcerpt reports;
  std::vector<Page> pages;  ///< In order.
  std::size_t recent = 0;   ///< The place of the page that was last asked for, which is likely to be again.

  /// The page that holds a slot, if it is older than the version.
  Page* older(RecordId id, Version version) {
    const auto holds = [id](const Page& page) {
      return record_id(page.number, page.cached.first_slot) <= id &&
             id <= record_id(page.number, page.cached.last_slot);
    };
    if (!holds(pages[recent])) {
      recent = bits::last_not_above(std::span<const Page>(pages), id, [](const Page& page) {
        return record_id(page.number, page.cached.first_slot);
      });
    }
    return holds(pages[recent]) && pages[recent].cached.version < version ? &pages[recent] : nullptr;
  }

  std::vector<Page> operator()() {
    if (pages.empty()) return {};
    const PageReader own(reader, layout);
    std::vector<PageImage> images;
    for (const Page& page : pages)
      images.push_back({group, page.cached.model, page.cached.first_slot, page.coded});
    PageEditor editor(layout, own, images);
    const auto wants = [&](RecordId id, Version version) { return older(id, version) != nullptr; };
    IdFilter ids(pages.size() * kSlotsPerPage);
    for (const Page& page : pages)
      ids.add(record_id(page.number, page.cached.first_slot), record_id(page.number, page.cached.last_slot));
    reports.take_edits(only(group), ids, wants, [&](Version version, const Edit& edit) {
      editor.apply(older(edit.id, version) - pages.data(), edit);
    });
    for (auto& [place, model, coded] : editor.finish())
      std::tie(pages[place].model, pages[place].coded) = std::pair(model, std::move(coded));
    // The others are still the oldest, so a later batch takes them.
    std::vector<Page> done;
    for (std::size_t place = 0; place < pages.size(); ++place) {
      if (!editor.left_out(place)) done.push_back(std::move(pages[place]));
    }
    return done;
  }
};

/// A batch's work, until the executor takes it.
struct Recoder::Waiting {
  std::mutex mutex;
  std::unique_ptr<Work> work;

  std::unique_ptr<Work> take() {
    const std::lock_guard lock(mutex);
    return std::move(work);
  }
};

bool Recoder::has_room() const { return batches_.size() < kMostBatches; }

std::vector<Recoder::Page> Recoder::choose(GroupIndex group, Version before) const {
  std::vector<RecordId> taken;
  for (const Batch& batch : batches_) {
    if (batch.group == group) taken.insert(taken.end(), batch.first_slots.begin(), batch.first_slots.end());
  }
  std::ranges::sort(taken);
  std::vector<Page> pages;
  if (!reader_.can_encode(group)) return pages;
  pages_.table(group).each_before(before, [&](PageNumber number, const CachedPage& cached) {
    const RecordId id = record_id(number, cached.first_slot);
    if (pages_.usable(group, id) != nullptr && !std::ranges::binary_search(taken, id))
      pages.push_back({number, cached});
  });
  std::ranges::stable_sort(pages, {}, [](const Page& page) -> Version { return page.cached.version; });
  std::size_t count = 0;
  const std::size_t most = kMostColumnsInBatch / layout_.fields(group).size();
  for (std::size_t bytes = 0; count < std::min(pages.size(), most) && bytes < kMostBytesInBatch; ++count)
    bytes += pages[count].cached.size;
  pages.resize(count);
  std::ranges::sort(pages, {},
                    [](const Page& page) { return record_id(page.number, page.cached.first_slot); });
  return pages;
}

std::size_t Recoder::start(GroupSet groups, Version before, Version target) {
  std::vector<GroupIndex> oldest_first;
  while (groups != 0) oldest_first.push_back(take_lowest(groups));
  std::ranges::sort(oldest_first, {}, [&](GroupIndex group) { return pages_.table(group).oldest(); });
  for (const GroupIndex group : oldest_first) {
    std::vector<Page> pages = choose(group, before);
    if (pages.empty()) continue;
    std::vector<RecordId> first_slots;
    Version oldest = kNever;
    Bytes scratch;
    for (Page& page : pages) {
      const ByteView coded = pages_.image(group, page.cached, scratch).coded;
      page.coded.assign(coded.begin(), coded.end());
      first_slots.push_back(record_id(page.number, page.cached.first_slot));
      oldest = std::min<Version>(oldest, page.cached.version);
    }
    const ReportRing& ring = rings_[section_of(group)];
    const auto waiting = std::make_shared<Waiting>();
    waiting->work =
        std::make_unique<Work>(Work{group, layout_, reader_, ring.excerpt(oldest, target), std::move(pages)});
    const auto run = [waiting] { return (*waiting->take())(); };
    batches_.push_back(
        {group, target, std::move(first_slots), waiting, ring.received_bytes(), {executor_, run}});
    return batches_.back().first_slots.size();
  }
  return 0;
}

const CachedPage* Recoder::still_cached(GroupIndex group, const Page& page) const {
  const CachedPage* now = pages_.usable(group, record_id(page.number, page.cached.first_slot));
  const bool has_changed = now == nullptr || now->version != page.cached.version ||
                           now->first_slot != page.cached.first_slot ||
                           now->last_slot != page.cached.last_slot;
  return has_changed ? nullptr : now;
}

void Recoder::renew(Batch& batch) const {
  const ReportRing& ring = rings_[section_of(batch.group)];
  if (ring.received_bytes() - batch.renewed_at <= ring.memory_bytes() / kRenewalDivisor) return;
  batch.renewed_at = ring.received_bytes();
  const std::lock_guard lock(batch.waiting->mutex);
  Work* work = batch.waiting->work.get();
  if (work == nullptr) return;
  // The reports may now lack some edits of the other pages.
  std::erase_if(work->pages, [&](const Page& page) { return still_cached(batch.group, page) == nullptr; });
  work->reports = ring.excerpt(0, batch.target);
}

bool Recoder::collect() {
  const bool any = !batches_.empty() && batches_.front().job.done();
  while (!batches_.empty() && batches_.front().job.done()) {
    Batch batch = std::move(batches_.front());
    batches_.pop_front();
    for (const Page& page : batch.job.take()) {
      const CachedPage* now = still_cached(batch.group, page);
      if (now == nullptr) continue;
      if (!page.model) {
        pages_.renew(batch.group, page.number, *now, batch.target);
      } else if (const ModelNumber model = reader_.number_of(batch.group, *page.model);
                 reader_.knows(model)) {
        pages_.replace(batch.group, page.number, *now, batch.target, model, page.coded);
      }
    }
  }
  // One that the executor has had no time for would by now free little.
  std::erase_if(batches_,
                [&](const Batch& batch) { return batch.target <= rings_[section_of(batch.group)].tail(); });
  for (Batch& batch : batches_) renew(batch);
  return any;
}

}  // namespace kestrel::core
