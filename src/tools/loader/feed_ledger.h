// A loader's copy of the feed's key ledger, and its way to change the original.
#pragma once

#include <span>

#include "server/loads/key_ledger.h"
#include "tools/loader/feed_link.h"

namespace kestrel::loader {

/// Keys by the series that they have, and those that they should have.
using LedgerMoves = std::map<std::pair<Listers, Listers>, std::vector<std::string_view>>;

/// A series is the successive files of one source.
class FeedLedger {
 public:
  /// The link must outlive it. In a dry run only the copy changes.
  FeedLedger(FeedLink& link, bool dry_run);

  [[nodiscard]] bool started() const { return copy_.started(); }
  /// The earliest first.
  [[nodiscard]] Listers listers_of(std::string_view key) const;
  /// The earliest, or none.
  [[nodiscard]] SeriesId series_of(std::string_view key) const;
  [[nodiscard]] std::map<SeriesId, std::size_t> sizes() const { return copy_.sizes(); }
  [[nodiscard]] const loads::SeriesNotes& notes() const { return copy_.notes(); }

  /// From now on the feed has a ledger, even if it has no key.
  void start();
  /// Adds a listed key to the moves, unless it has these series already.
  void plan(LedgerMoves& moves, std::string_view key, Listers wanted) const;
  /// Plans one more series for a key, unless it has that one or none.
  void plan_join(LedgerMoves& moves, std::string_view key, SeriesId series) const;
  /// Commits only the differences, so what others have meanwhile done to a key stays.
  void enter(const LedgerMoves& moves);
  void keep(const SeriesNote& note);
  /// Removes the notes of series that have no keys, if room is getting short.
  void drop_idle_notes();

 private:
  FeedLink& link_;
  bool dry_run_;
  loads::KeyLedger copy_;
  std::multimap<std::uint32_t, SeriesId> by_tag_;  ///< The rolled series, by PackedId::tag.
};

}  // namespace kestrel::loader
