// Codes old pages afresh in the background, so that the ring need not reach back to them.
#pragma once

#include <list>

#include "base/record/executor.h"
#include "terminal/cache/page_cache.h"

namespace kestrel::core {

/// Nothing depends on its work. If the executor has no time for it, pages are evicted instead.
class Recoder {
 public:
  /// The references must outlive it.
  Recoder(const Layout& layout, PageReader& reader, PageCache& pages, const BySection<ReportRing>& rings,
          Executor executor)
      : layout_(layout), reader_(reader), pages_(pages), rings_(rings), executor_(std::move(executor)) {}

  /// Whether it could start another batch.
  [[nodiscard]] bool has_room() const;
  /// Starts on a batch of the oldest pages in some groups of one section, from before `before`, which are to
  /// be coded as they stand at `target`. Returns how many there were.
  std::size_t start(GroupSet groups, Version before, Version target);
  /// Puts the finished pages in the cache, and returns whether there were any. Throws FormatError.
  bool collect();

 private:
  struct Page {
    PageNumber number = 0;
    CachedPage cached;
    Bytes coded;
    std::optional<wire::ModelId> model;  ///< Once it has been coded afresh. Nothing if no edit touched it.
  };
  struct Work;
  struct Waiting;
  struct Batch {
    GroupIndex group = 0;
    Version target = 0;
    std::vector<RecordId> first_slots;
    std::shared_ptr<Waiting> waiting;
    std::uint64_t renewed_at =
        0;  ///< The ring's received bytes, when its reports were last taken from there.
    Job<std::vector<Page>> job;
  };

  /// Null if it has aired again since it was chosen, or been evicted or fallen under suspicion.
  [[nodiscard]] const CachedPage* still_cached(GroupIndex group, const Page& page) const;
  /// Gives a batch that has not begun the reports as they now are, so that it keeps none that the ring has
  /// cut or let go.
  void renew(Batch& batch) const;
  [[nodiscard]] std::vector<Page> choose(GroupIndex group, Version before) const;

  const Layout& layout_;
  PageReader& reader_;
  PageCache& pages_;
  const BySection<ReportRing>& rings_;
  Executor executor_;
  std::list<Batch> batches_;
};

}  // namespace kestrel::core
