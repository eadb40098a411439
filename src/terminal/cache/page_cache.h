// As much of the market as fits, compressed as it aired.
#pragma once

#include "terminal/cache/key_index.h"
#include "terminal/cache/page_reader.h"
#include "terminal/cache/page_table.h"
#include "terminal/cache/report_ring.h"

namespace kestrel::core {

inline bool overlap(const KeyRange& one, const KeyRange& other) {
  return one.contains(other.lower) || other.contains(one.lower);
}

/// It keeps pages right, and leaves it to others to say which are kept. A page of keys has its range as at
/// the ring's head, or as at its own version if that is later.
class PageCache {
 public:
  /// The references must outlive the cache.
  PageCache(const Layout& layout, PageReader& reader, const BySection<ReportRing>& rings,
            std::shared_ptr<repair::ChunkPool> chunks)
      : layout_(layout), reader_(reader), rings_(rings), arena_(std::move(chunks)), tables_(kMaxGroups) {}

  [[nodiscard]] const PageTable& table(GroupIndex group) const { return tables_[group]; }
  [[nodiscard]] const BySection<ReportRing>& rings() const { return rings_; }
  /// Null unless the slot's page can be decoded and brought up to date.
  [[nodiscard]] const CachedPage* usable(GroupIndex group, RecordId id) const;
  /// The earliest version that the ring has and at which a page is true.
  [[nodiscard]] Version version_of(GroupIndex group, const CachedPage& cached) const {
    return cached.suspect ? cached.version
                          : std::max<Version>(cached.version, rings_[section_of(group)].start());
  }
  /// Any number of threads may call this at once. The image is good while `scratch` and the cache stay as
  /// they are.
  [[nodiscard]] PageImage image(GroupIndex group, const CachedPage& cached, Bytes& scratch) const;
  /// The frame that would give a page or a slice as it is now cached. Its bytes are good as an image's are.
  [[nodiscard]] std::optional<wire::PageFrame> as_frame(GroupIndex group, RecordId id, Bytes& scratch) const;
  /// Of a page of keys that is cached.
  [[nodiscard]] KeyRange range_of(PageNumber page) const;
  /// The usable page of keys whose range holds `key`.
  [[nodiscard]] std::optional<PageNumber> page_for(std::string_view key) const;
  /// The share of the cached pages of keys that come before that one, which is less than all.
  [[nodiscard]] double share_before(std::string_view key) const {
    return key_index_.share_before(key, lower_of());
  }
  /// A read finds little of the cache in the processor's own. These two fetch what it will need to reach some
  /// pages, many at a time.
  void prefetch(GroupIndex group, std::span<const RecordId> ids) const;
  void prefetch(std::span<const std::string_view> keys) const;

  /// Keeps an airing, unless the reports that followed it have left the ring.
  void put(const wire::PageFrame& frame);
  /// Keeps a page from an earlier run, which a window may yet clear.
  void put_suspect(const wire::PageFrame& frame) { store(frame, frame.range, true); }
  /// Replaces a page by the same records coded afresh, as they stand at `version`.
  void replace(GroupIndex group, PageNumber page, CachedPage old, Version version, ModelNumber model,
               ByteView coded);
  /// Notes that no edit up to `version` has touched a page.
  void renew(GroupIndex group, PageNumber page, CachedPage old, Version version);
  void erase(GroupIndex group, PageNumber page);

  /// Follows a change that the ring's next version makes.
  void apply(Section section, Version version, const RangeChange& change);
  /// Whether the reports have shown that a page is closed at the first ring's head.
  [[nodiscard]] bool is_closed(PageNumber page) const;
  /// Whether a page of any of these records, in any of these groups, needs that version's report.
  [[nodiscard]] bool any_older(std::span<const RecordId> ids, GroupSet groups, Version version) const;
  /// Drops the pages that would need a report which is about to leave the ring. Throws FormatError.
  void drop_touched_by(Section section, const ReportRing::Entry& entry);
  /// Call when the ring is about to skip to `version`. Older pages are not used again until a window clears
  /// them.
  void suspect_before(Section section, Version version);
  /// Returns how many pages it cleared.
  std::size_t revalidate(const wire::WindowFrame& window);

  /// Moves pages out of chunks that have holes.
  void compact();
  /// The same for one page of these groups, which would otherwise keep the chunks of its evicted neighbours.
  void compact(GroupSet groups, PageNumber page);
  void forget_unused_models();
  [[nodiscard]] std::size_t wasted_bytes() const { return arena_.wasted_bytes(); }
  [[nodiscard]] std::size_t page_bytes() const { return arena_.live_bytes(); }

  [[nodiscard]] std::size_t memory_bytes() const;
  /// Asserts that the tables, the arena, the key index and the rings agree.
  void check_invariants() const;

 private:
  /// `range` is given for a page of keys.
  void store(GroupIndex group, PageNumber page, CachedPage cached, const KeyRange* range, ByteView coded,
             bool aired = false);
  void store(const wire::PageFrame& frame, const KeyRange& range, bool suspect);
  void move_to_lane(GroupIndex group, RecordId id, Bytes& scratch);
  void set_range(PageNumber page, const KeyRange& range);
  void set_indexed(PageNumber page, bool indexed);

  [[nodiscard]] KeyIndex::LowerOf lower_of() const;

  const Layout& layout_;
  PageReader& reader_;
  const BySection<ReportRing>& rings_;
  PageArena arena_;
  std::vector<PageTable> tables_;  ///< By group.
  KeyIndex key_index_;
  BySection<std::vector<bool>> closed_;  ///< By page, as each section has told since it last skipped.
};

}  // namespace kestrel::core
