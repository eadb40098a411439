// A loader's copy of the feed's key ledger, and its way to change the original.
#pragma once

#include <span>

#include "server/loads/key_ledger.h"
#include "tools/loader/feed_link.h"

namespace kestrel::loader {

/// A series is the successive files of one source. A file continues the series with which it shares most
/// keys.
class FeedLedger {
 public:
  /// The link must outlive it. In a dry run only the copy changes.
  FeedLedger(FeedLink& link, bool dry_run);

  [[nodiscard]] bool started() const { return copy_.started(); }
  [[nodiscard]] SeriesId series_of(std::string_view key) const;

  /// The series that has most of these keys, or a new one if none has any.
  [[nodiscard]] SeriesId series_for_roll(std::span<const std::string_view> keys) const;
  /// The same, but a new one unless the keys are also most of that series.
  [[nodiscard]] SeriesId series_for_load(std::span<const std::string_view> keys) const;

  /// From now on the feed has a ledger, even if it has no key.
  void start();
  /// Commits the keys to the series, if they are not in it yet.
  void enter(SeriesId series, std::vector<std::string_view> keys);

 private:
  void commit(SeriesId series, std::span<const std::string_view> keys);
  /// With how many of the keys it has.
  [[nodiscard]] std::pair<SeriesId, std::size_t> closest_series(std::span<const std::string_view> keys) const;

  FeedLink& link_;
  bool dry_run_;
  loads::KeyLedger copy_;
};

}  // namespace kestrel::loader
