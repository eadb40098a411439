// The pages of keys that reads have waited for, decoded and kept current by each report as it comes.
#pragma once

#include <bitset>
#include <map>

#include "terminal/cache/page_lookup.h"

namespace kestrel::core {

/// They need no ring. So a scan can gather its pages one by one in a cache that keeps none, and a page that
/// airs later than the ring reaches is of use at its next airing.
class FollowedPages {
 public:
  /// `ring` is the first section's, and must outlive it.
  explicit FollowedPages(const ReportRing& ring) : ring_(ring) {}

  /// Follows a page from now on, and takes this airing's keys if it knows every change since. Throws
  /// FormatError.
  void take(const wire::PageFrame& frame, const Column& keys);
  /// Takes a piece of the first section's next version.
  void apply(const Changes& changes);
  /// Stops following the pages that `wanted` does not pick.
  void keep_only(const std::function<bool(PageNumber, const KeyRange&)>& wanted);
  /// Stops following the page that was followed last, apart from those that are spared. The earlier ones can
  /// then serve their reads, and make room for it. Returns whether there was one.
  bool drop_newest(const std::set<PageNumber>& spared);
  /// Those whose range has this key, whether or not they can be read yet.
  [[nodiscard]] std::set<PageNumber> covering(std::string_view key) const;
  /// Call when the ring skips to a version. Each page is whole again at its first airing from then on.
  void skip_to(Version version) {
    for (auto& [number, page] : pages_)
      page = {.order = page.order, .since = version, .range = std::move(page.range)};
  }

  /// Copies, at the ring's head, those of these keys whose pages it has.
  [[nodiscard]] std::vector<KeyCopy> copy_keys(std::span<const std::string_view> keys) const;
  /// Scans as `cached` does, and at the ring's head also reads the pages that only this has.
  [[nodiscard]] KeyScan scan(const PageLookup& cached, KeyRange range, std::size_t count,
                             Version version) const;
  [[nodiscard]] bool has(PageNumber page) const { return pages_.contains(page); }
  [[nodiscard]] std::size_t memory_bytes() const;
  /// Of those among these pages that it follows.
  [[nodiscard]] std::size_t memory_bytes(const std::set<PageNumber>& pages) const;

 private:
  struct Page {
    [[nodiscard]] std::size_t memory_bytes() const;

    std::uint64_t order = 0;  ///< Its place among the pages, by when each was first followed.
    Version since = 0;        ///< It has had every change after this version.
    /// That of the airing which gave the other slots, if one has. The page is whole once the ring is there.
    Version aired = kNever;
    std::bitset<kSlotsPerPage> changed;
    bool range_changed = false;
    KeyRange range;
    Column keys{true};
  };
  using Pages = std::map<PageNumber, Page>;

  static void apply_keys(const Changes& changes, Pages& pages);
  static void apply_range(const RangeChange& change, Pages& pages);
  /// The whole page that holds a key, or the end.
  [[nodiscard]] Pages::const_iterator page_for(std::string_view key) const;

  const ReportRing& ring_;
  Pages pages_;
  std::uint64_t followed_ = 0;
};

}  // namespace kestrel::core
