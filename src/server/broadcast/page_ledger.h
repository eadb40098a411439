// When each page last aired in each group, how large it was, and which are the most overdue.
#pragma once

#include <deque>

#include "server/broadcast/bookmark.h"
#include "server/broadcast/models.h"

namespace kestrel::broadcast {

struct PagePlace {
  GroupIndex group = 0;
  PageNumber page = 0;
  auto operator<=>(const PagePlace&) const = default;
};

/// Standbys keep it from what they overhear, and complete it from the last sender's bookmark. So a takeover
/// neither repeats pages nor passes over any.
class PageLedger {
 public:
  /// Both must outlive it.
  PageLedger(const store::Store& store, const Models& models) : store_(store), models_(models) {}

  /// Follows the store's pages, and adds up their sizes.
  void take_stock(Instant now);
  [[nodiscard]] std::size_t group_count() const { return groups_.size(); }
  [[nodiscard]] PageNumber page_count() const { return page_count_; }
  /// What a page or a group takes on air. It is a guess until the page has aired, and zero if it is closed.
  [[nodiscard]] double bytes(PagePlace place) const;
  [[nodiscard]] double bytes(GroupIndex group) const { return groups_[group].bytes; }
  /// What terminals may spend on caching it.
  [[nodiscard]] double cached_bytes(PagePlace place) const;
  [[nodiscard]] double cached_bytes(GroupIndex group) const { return groups_[group].cached_bytes; }

  /// A page that moves to a slower disk airs once more on time, since terminals may only now have room for
  /// it.
  void set_disks(const std::vector<wire::DiskPlan>& disks, Instant now);

  /// Leaves out the airings from `unsure_from` on.
  [[nodiscard]] Bookmark bookmark(Instant now, Instant unsure_from) const;
  /// It takes effect in start_sending(), where it knows of later airings than this server does.
  void resume_from(Bookmark bookmark) { resumed_ = std::move(bookmark); }
  /// Gives the pages that nothing is known of a place in their turns, before all the others.
  void start_sending(Instant now);
  /// About `bytes` of the pages that have waited the largest share of their periods, and at least `urgency`
  /// of them. They come in order of place.
  [[nodiscard]] std::vector<PagePlace> most_overdue(Instant now, double bytes, double urgency) const;
  [[nodiscard]] double urgency(PagePlace place, Instant now) const;
  /// The same, but by the period of a slower disk that the page is moving to.
  [[nodiscard]] double stretch(PagePlace place, Instant now) const;

  /// Call when a page is about to be coded.
  void sending(PagePlace place, Instant now);
  /// Call with each frame that has been coded or overheard. The last one of a page completes its airing.
  void measure(const wire::PageFrame& frame, std::size_t frame_bytes);
  void overheard(const wire::PageFrame& frame, Instant now);
  /// Takes back the airings from this time on, whose blocks may not have been finished.
  void retract_since(Instant time);

  [[nodiscard]] Duration longest_wait(Instant now) const;

 private:
  struct Airing {
    Instant aired;  ///< The epoch until it is known.
    float period = 0;
    float next_period = 0;
    std::uint32_t bytes = 0;
    std::uint32_t cached_bytes = 0;
    bool guessed = false;  ///< `aired` only gives it a place in its turn.
  };
  struct Group {
    std::vector<Airing> pages;
    double bytes = 0;
    double cached_bytes = 0;
    /// The slices so far of the page that is being measured.
    PageNumber measuring = 0;
    std::uint16_t measured_slots = 0;
    Airing measured;
  };
  struct Sent {
    Instant at;
    PagePlace place;
    Instant previous;
  };

  void take_in(const Bookmark& bookmark);
  [[nodiscard]] bool knows(PagePlace place) const {
    return place.group < groups_.size() && place.page < groups_[place.group].pages.size();
  }
  [[nodiscard]] bool on_a_disk(const Airing& airing, PageNumber page) const {
    return airing.period > 0 && live_[page] != 0;
  }

  const store::Store& store_;
  const Models& models_;
  std::vector<Group> groups_;
  std::vector<std::uint8_t> live_;  ///< By page.
  PageNumber page_count_ = 0;
  bool placed_ = false;  ///< Whether every page has a place in its turn.
  std::deque<Sent> sent_;
  std::optional<Bookmark> resumed_;
};

}  // namespace kestrel::broadcast
