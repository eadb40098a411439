// Finds the keys whose records may pass a filter, with no index.
//
// A record passes only if its page showed that it may, or an edit since then can have made it pass. So each
// page is sifted once, whenever the cache happens to hold it, and the reports are followed from then on.
// Pages and past reports are decoded from copies, on other threads.
//
// It examines no edit in a page that is known to lie outside its range, and holds few keys beyond those that
// are wanted. Other candidates take a bit each.
#pragma once

#include "terminal/cache/heard_disks.h"
#include "terminal/cache/page_lookup.h"
#include "terminal/cache/row_filter.h"
#include "terminal/cache/slot_set.h"

namespace kestrel::core {

/// The parts of a cache that its sieves read.
struct SieveSources {
  const PageReader& reader;
  const PageCache& pages;
  const PageLookup& lookup;
  const Layout& layout;
  const HeardDisks& disks;
  Executor executor;
  std::size_t cache_bytes = 0;
};

class Sieve {
 public:
  /// `sources` must outlive every call.
  Sieve(const SieveSources& sources, std::shared_ptr<const RowFilter> filter, KeyRange range)
      : sources_(sources), filter_(std::move(filter)), range_(std::move(range)) {}

  /// Takes what other threads have found, and gives them more until the first `wanted` keys are known.
  /// Returns whether another call could do more at once. Throws FormatError.
  bool work(std::size_t wanted);

  /// Each with the slot in which it was found.
  [[nodiscard]] const std::map<std::string, RecordId>& keys() const { return found_.keys; }
  /// Rises whenever the keys change.
  [[nodiscard]] std::uint64_t edition() const { return found_.edition; }
  /// Drops a key whose record does not pass at the rings' heads, or at the pinned version.
  void reject(const std::string& key) { found_.edition += found_.keys.erase(key); }
  /// Every record that passes and has a key before this one is among the keys. Nothing stands for no end.
  [[nodiscard]] std::optional<std::string> horizon() const;

  [[nodiscard]] bool is_idle() const { return jobs_.empty(); }
  [[nodiscard]] bool awaits_pages() const { return awaits_pages_; }
  /// How many changes have left a record in doubt, since no cached page ruled it out.
  [[nodiscard]] std::uint64_t doubts() const { return doubts_; }
  [[nodiscard]] bool is_pinned() const { return pinned_ != kNever; }
  /// Whether it is pinned, and the cache no longer shows what has changed since.
  [[nodiscard]] bool is_lost() const { return is_lost_; }
  /// About what it holds between jobs.
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  friend class Sieves;

  /// The pages that may have keys of the range, at the pinned version or else from now on.
  struct Scope {
    /// Until it is known, every page may.
    [[nodiscard]] bool is_known() const { return !reached; }

    std::set<PageNumber> pages;
    std::optional<std::string> reached = "";  ///< The first key whose page may not be among those.
  };
  struct Findings {
    [[nodiscard]] std::size_t waiting() const { return edited.size() + slots.size(); }

    bool has_read_rings = false;
    std::map<GroupIndex, std::vector<bool>> taken;  ///< The pages that need no more sifting.
    std::optional<std::string> reached = "";        ///< The first key whose page may not be among those.
    Version latest = 0;                             ///< Of the pages, ranges and keys that were used.
    Scope scope;
    SlotSet edited;  ///< The slots that are yet to be screened.
    SlotSet slots;   ///< Whose keys are yet to be looked up.
    std::map<std::string, RecordId> keys;
    std::optional<std::string> cutoff;  ///< No key from this one on is held,
    SlotSet parked;                     ///< but its slot is, until the earlier keys run short.
    std::uint64_t edition = 1;
  };
  struct Sifting {
    Job<SlotSet> job;
    std::optional<std::string> horizon;  ///< As it stands without this job and the later ones.
    bool is_of_edits = false;
  };
  struct CopiedPage {
    PageNumber page = 0;
    PageImage image;
    Bytes coded;
  };

  /// `edits` are a report's for the filter's fields, and those that empty slots.
  void follow(Version version, std::span<const RangeChange> ranges, std::span<const Edit> edits);
  void start_again();
  /// Goes on through the cached pages of keys. Returns whether it stopped at its limit.
  bool find_scope();
  [[nodiscard]] bool is_in_scope(PageNumber page) const;
  /// Has the rings' reports sifted: all of them, or those after the pinned version.
  void read_rings();
  [[nodiscard]] bool is_taken(PageNumber page, GroupIndex group) const;
  void mark_taken(PageNumber page, GroupIndex group);
  /// Copies what the cache has of a page. Returns whether all its leading groups are now taken.
  bool take(PageNumber page, std::vector<CopiedPage>& copies);
  /// Of a cached page of keys.
  KeyRange range_of(PageNumber page);
  std::vector<CopiedPage> take_pages();
  [[nodiscard]] bool has_room_for_slots() const;
  /// Drops the edited slots that the cached pages rule out. Most edits are differences, which alone rule out
  /// nothing, and beyond the cache each record that had to be read for that would take a turn.
  void screen_edited();
  /// Returns whether it stopped at its limit.
  bool look_up_slots();
  void add_key(std::string key, RecordId id);
  /// Leaves only those keys, from pages later than the pinned version, that had their slots then.
  void rewind(std::vector<ItemCopy>& keys);

  const SieveSources& sources_;
  std::shared_ptr<const RowFilter> filter_;
  KeyRange range_;
  Version pinned_ = kNever;
  Findings found_;
  std::deque<Sifting> jobs_;
  std::size_t pages_in_job_ = 1;
  std::size_t most_wanted_ = 0;  ///< By any of its readers.
  std::uint64_t doubts_ = 0;
  bool awaits_pages_ = false;
  bool is_lost_ = false;
};

/// A cache's open sieves. Reads with the same filter and range share one.
class Sieves {
 public:
  explicit Sieves(SieveSources sources) : sources_(std::move(sources)) {}

  /// `filter` was made from `where`.
  std::shared_ptr<Sieve> open(const std::vector<Match>& where, std::shared_ptr<const RowFilter> filter,
                              const KeyRange& range);
  /// One for a snapshot's version, which the first ring has reached. It goes on from what an idle sieve has
  /// found.
  std::shared_ptr<Sieve> pin(const Sieve& current, Version version);

  /// Call with each report, before its ring takes it. Throws FormatError.
  void apply(Section section, const ReportRing::Entry& entry);
  /// Call when a ring skips some reports.
  void skip(Section section);
  /// Whether a snapshot's search that is under way could use a page of keys of the first version, and not one
  /// of the second. The later page lacks the keys that have been removed.
  [[nodiscard]] bool need_older_keys(Version cached, Version aired) const;
  /// Whether a search is waiting for pages of any of these groups.
  [[nodiscard]] bool await_pages(GroupSet groups) const;
  /// Has the searches that are under way given another turn soon.
  void ask_for_turn() const {
    sources_.executor([] {});
  }

 private:
  struct Open {
    std::weak_ptr<Sieve> sieve;
    std::vector<Match> where;
  };

  SieveSources sources_;
  std::vector<Open> open_;
};

}  // namespace kestrel::core
